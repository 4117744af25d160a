# 149. One rule for the sweep's threads

**With a machine for each node, 500,000 coins now take 34 s, where they took 63.** That is with [entry 150](150-slow-members-in-a-sweep.md). The default case is unchanged.
**The price falls on a hundred signers that share a host:** at one site they wait three times as long, and at providers they sweep a fifth longer. No rule that we tried was best everywhere. [Entry 190](190-scarce-until-shown-otherwise.md) has since mended the waits.

## The problem

Two mechanisms kept the sweep out of the payouts' way, and both were made for a shared host.

- Its thread *rested* for four times as long as a job had been off its processor. Time that a hypervisor stole counted too. On real machines that halved the pace, while the median signer was 70% idle.
- It stood at a *gate* while a payout was unsigned and a quorum near, even beside idle processors. So a sweep at one site was no faster than across the world.

## The rule

**While a payout is unsigned, a sweep's thread stops for as long as it has earned by waiting in the kernel's run queue** (`shell/gate.rs`).
It earns four times that wait, less a quarter of its work, and at most seven times its work. Stolen time is in no run queue. Distance plays no part.

- **It never starves** ([bug 35](bugs/35-starved-handover.md)). Its priority is as before, and stops make its work at most eight times as long, where the bound was sixteen.
- **A sweep has up to four threads,** and one fewer than there are processors. A further thread that has had to wait stays away for a second. We did not measure what they gain: the real machines had two processors, and so one thread.
- **Nobody outside can steer it further than that bound.** A depositor can keep a payout unsigned, and a flood can crowd the run queue.

## The options

Runs are `custody bench handover` on 32 vCPUs (AMD EPYC, no IFMA) that ran nothing else. Every one was correct. Cells give the wait in ms, and then the sweep in seconds.
*Short* runs have `--depositors 20000 --warm-up 2 --set confirmation_depth=2 --set grace_blocks=2`. *Providers* adds `--signers 100 --network providers --burst 1000 --fault lose-provider`.
Seeds are 1490 to 1492. Each series had another machine, so compare within one. Both patches have since been moved to `bf18c934`, and not built there.

**First series,** all short, by [these switches](149-trials.patch), which ran on `3cf1f59e`:

| A job begins | 64 signers | 100 signers |
|---|---|---|
| after rests and the gate | 140, 130; 3.4, 3.2 | 198, 202; 5.9, 5.8 |
| once `sched_yield` returns at once | 123, 131; 3.0, 3.1 | **788, 254**; 5.6, 5.9 |
| that, with a long time slice, so that others preempt it | 138, 160; 3.1, 3.7 | 556, 589; 5.5, 6.1 |
| at once, with that slice | 132, 153; 3.3, 3.6 | |
| once the host has no more ready threads than processors, by `/proc/loadavg` | 121, 122; **4.5, 4.7** | 166, 184; **7.6, 8.5** |

**Second series,** all short. We took the last row, and looked for a limit that keeps processors busy. From here on the new code has entry 150's too.

| Ready threads for each processor | 64 signers | 100 signers |
|---|---|---|
| 1.5 | 132, 124; 3.9, 3.5 | 223, 185; 7.4, 8.1 |
| 1.5, with four threads in each signer | 130, 131; 4.0, 3.7 | 163, 194; 7.5, 8.0 |
| 2 | 132, 129; 3.4, 3.5 | 172, 204; 6.5, 7.4 |

**Third series,** with a limit of 3, as [a whole patch](149-ready-threads.patch), which ran on `5a82b2e4`. Other tenants took 36 to 684 s from each set of runs, and more from the new code's.

| | The default | Providers | 100 signers, short |
|---|---|---|---|
| `3cf1f59e` | 225, 299, 130; 4.9, 5.8, 3.2 | 2,232, 1,837, 1,193; 12.8, 14.4, 12.0 | |
| ready threads | 183, 198, 154; 4.3, 4.3, 3.9 | 1,285, 2,221, 1,207; **21.3, 21.4, 16.3** | 1,268, 581, 270; 15.1, 10.7, 8.7 |

It lost. It also counts other programs' threads of the lowest priority, and those of other containers.

**Fourth series,** with the rule that we chose:

| | The default | Its signers' time, s | Providers | 100 signers, short |
|---|---|---|---|---|
| `3cf1f59e` | 143, 136, 133; 3.67, 3.32, 3.26 | 182, 172, 161 | 1,272, 1,114, 2,445; 10.7, 11.7, 11.0 | about 200; 5.9, in the first series |
| **run-queue waits** | 140, 136, 137; 3.30, 3.23, 3.18 | 178, 162, 169 | 1,319, 1,339, 1,357; **12.9, 13.4, 14.0** | **648, 1,141, 253**; 5.8, 6.0, 6.6 |
| that, and yielding before each job, short | 153, 126, 125; 3.5, 3.5, 3.4 | | | |

A signer's peak memory grew by 10 to 20 MiB, probably with the further threads.
We did not try the idle class again. A job that has begun there cannot be helped, and a killed process cannot end.

## On real machines

122 machines played 500,000 coins and 10 million depositors at five providers, with three bursts of 1,000 requests. Each provider had a ledger node, and the east was lost. Other tenants took 9% of the median signer's time, and 57 to 61% of the worst one's. Each row is one run.

| | Sweep, s | Its limit | Wait, ms | Median | Key generation, s |
|---|---|---|---|---|---|
| before | 62.8 | 28.2 | 4,412 | 816 | 3.1 |
| with this entry and 150 | **33.7** | 28.2 | 1,295 | 779 | 2.0 |

Neither change touches the log, whose failed views set the wait and key generation, so those gains may be luck.
Two more runs without these changes swept in 52 and 53 s, one with a new log and one that lost the west. So "before" varies, and the gain is a third to a half.

- After the loss it swept 14,600 to 15,600 coins a second, of the ledger's 17,400. The five seconds around the loss had 7,700.
- The member that was last most often was so in 6% of the sweeps. Before, three were in over half.
- The median wait was 715 to 812 ms in the sweep after the loss, and 714 to 762 once it had ended.
- A signer computed for 0.41 of its two processors, and was idle for 58%.

## Wrong guesses

- We expected one thread's view of its own processor to protect a hundred signers. It does not: a payout needs all members to stop together.
- We blamed the limit on ready threads for the slower sweeps of the second series, and raised it. That lost the short waits, and did not bring the pace back.

## What is left

1. **The waits of 100 signers at one site.** We did not trace them. By [entry 97](97-the-last-series.md), the first thing to try is beginning with 300 ms saved. Next are a bound of 12 in place of 7, and one thread.
2. **The longer sweep at providers on one host.** Stops can now be seven times the work, where rests were three. Entry 150's changes of team also cost nonces. We did not separate the two.
3. **The target is 33 s,** and we have one run. The west's loss, and a tenth of the signers at a quarter of their speed, were played only in virtual time.
4. Bug 35's own case, of 48 busy loops, was not played again. The liars' sweep test, with 64 signers in a test build, ran out of time on five vCPUs of an overloaded host. The old code was not run there.
5. A sweep at one site on real machines, which the gate had slowed, and one with four or more processors for each signer.
