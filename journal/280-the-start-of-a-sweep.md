# 280. The start of a sweep on a full host

**Problem.** A hundred signers at five providers on one host waited 1.8 to 2.3 s with a burst and the east lost, where the release had waited 1.2 to 1.4. [Entry 284](284-the-last-series-on-one-host.md) has the full row as it stands after these changes. The trials here used a shorter one.

## Where the processors went

These are vCPUs by `perf record -a`, in one run of the full row that waited 2,479 ms. Other tenants took about three. Time 0 is the sweep's first work, and 1,000 requests come in the second after the activation.

| Threads | At rest | Key generation, −2 to −1 s | 0 to 1 s | 1 to 2 s | 5 to 8 s |
|---|---|---|---|---|---|
| signers: the sweep | 0 | 0 | 6.9 | 3.7 | 8.4 |
| signers: the duties | 2.7 | 3.1 | 4.2 | 3.5 | 3.8 |
| signers: applying the log | 1.6 | 6.6 | 4.1 | 5.0 | 2.3 |
| signers: reading the log, and polls | 2.6 | 2.6 | 3.5 | **6.4** | 2.7 |
| the relays that delay the links | 2.3 | 2.8 | 3.0 | 2.4 | 2.8 |
| replicas | 2.3 | 2.7 | 1.5 | 2.6 | 1.9 |
| **all** | 13 | 26 | 29 | 29 | 27 |

The sweep alone fills the host later too, and payouts then wait 650 to 700 ms. The peak comes where its first work meets the activation and the burst. In three runs with `--timings` the log stood still for 481 to 735 ms just then, and two of them lost their leader by it. A sweep's thread had 300 ms of stops saved. Across regions some payout is nearly always unsigned, so it had spent them before its first job.

## The trials

The row had `--depositors 20000 --set grace_blocks=2 --set confirmation_depth=2`, and ran on 32 vCPUs from which others took at most 2 s in a run. The rows ran in turn from one binary with switches, on seeds 2800 to 2809. All were correct. Each adds to the one above.

| | Wait, ms | The worst request at the loss | Sweep, s | Signers' time, s | On main |
|---|---|---|---|---|---|
| before, but the duties' thread yields | 1,771; 1,480 | 1,252; 754 | 14.8; 14.5 | 341; 350 | Yes |
| no polls for sweeps, and fewer ticks | 1,605; 1,349 | 1,135; 974 | 14.0; 13.9 | 331; 325 | Yes |
| [a poll is late by the quickest relay's time](280-late-polls.patch) | 1,620; 1,313; 1,714 | 966; 966; 728 | 14.1; 14.3; 13.4 | 334; 329; 313 | No |
| **1.5 s of stops saved at first** | **844; 784; 918** | 816; 786; 842 | 15.2; 14.4; 14.3 | 350; 329; 329 | Yes |

The last row was not tried without the one above it, which main lacks.

- **A thread begins with 1.5 s saved.** It forfeits its savings once the machine has been under two thirds busy during 250 ms of a stop. So a machine with room loses 250 ms, where it lost 300. Later savings have the same cap as before, and so the bound on starving stands.
- **A sweep asks for no poll while the members that may sign without one hold a sound quorum.** With any leaver, every coordinator had asked at the activation, and a late poll goes to all replicas. Who may sign, and when, is unchanged. Leavers and the leads of payouts poll as before.
- **A member that is not on call looks at the clock every 100 ms** while no payout is overdue, and not every 25. It shares its row with the polls, and together they save about 5% of the signers' time.
- **The duties' thread yields between steps while inputs wait.** Urgent links and submissions share that thread, and a sweep's inputs could keep them from running. That is by reading the code, and no test or figure shows a gain.

Nothing changes when a nonce is made, used or erased.

## Wrong guesses

- We took the polls for the cause, since they doubled their thread's time at the peak. Without them the wait fell by a tenth, which is within its range.
- We expected a tenth of the load at rest to be polls that distance alone had made late. The patch changed no thread's time.

## What is left

- **A quarter less processor time was not found.** In a profile of 20 signers no function's own code has a tenth of its thread. Certificates, answers to polls and waking threads are the largest.
- **A robbed member in the run** still sets the pace once exactly 67 are left. With a million coins, the polls' change and the yield, one run on real machines swept in 1.16 times its limit, against 1.37, and paid 8.4 to 9.6 payouts a second after the loss. That run had other changes too. A member with 40% stolen was last for half of the sweeps and 23% of the payouts. Its sweep still runs beside its payouts at a third of their weight, so "never delays" is not shown.
- **A stalled session costs about 450 ms** once the east is lost, which is twice the quorum's round trip and 40. An earlier second session would first need the other members' pongs, which take 200 ms from the probe. It would also make more honest members suspects. We did not try it.

## Restarts

| Change | Why |
|---|---|
| Five coins that mature count as one entry toward a snapshot | A million at once had cost [7.9 s of replay](221-restarts-and-snapshots.md#restarts), with nothing on the log to stand for them |
| One thread reads and hashes the opening balances, and another fills the array | Both take about as long |

After the run with a million coins and 20 million depositors, a signer on 2 vCPUs was ready after **5.0 s,** against 7.7 on other machines before. It had read its snapshot after 2.1 s, against 3.5. That is one restart each. We timed neither change alone, and no restart after a funding.

Swept coins do not count, since that would put snapshots into the hard case's sweep. We did not map the file of balances: whoever changed it after its hash was checked would change balances in memory.

## The cliffs

Each script ran twice on six vCPUs of a busy host, before and after these changes.

| Script | Before | After |
|---|---|---|
| A node that takes 5 s | 10 calls at once, none refused | the same |
| A tenth of the calls refused: the p99 | 0.14 s for 0.11 | 0.12 s for 0.11 |
| Nodes that take 0.5 s: the p99 | 1.31 s | 1.31 s |
| 400,000 held deposits: the handover | 16 s for 14 | 16 s for 14 |
| its wait | **587 ms** for 110 | **373 ms** for 111 |

With `--signers 16 --coins 5000 --depositors 20000` on 32 quiet vCPUs, `--flood 5` waited 109, 109 and 108 ms, against 99, 101 and 112 without, in turn. The sweep took 5.4 to 7.5 s for 5.6 to 5.9.

The model's burst of 1,000 is as in [entry 230](230-fewer-sessions.md#the-cliffs): 287 ms, or **318** after steady load, against 300. As a provider vanishes it takes 429, **591, 505,** 289 and **483,** against 450.
