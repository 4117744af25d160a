# 138. Real replicas in virtual time

**Status: in the product,** with [entry 135](135-one-standing-leader.md).

## The problem

Most of our bugs have been in the log, and the simulator leaves its consensus out. Races were staged on real clocks, which a busy host spoils, and no failure could be replayed.

## The design

`consensus::take_part` takes its runtime, disk, links and timer as arguments. The tests in `replica/tests` run it on the engine's deterministic runtime, with the real pool, budget and log.

That runtime's own clock advances with each round of polling, so every hop between tasks would cost time. We only use it to learn that no task can run, and then jump our own clock to the next event. Computing takes no time, and a seed replays exactly. The disk and the links are ours too, since the library's recover all nodes together.

| It plays | It always checks |
|---|---|
| five providers' delays, and a cap on what each replica sends | no replica contradicts a vote of its own |
| slow, deaf, mute and cut-off replicas, stolen processors, slow disks | no two serve different blocks at one height |
| power cuts that tear unsynced writes, and old disks | no restart denies a block that the replica has served |
| leaders that censor, dawdle or withhold blocks, and voters that sabotage | the engine bans no honest replica, and every entry becomes final once the faults end |

Writers, readers and the rules for a start have stand-ins, since those need TCP. No liar signs two blocks, and the links have no slow start. The archive is real, and loses only what it has not flushed.

## What it found

- A stand-in that declined for the wrong replica, and so skipped the only honest leader.
- Large entries that waited for a demand after each restart, since a starting replica had missed what the others hold.
- Two censors in a row that kept an entry out for 3.02 s.

A seed of 12 random faults takes about 2 s of CPU. Of 522 seeds, one failed. A replica had come back from an old disk beside a liar, started in a standstill, voted against its forgotten vote, and was banned. That is the case in which it counts as faulty, so the check now allows a ban of just such a replica.

## Planted bugs

We planted ten by hand, one at a time, and each failed at least one of the 13 tests.

| The bug | Tests that failed |
|---|---|
| votes leave before the sync | 2 |
| a block is served before its certificate is synced | 2 |
| open votes are not repeated | 2 |
| one objection gives a term up | 3 |
| time counts without a quorum | 2 |
| echoes are not judged; demands are not judged; a failed leader has no probation; proposals carry everything; old sections stay | 1 each |

Neither the plants nor more than four seeds are in CI yet.
