# Tests that fail now and then

## The equivocating leader that did not equivocate

`liars::an_equivocating_leader_forks_nothing` failed once in CI. It runs two processes under replica 0's key, and waits
until honest replica 3 reports that the key has signed two blocks for one view. After 120 s it had reported nothing, and
the second process, the twin, had been nearly silent since the tenth second.

**Wrong guesses.** That the twin or replica 3 had stalled or lost its links, which would have been our bug. And that a
busy machine was to blame: 60 runs, 20 at a time on 12 cores, all passed in under 18 s. It is the quiet machine that fails.

**What happens.** With the engine's debug log on and 6 runs at a time, the test took between 5 and 103 s. In the twelve
runs that we took apart, all five processes kept within two views of each other throughout, at 33 views a second. But the
twin signed a block in only 28 of the key's 2,888 turns, and replica 3 got it in time in 14. One turn, in ms:

| | |
|---|---|
| 0 | replica 3 proposes in the view before. The twin sees that block, and starts to count its pause from it |
| 18 | the other process proposes. It has no link to replica 3, so it counts from the block before, and it has entries waiting |
| 23 | replicas 0, 1 and 2 have a certificate |
| 29 | the twin gets that through replica 3, and has nothing more to propose |
| 100 | no client writes to the twin, so only now would it have proposed |

So the key equivocated only when the other process was held up for some 75 ms, by a slow disk write for instance. Nothing
promises that. The system was right, and the test was wrong: its liar rarely lied.

**The replacement** changes only the two processes that hold the faulty key. The twin proposes after 10 ms, and the other
process after 90 ms. The honest replicas, the clients, the time limit and the final check are as they were. It asks for
more than before: replica 3 must catch the leader again once the load flows, which is usually when its 10 s ban has ended.
The report still proves both halves, as the engine makes it only when it holds the leader's signed proposal of one block
and a quorum's certificate for another.

We did not take the other ways out. Accepting the twin's own warning would pass without any honest replica having seen
the second block. Sending the clients to the twin would leave the winning blocks empty.

| | Runs | Failed | Seconds, three or four at a time: least, median, most |
|---|---|---|---|
| before | 264 | 1, just as in CI | 4, 13, and the limit of 120; 7 of those 182 runs took over a minute |
| after | 250 | 0 | 5, 17, 55; ten of them are the ban |

One against none proves little, and the machine was never quiet, which flatters the old test. The evidence is the odds for
each turn. They were 1 in 200. In the six new runs that we took apart, replica 3 had the twin's block within two turns.

## Looking for the next one

We then ran the other suites over and over for an hour, with 32 test threads on 12 of 32 vCPUs, several at once, beside
builds and other clusters (load average 150 to 750). Six runs failed, for five reasons. Four were bugs of ours.

**A replica outlived its task.** Eleven of the follower's tests failed at one moment, and seven of them then hung. We first
saw only the hang, and took a race in deleting their folders for the whole story; then we suspected file descriptors. But
the eleven were exactly those that begin with `current_state`, which gives up after 20 s as a command should. A starting
replica calls `syncfs`, and a release build was filling the disk. With `syncfs` delayed by 25 s (`LD_PRELOAD`), the same
four failed and the same seven hung. The hang was ours: dropping `replica::run` left the replica running, and its runtime
waited for it. Passing tests had ended only because deleting the folder crashed the replica. It now stops. At first we also had
the tests wait up to 90 s for block 1 (`037e4c4`), which [the review](review-of-the-last-changes.md) found to be a looser limit. That is
undone: the 20 s are back, and the tests flush other programs' writes themselves before they start the replica.

**An oversized request lost its answer.** The gateway said 400 and closed with the rest unread, which resets the
connection. Of 500 posts of a megabyte, 15 got a broken pipe, and `lab/outside/run --interface` sends one. It now reads
on and discards, within the 10 s that any body has: 0 of 2,000.

**Port reservations depended on `TMPDIR`.** The lock files lay there, and the demo's tests change it, so their devnets and
their neighbours' could not see each other's reservations. Three tests in two runs found a port taken. We did not catch who
had taken it, so this cause is inferred. A reservation is now a bound UDP port, which every process sees.

**A signer gave up its folder before its ports.** One more test found a port taken after that, and we nearly blamed
binaries with the old locks. But it was one node's port in the middle of a live devnet, just after that node had stopped by
itself. A successor waits for the folder's lock, which went at once, while the ports went with the last thread, of idle
priority. Stopping a signer 40 times, a port was still bound after the lock in 30. The lock now lasts as long as the
process: 0 of 40.

The fifth was this search itself. `devnet init` reserves ports only while it runs, and another test took those of a signer
that `lab/outside/run` had killed. `.ci/run` starts nothing beside that check, so we left it.

| Suite | Runs | Failed |
|---|---|---|
| `bulletin` | 18, and 36 more of its newest test | 0 |
| `custody`: `cluster` | 17, and 13 more of `recovery` | 3, all for ports; 0 of 3 since the last fix |
| `custody`: `gateway`, `operating`, `ledger` | 19, 18, 38 | 0 |
| `custody`: `misbehave`'s `secrets` and `nonces` | 21, 4 | 0 |
| `follower` | 77 | 1 |
| `signer`'s `duties`, `simulator`'s `seeds` | 9, 7 | 0 |
| each other test binary of the workspace | 19 to 38 | 0 |
| `gateway`, `operating`, `ledger`, `follower`, `service` on two cores | 1 or 2 each | 0 |
| `bulletin` and `cluster` with `syncfs` delayed | 1 each | 0 |
| `lab/gateway-checks/run`, `deploy/check` | 7 each | 0 |
| `lab/outside/run --interface`, `--tamper` | 6, 5 | 1 each |

The scripts ran the test build, not the release build. Not repeated at all: everything with 64 signers, the ignored tests,
`bench recovery`, chaos and the fuzzers. Twenty runs do not find what fails once in a hundred, as the first test here did.

## The fuzzer that tripped over Python

The next failure in CI was in a step that we had repeated seven times. Schemathesis stopped with `SystemError: AST constructor recursion
depth mismatch`, after 490 requests that had all been answered well. It ran four threads, and Hypothesis calls `ast.parse` to describe a
lambda. Python 3.11.7 keeps that function's depth in one counter for all threads, so a collection of garbage that lets another thread in can
spoil it. A script that invites this failed 165 of 2,000 parses on four threads, and none on one.

The four fuzzers are now processes, each with one thread and a whole set of examples. Since repeating had not found this, someone who had
written none of the checks then read them for anything else that is left to chance, and repeated the suspects:

| Found | Odds | Now |
|---|---|---|
| The fuzzer took any 5xx for a fault, but a gateway owes `503 catching_up` after 2 s without news from the log | 1 run of 196, on a loaded host | the request is sent again, for up to a minute. At first we just allowed that answer, and [could have passed on nothing else](review-of-the-fourth-round.md) |
| The P5 scan's control read the folder of a running replica, which deletes old votes | 17 of 6,000 such walks | that replica is killed first |
| Hypothesis was not pinned, drew new inputs each time, and fails if its own generator is slow (the author's findings) | no failure seen | pinned; seeds 1 to 4 unless `SEED` is set; not timed |
| An address can spell "null", which the dashboard's check forbids; two races in the tests' own timing | about 1 in 10,000 each, by estimate | left |

With new seeds, 300 runs of the fuzzer found nothing else. None of these failed: `lab/outside/run --tamper` 35 times, `--interface` 20,
the dashboard 15, `deploy/check` 21, `bench recovery` 4, and two property tests with 200,000 cases each. Reading cannot bound how often
chaos finds a real bug, and that is now the likeliest way for CI to fail.
