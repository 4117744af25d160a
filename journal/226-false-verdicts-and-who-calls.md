# 226. False verdicts, and who calls whom

## The problem

Sound leaders were deposed in 2 of 8 starts of all nodes, and in 4 of 6 runs of 100 signers on one host. The log was then led from a worse place for a minute, which doubled each time.

## At a start

One such start has logs. The first replica began to vote 0.7 s after the others, who had rightly gone on without it. But a final block from before the restart made that count as a failure in office.

**The first replica's probation is now 64 times as long as it was late, from 2 s to a minute.** It doubles with each further failure, unless it has led for an hour in between. One that has not been heard in this run has not failed, and one that was overdue with a block or a demand gets the whole minute. To resign in mid-term now counts as a failure too: by reading the old rule, a liar could have done that every 3 s for good.

| The first replica | Is back after |
|---|---|
| starts late | 2 s |
| stops for 250 ms | about 11 s. On a full host we saw 11 |
| stops for a second, or is killed | a minute, as before |
| stops for 400 ms every 3 s | not while that lasts |

Replicas measure that lateness a few ms apart, so their probations end a second apart. The third replica then led in between, in 5 of 6 seeds. So a leader makes way only once those behind it do. A liar there can keep the first replica out, or say that it gives way and then lead until it is deposed. A return costs a gap of 265 to 310 ms.

**The same now holds for every replica before the leader.** In one run on real machines the east was lost, [the west's term failed](225-a-lost-leaders-last-blocks.md#what-is-left), and Europe led for good. [Entry 135](135-one-standing-leader.md#options-that-lost) had dropped that rule, since a stale refusal skipped the only honest leader. Here a replica makes way only for one before the present leader, and never while it is itself before that one.

## On a full host

We logged echoes' pauses in three runs of 100 signers at five providers. As the sweep began, **all links paused for 130 to 480 ms, one after another,** those within a provider too. The leader's own loop never stopped for 80 ms. So a beat waits a little at each of its threads, and we cannot tell which. The leader was deposed there in two runs, and during the funding in the third.

Patience should have grown, but it learnt only from gaps between echoes, and a first pause counted for no more than 80 ms. **It now learns from how late an echo is, in a queue as in a pause, and a first one counts for up to 160 ms.** Other peers excuse the leader from 100 ms on, and not 120.

In virtual time, each replica's delay wanders for a second. Each cell has 12 seeds.

| | Deposed, up to 100 ms; up to 200 | The east is lost while all stop for up to 150 ms: longest wait, median and worst |
|---|---|---|
| before | 12; 2 | 732, 874 |
| lateness, and the first pause | 1; 4 | 726, 837 |
| **and the excuse at 100 ms** | **1; 1** | 718, 839 |
| lateness, with 1.5 times that patience | 0; 0 | 857, 1,046 |
| with twice that patience | 0; 0 | 996, 1,182 |

The last two cost every true loss on shared machines more than a rare false verdict does.

A false verdict under such queues stops the log for about 700 ms. We guessed that the leader's further blocks split the votes, and [had replicas abstain in a term that they give up](226-abstain.patch). That changed nothing.

We still do not know why a leader was once deposed while only history was read.

## Bug 841

The library takes no call from a peer that it is calling, or has just called. **Now only the earlier of two replicas calls.** The later tries once in 2.5 s, and the earlier rests for 5 s in 16, so a link still forms where calls get through in one direction alone. The pause after a call is 100 ms, and was a view's timeout.

| Option | Why not |
|---|---|
| Only the earlier ever calls | A wrong address in one card would cut that replica off, where today it links by its own calls |
| Random pauses in proportion to a call's length | Each round still fails about 40% of the time |
| Take turns by the clock | A wrong clock could put two replicas in step for good |

## Readers

A reader that is being fed asked each replica in one of three slots. It now asks its source in each, so it learns that one limps within 525 ms and not 1.6 s. That is by arithmetic, and has no test of its own. A limping replica could close its feeds at once, but after a false verdict all its readers would then shun it for 10 s.

## A disk without votes

Such a replica still waits for a standstill of 15 view timeouts, and the manual now says so. If it votes then, it may contradict a vote that it has lost, so the others should have every chance to go on without it.

## Tests

Each new test in `leaders.rs` failed with its rule taken out. The old ones are unchanged, but for cuts that now drop more. The earlier excuse hid one planted bug, that a single objection gives a term up, from the test of a voter's hiccup. A new test stalls one link alone, and catches it. The test of who calls plays the rule alone, and none on real processes fails for sure without it.
