# 190. Processors are scarce until shown otherwise

**A hundred signers at one site on one host wait 198 to 222 ms again.** With [entry 149](149-one-rule-for-the-sweep.md)'s rule they had waited up to 1,283.

## The cause

A sweep's thread earns its stops by waiting in the run queue. It began with none saved, and each signer had four such threads, each with savings of its own.
All members begin to sweep at the same moment. So 400 threads passed a shut gate on 32 vCPUs, and each further one did so again after its second away.

These are the means of the slowest 1% in ms, by `--timings`, in three runs with that rule. The payout's own session was late, or one before it, and the log with them.

| Stage | | | |
|---|---|---|---|
| its batch waits for a block | 337 | 166 | 105 |
| earlier payouts are taken | 249 | 114 | |
| sessions that did not finish first | | 173 | |
| until the answers are in | 469 | 63 | 109 |
| the wait | 1,239 | 604 | 353 |

## The rule

**Processors count as scarce until work has shown that they are not.** A thread begins with 300 ms saved. A second joins once 200 ms of work in a row have earned no stop, a third after 400, and any wait in the run queue sends them away again. That replaces the second for which a thread stayed away.
On a signer's own machine this costs 300 ms of stops once in a thread's life. A host that is full never shows such ease.

## The trials

`custody bench handover --signers 100 --depositors 20000 --warm-up 2 --set confirmation_depth=2 --set grace_blocks=2` ran in turn on seeds 1900 to 1902, on 32 vCPUs (AMD EPYC). All but the first row are [switches](190-trials.patch) on `fa04af96`, before the standing leader. Every run that ended was correct.

| At one site | Wait, ms | Sweep, s | Signers' time, s |
|---|---|---|---|
| `3cf1f59e` | 247; 293; 268 | 7.0; 6.5; 5.5 | 210; 198; 195 |
| entry 149, with `--timings` | **1,283; 650; 357** | 9.2; 5.4; 6.0 | 256; 194; 199 |
| **one thread, with 300 ms saved** | 241; 193; 233 | 7.0; 6.3; 6.0 | 211; 208; 200 |
| that, earning twice as much, and up to 12 times its work | 239; 217; 224 | 6.1; 6.5; 5.5 | 200; 213; 175 |

We did not separate the savings from the threads. Higher earnings gain nothing clear, and would weaken the bound on starving.

| With `--network providers --burst 1000 --fault lose-provider` | Wait, ms | Sweep, s |
|---|---|---|
| one thread, with 300 ms saved | 1,271; 1,618; 1,752 | 13.3; 16.8; 12.9 |
| one thread that never stops | 1,258; 961; 1,509 | 13.2; 12.6; 15.7 |
| the first, and a member is late 600 ms later, so teams seldom change | 1,943; 1,551; 1,318 | 17.5; 13.3; 13.1 |

**We did not find why the sweep at providers is a fifth longer on one host.** Entry 149 suspected the stops and [the changes of team](150-slow-members-in-a-sweep.md), and taking either away changed nothing: each row has two runs near 13 s, and one that was slow in all its figures. Other tenants took 107 to 180 s from each set of four runs.
Our script ended `3cf1f59e`'s three runs after 70 s, which was too soon, so this machine has no figure for it.

## As it was built

The whole rule, with the standing leader and all else of that day, ran in turn with `3cf1f59e` on seeds 1910 to 1912. All were correct. Other tenants took 142, 39 and 1 s from the old code's pairs of runs, and 45, 1 and 1 from the new, which flatters it.

| | Wait, ms | Sweep, s | Signers' time, s | Handover, s |
|---|---|---|---|---|
| 100 at one site, `3cf1f59e` | 258; 310; 200 | 7.2; 6.3; 5.5 | 213; 200; 188 | 14.7; 13.9; 13.6 |
| the same, new | 198; 219; 222 | 4.9; 5.0; 4.8 | 189; 180; 175 | 14.8; 13.8; 13.8 |
| the default, `3cf1f59e` | 201; 205; 132 | 4.0; 4.2; 3.1 | 190; 182; 143 | 27.8; 27.7; 21.5 |
| the same, new | 168; 142; 147 | 4.0; 3.1; 2.8 | 174; 159; 156 | 28.1; 28.3; 28.2 |

In the one quiet pair the default case waited 15 ms longer than before, and took more processor time over a longer handover.
