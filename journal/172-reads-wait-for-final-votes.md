# 172. A read waits only for blocks that a replica has voted to finalize

**This changes a proof, which [a second reader](177-tests-of-the-logs-liars.md) has found sound.** The code is `will_approve` and `will_finalize` in `replica/node.rs`, and their three calls in `proposer.rs`.

## The problem

A reader has the present once n − f replicas, asked afterwards, name heights that it has reached. A replica named the greatest height that it had *approved*. A standing leader always has blocks in flight, so each read waited for two more rounds of votes: 502 ms against 420 with rotating leaders.

## The change

A replica names nothing until it has approved a block since its start, as before. From then on it names the greater of **that first block's height,** and the greatest that its engine has asked it to certify.

## The argument

Let block B be final before the questions are put.

1. B or a descendant D has a certificate, which is n − f votes to finalize D. Those voters and the n − f who answer share f + 1 replicas, so one is honest. Call it R.
2. **If R cast that vote after certifying D in its present run,** it names D's height at least. The engine casts such a vote only for a block that it has certified, asks us for every certification, the leader's own blocks too, and we raise the height before we answer.
3. **If R certified D in an earlier run and kept its disk,** its engine starts beyond D's view. The first block that it approves then descends from D. In D's term it takes only a child of the block before. In a later term it needs a nullification of every view that is skipped, and none can cover a view that is finalized.
4. **If R has lost that vote,** the [rules for a start](135-one-standing-leader.md#the-rules-for-starts-with-views-in-flight) let it approve only beyond what it may have helped to make final, or else it counts among the f. The old proof needed just that.

So R names a height of at least B's, and a reader that has reached it has B. A certification before the first approval is remembered, and is told only afterwards.

A replica's answer means to a reader what it did, so no client changes. It is also lower after a change of leader, where approvals of up to 12 dead blocks used to count.

## Checked

The replicas in virtual time now assert, whenever one serves a block, that at most f honest ones name a lower height. That runs through every fault, power cut and old disk of those tests. Naming one less fails it at once. Its first form counted liars too, who vote outside their own engine, and was wrong.

With 100 signers on one host, the median read took 393 to 408 ms in three runs, and 399 to 414 with rotating leaders. That includes [the slower pace](170-the-pace-of-the-log.md). We did not time this change alone.
