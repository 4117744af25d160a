# 137. Proposals name their entries, and voters demand theirs

**Status: in the product,** with [entry 135](135-one-standing-leader.md).

## The problem

A ceremony made blocks of 500 kB. The leader sent each six times, ahead of its own votes and beats, and far voters heard those 300 to 700 ms late. That deposed three leaders in a row.

## The design

Writers already send each entry to every replica. So a proposal has a name of 44 bytes in an entry's place, and the voter puts the block together from its own queue. The stored and the served block are as before.

- Each beat tells which entries its sender has got.
- A proposal carries what its receiver has not told of, up to twice the budget over all voters, and 24 kB for each. Links are already sized for those two copies.
- An entry of up to 2 kB goes into the next block. So do larger ones that the proposal can carry. The others wait until a quorum holds them, and hold up nothing.
- A voter that still lacks an entry after 25 ms asks the leader for it, and then the nearest replicas for the block. Each peer may fetch at twice the budget.

| Option, in virtual time | A burst after the west's loss, p99 in ms | Verdict |
|---|---|---|
| Name only what a quorum holds, and carry 24 kB of the rest | 518 | Built first. A burst waits a round trip for the quorum's word |
| **Name small entries at once** | 418 | Chosen |
| Name everything at once | not built | A dealing that is late at one needed voter would hold up every withdrawal |
| A second connection for bodies | not built | The leader would still send each byte six times |

On links of 20 Mbit/s, 100 dealings of 8 kB moved the small entries' p99 from 269 to 272 ms, and no message had 16 kB. On 122 machines, key generation left no gap above 82 ms, and no replica that stayed linked fetched more than 16 times.

An outsider that writes more to the leader alone than proposals carry adds a round trip to those blocks. On a large budget the leader still sends the most: 5.2 MB a second against 0.55, at 4,000 entries a second.

## Demands

An entry that has headed a replica's queue for 325 ms, and is in no proposal, is sent to *all* replicas. So a quorum holds it, and the next leader has it too. The leader orders it unjudged, before its own queue.

Each replica has one part in n + 1 of the budget for that, and its bytes go at that rate in pieces with the beats. The leader serves whichever is due first, and none before its sender's share has paid for it. So an honest leader has the bytes and the room, and liars can waste only their shares. A demand names its sender's height, which tells a late copy from a second append.

A replica that is behind or cut off demands nothing. Otherwise two that came back, and one liar, deposed three leaders.

**The weakness:** all honest voters demand the same entries, so a leader that orders nothing else holds the log to one share. [Entry 135](135-one-standing-leader.md#what-is-left) has the figures and the next steps. A lying leader can also fill the rest with junk, where it had half of the budget at most.
