# 110. A replica speaks for its whole disk

## The problem

A replica keeps a final block in three places, one after the other: the engine's journal has its certificate, the engine's store has both, and up to a second later the log has. [The start rule](98-silence-is-no-answer.md) takes a head to deny all later blocks, but a head came from the log alone ([bug 508](bugs/508-a-head-leaves-out-the-engines-blocks.md)). A replica's follower did not look at that log at all ([bug 518](bugs/518-a-replica-on-a-dead-branch.md)).

## Heads

| Option | Verdict |
|---|---|
| Count a head only after a second | Tried. It still lost a block in 6 of 96 runs, since the journal is read only by a voting engine. |
| Tell no head until the engine votes | A restart of all would deadlock: voting takes the others' heads. |
| Tell no head until the log reaches the journal's newest certificate | That block may be on no disk. The replica would then never answer, and with two such no waiver helps. |
| Show the journal's certificate without its block | The same wait, for everyone. |
| Name notarized blocks too | It would close [bug 640](bugs/640-a-voter-without-the-certificate.md). But engines cannot start from a notarization, and `a_liar_that_withholds_a_block_does_not_stop_the_log` shows what waiting for one costs. |
| **Before the first head, move to the log what the disk alone proves final** | Chosen. It waits for no peer and no clock. |

Only the first and the last were built. A request for a head waits and is not refused, since callers take a refusal for a dead replica. A folder with no journal answers at once, as does a volume that no engine will open.

## The follower

To read only from its own replica would be simplest. But a node may be unable to reach its own public address, and rot in its log would stop the follower too. A head start for its own replica is a timer. So the follower reads from anyone, and refuses a block if its own log has archived another child of the same parent. One that is already on another branch than that log is not held up.
