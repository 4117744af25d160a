# The check from outside, read again and run on new seeds

Five profiles had not run since [the two checkers were merged](82-one-outside-checker.md), nor had `hostile`, and nobody had read that merge. One who wrote none of the product or the merge did this.

## CI's run of `calm` stays timed

It judges time on a shared host, and our tests should assert no speed. A12, A26, M14 and M18 give a gateway 5 s of lag. B14 allows four blocks, which is 1.6 s, and L5 allows 30 s. M13 counts blocks by the clock, and the script waits only seconds for R1 and A13.
A9 only looks like a stopwatch, since C1 asks the same with no allowance.

We built [`--untimed`](94-untimed.patch), which lets a gateway lag to what it has itself shown, and gives two minutes for whatever must happen. One run passed with it, and noticed its falsifications.
**The second reader refused it, and it is not in.** `calm` loses a provider, so it is a fault test, and that version is less strict.

The timed profile held in all four records that we have of this code: CI's, and three on seven cores of a host whose load was 100 to 150. The log's longest stall was 5.1 s. Four runs cannot show that it is never flaky.
The chance failure that we did meet was a falsification's, [bug 318](bugs/318-an-address-denied-unnoticed.md). After that fix we ran all falsifications 20 times on one record of `calm`, with other rows picked each time, and none went unnoticed.

## The merge, `7cf3bdf9`

All 86 checks of a storm and all their falsifications survived, with the same limits, timeouts and draws. No clause of the other profiles was lost.

| Change | Verdict |
|---|---|
| The profiles outside `storm/` took a first volume that ended by size, at any size. That had been an error | **Weaker,** and restored |
| A record that breaks a promise is no longer falsified, and a run that crashes exits with 1, not 2 | Harmless: both fail |
| A storm's uptime starts one block sooner | Harmless: only differences are used |
| The options lost their comments on when to turn them on | Left. `--help` says what each does |

As before the merge, the count of falsifications includes those for which a record has nothing to falsify: 19 in CI's run of `calm`. Each is named.

## The list of promises

We compared it with SECURITY.md, the API, the architecture, the guide and the runbook, and with only parts of the protocol. Every test and clause that it names exists.
It lacked four promises: that no amendment hands the log to keys that have not signed (now H17), that liars cannot prolong a pause (M18), that a status never goes back (A10), and that a cursor never skips (A11).
In five places the manual promises less than the list did, and the list now says so: R7, and the gaps G4, G7, G15 and G16.

## Every run

Release builds, two runs at a time on seven cores of a busy host. All but those with a † were falsified too.

| Code | Profile | Seed | Took, s | Result |
|---|---|---|---|---|
| `a412f7b8` | `calm`, 40 s, with `--untimed` | 9401 | 262 | Held, also when judged with every limit |
| `a412f7b8` | `heirs` | 9402 | 714 | Held |
| `a412f7b8` | `market` | 9403 | 335 | **Failed A25,** by the checker's fault: [bug 317](bugs/317-a-descriptor-for-a-coin-written-off.md) |
| `f8b33e9b` | `disks` | 9404 | 462 | **Failed:** the promises held, but a falsification went unnoticed (bug 318) |
| `f8b33e9b` | `amnesia` | 9405 | 604 | Held |
| `f8b33e9b` | `cut` | 9406 | 509 | **Failed** as `disks` did. It had begun before that fix |
| `f8b33e9b` | `hostile` | 9407 | 261 | Held |
| `f8b33e9b` | `storm` | 9408 | 370 | Held |
| `f8b33e9b` | `calm`, 40 s | 9409 | 252 | Held |
| `f8b33e9b` | `--interface`† | | 77 | 149 passed |
| `f8b33e9b` | `bench handover`†: 25 signers at providers, 30,000 coins, bursts of 1,000, a provider lost | 9433 | 115 | Correct, and none of 5,609 refused. The p99 wait in the worst 5 s was 3.6 s |
| `f8b33e9b` | `heirs`†, 60 s | 9440 | 525 | Held |
| `fbbb88f6` | `market` | 9410 | 375 | Held |
| `fbbb88f6` | `calm`, 40 s | 9411 | 247 | Held |
| `fbbb88f6` | `amended` | 9412 | 157 | Held |

The three failed records were judged again by the mended checker, and were not played again. All three hold, and no falsification goes unnoticed. No run showed a fault of the product.
In the falsified storms, the longest wait was 21.9 s, of which 20.1 s were outages, and the log's longest stall was 21.7 s, against a limit of 30. Payouts resumed 2.7 to 3.3 s after a power cut.

## The last check

A release build of `aef2ff2e` ran all of these side by side on 32 cores, once each. Only documents and one unit test have changed since. **All 14 held.** Those with a † were not falsified, and in the others no falsification went unnoticed.

| Profile | Seed | Took, s |
|---|---|---|
| `heirs`†, 60 s | 8127900 | 535 |
| `cut`† | 8127901 | 396 |
| `amnesia`† | 8127902 | 514 |
| `disks`† | 8127903 | 388 |
| `market` | 8127904 | 390 |
| `storm` | 8127905 | 365 |
| `calm` | 8127906 | 368 |
| `faults` | 8127907 | 152 |
| `lean` | 8127908 | 155 |
| `priced` | 8127909 | 222 |
| `amended` | 8127910 | 183 |
| `hostile` | 8127911 | 266 |
| `--interface`† | | 79 |
| the `bench handover`† above, which refused none of 4,842 | 8127913 | 90 |
