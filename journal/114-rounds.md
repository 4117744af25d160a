# 114. Rounds of faults

**Problem.** A storm's next kill restarts a node that hangs, and few tests have an archive or pruning. Outside testers found a dozen faults of recovery that CI had passed.

**Choice.** [The profile `rounds`](../docs/testing.md#rounds) is a scenario of `lab/outside`, so it has the load and the checks of `faults`, but for withdrawals in parts. Slow syncs come from a preloaded library, which counts them.

| Tried | Result |
|---|---|
| Replicas prune by themselves, at 1 MB | Three runs passed, one with 40 rounds of rot. But a segment lasted 9 s, and a replica was once paused as long. One that falls two behind needs its operator ([540](bugs/540-a-pruned-place-was-not-named.md)), so the verdict would have hung on the host's speed. |
| Replicas archive by themselves, and are pruned between rounds | Kept. No replica is then away while the others prune. |
| A round in which all replicas lose their disks | This build and the last release each came back five times of five. The check of heads needed an exception for it, so it is left out. |

**What it catches.** If a gateway does not replace its damaged index, seed 1 fails in its round of rot. With a replica that never excuses a missing segment it passes, probably since the replica copies its own archive.
**The last release comes back from seeds 1 and 2 as well,** and fails only checks of rules that have changed since. So this is a guard against regressions, and milder than the outside tester's rounds.

**Why CI does not play it.** Seed 1 passed 7 runs of 8, two at a time on three overloaded processors, in 124 to 289 s. In the other, every node came back, but nine batches of 505 failed `transactions.batched`. The three that we looked at seem to have closed one block later than it allows.
[The checker was wrong](bugs/720-the-checker-counted-small-coins-whole.md), and that record now passes. The profile has not been played often enough since to add the step.

**Also seen.** A replica's archive once lagged for 46 s, after the replica had been paused for 11. By reading, its keeper sleeps four times as long as its last step took, pause included.
