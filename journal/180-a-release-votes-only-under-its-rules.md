# 180. A release votes only under its own rules

## The problem

Rules 5 has another engine: terms of many views, and one journal. Its votes look like those of rules 4, and mean other things. [Entry 135](135-one-standing-leader.md#what-is-left) left two gaps at an upgrade. Reading the release of rules 4 showed a worse third.

1. A replica of rules 5 that lacked the end of the last old segment voted there, with none of its earlier votes.
2. It did not read the final blocks that only the old engine's files held.
3. **Rules 4 votes in the first segment of rules 5,** until its snapshot is written and it hands over. Rules 5 then took itself for the same run, and voted there at once, from nothing ([bug 840](bugs/840-two-releases-voted-in-one-segment.md)).

Our tests of upgrades have states of 33 kB, whose snapshot takes 5 to 20 ms. That is why none met the third.

## Options for the third

Only the last was built. Rules 4 cannot be changed.

| Option | Verdict |
|---|---|
| Count the old engine's votes as lost | Every replica would need the witnesses. All signers restart then too, so one node that is down would stop the upgrade. |
| Give the new engine the old votes | A vote to skip a view would become one to skip a term, past blocks that may be final. |
| Derive another namespace | The state that rules 4 hands over names it, and so does its list of segments. |
| Another signing domain from rules 5 on | It breaks every outside verifier, also of a new federation. |
| **Raise the votes' epoch at each upgrade** | Chosen. The field was there, signed, and always 0. It stays 0 in a federation that rules 5 founds. |

So what rules 4 orders there is void. Nobody has confirmed it, since signers of rules 4 apply none of it, and those of rules 5 refuse its certificates. A replica sets such a log aside as it does any that nothing proves. The same number closes the first gap: in a segment of another epoch a replica is a spare.

Rules 5 also leaves better than rules 4 does. It has no vote in the next rules' segment, and hands over only once the end of its own is safe.

## The old engine's files

`version_4.rs` takes the newest certificate in the old journal of votes, and walks back through the old block store and its three caches. Rules 2 left the same files. We thought of handing back to the old release for this, but that hands forward again as soon as it sees the last snapshot.

## Why mixed releases are safe

We did not make the newest release fetch all blocks for the old ones. An old release runs whenever a node starts with it, and no newer one can prevent that. So these must hold anyway:

| Two releases meet | What happens |
|---|---|
| on the peer port | No link: the handshakes differ. |
| in an old segment | Only the old release votes. A new replica answers for it once it holds the true end, and is silent before. Silence makes a starting replica wait. |
| in a new segment | Only the new release's certificates count. An old reader may copy them, and applies none. |
| on the client port | Every request of an old release means what it did. Of the new ones, a holder's is [answered in the old way](155-whoever-holds-offers.md), and the rest go only to the replicas of a new segment, where a hang-up is silence. |
| between signers | A pong has grown. Rules 4 ignores the added bytes. Rules 5 drops a link on which a short one comes, blames nobody, and dials again as soon as that peer calls. Such a peer can sign nothing that rules 5 plans. This row is by reading. |

**What remains.** A liar can show the last old block to one honest replica alone, and go silent. That one hands over, and the others may have needed its vote to finalize the block. It then takes a cut. An upgrade from rules 5 does not have this.

A replica that takes a cut now also tells its next program since when it has run, as at an upgrade. So it votes after the cut without waiting for signers that are down.
