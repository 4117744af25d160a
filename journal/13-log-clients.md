# The log's writers, readers and returning replicas believe no single replica

## The problem

Signers and gateways write to the log and read from it, while up to `f` replicas may be dead, slow or lying. One such replica must not be
able to fool or stall them. A replica that has lost its disk has the same problem when it comes back, and must also not contradict votes
that it has forgotten.

We made these choices by argument, and built only the chosen ones (`5f9bbcf`). [The engine's entry](12-log-engine.md) has their latency.

## Writers

**A writer sends to every replica.** The leader changes with every block. Sending to one replica, which forwards, would add a hop, and would
let that replica sit on the entry until a timeout. Sending to all costs four signature checks instead of one, or 1.6 cores in all at 10,000
entries a second, and a dead replica needs no detecting.

**Each append has a tag.** A slow replica may get an entry that is already final, and must not order it again. Yet the application appends
the same bytes again on purpose when a request was deferred.

| How to tell a resend from a repeat | Verdict |
|---|---|
| Hash the contents | It cannot tell them apart |
| Send the height that the writer last saw | It fails when a second writer is a block behind the first |
| A tag alone | A lying leader could settle the tag with other bytes |
| The hash of an 8-byte tag and the entry | Built first. Anyone could replay an entry under new tags, which would use up its author's share of [the budget](14-log-flow-control.md) |
| **The entry's hash while it waits and for 500 ms after, and then the tag too** | Chosen (`a53f006`). Copies through several gateways are also ordered once |

A replica that says that it lacks an entry gets it again only after a pause. A liar could otherwise order copies at will, by reconnecting.

**A writer stops when `f + 1` replicas name the same height.** A certificate for each append would mean sending each writer the whole block,
or keeping a Merkle tree in every block. Our rule defeats a lying replica, though not someone who controls the network. Nothing that moves
money rests on it, since signers act only on what they read.

**Heartbeats wait for the next block.** Those of 64 members, spread over a second, would keep an idle log at full pace. The replicas use
about 0.9 cores at that pace, and 0.3 at the idle one.

## Readers

A reader follows one replica, its *source*, and must know when to leave it.

| Option | Verdict |
|---|---|
| Leave after a silence | It misses a replica that sends steadily but late |
| Compare the blocks' timestamps with the reader's clock | That clock must then be right |
| Follow two replicas | It doubles the traffic of 130 readers |
| **Ask one replica every 75 ms for its newest certificate, and leave a source that has not delivered that block 100 ms later** | Chosen |

Silence, dripping and lagging are then one case, and a liar cannot lure a reader without a certificate. The same answers, which we call
*heads*, give round trips, proof of a fork, and the knowledge that the reader has caught up. Since `a825332` a reader asks a third as often
while blocks keep coming, because the polls took 7% of a crowded host.

**We were wrong to leave heads unsigned.** Blocks were certified, but "this is the newest" was anybody's word. In our review the network
repeated old heads, and a client took a log of 20 blocks to end at 10. A gateway would then have handed out a retired deposit address. A
replica now signs its head together with the asker's challenge (`cefe93a`). That costs each reader 13 signature checks a second, by
arithmetic. Checking the newest block's time would have stopped every node that has a wrong clock. Asking that the log be seen to grow does
nothing against an attacker who plays history back slowly.

**The fixed timeouts were wrong on thin links.** Writers sent entries again, and readers left in herds, until the log stood still.
[Flow control](14-log-flow-control.md) has what changed.

**One client could hold all of a replica's connections,** without saying anything. A fixed limit for each address would not do, since a
devnet's 64 signers share one. So there is no limit until the port is full, and then the address with the most connections gives way
(`1d4a7d8`). Our first draft was worse on paper than no rule, since a few hundred addresses could have closed the connections of running
signers. An address therefore keeps its first eight. Keeping places for clients that prove a member's key is the only full answer, but it
puts keys into a crate that knows nothing of members, for a port that should be private anyway. But 128 idle addresses could still hold
every connection for good, so the addresses of replicas, members and listed gateways now have connections of their own (`5db3a33`).

## A replica that returns

A wiped replica can contradict its own votes. Our prototype showed that its peers then ban it, for hours by the engine's default, and that a
replica cannot tell an old disk from a good one. So every start is treated as suspect if the others are making blocks. It must then find a view that cannot have begun before its start.

| Option | Verdict |
|---|---|
| Append a *marker*, and vote only in views after the one that made it final | Built first, and it needs no clock. But a liar that proposed empty blocks and voted for no others kept the marker out, and the log growing, for ever |
| Vote anyway after a bounded wait | In a trial the log recovered in 33 s, but a rolled-back disk can then vote twice |
| **Wait for a certified block that is stamped more than two clock skews after the start** | Chosen (`a53f006`). A liar's own blocks will do, since voters refuse a stamp that is over 11 s old |

Every honest vote for that block came after the start, and a view that becomes final is never skipped, so no later view had begun. The price is that each
return takes about 2 s, and that it rests on the replica's clock. In case that was rolled back with the disk, the start counts as no earlier than the newest block that the others show.

(The rule in this paragraph forked the log when two disks were old. [Bug 1](bugs/01-old-disks-fork-the-log.md) has the one that replaced it.)
To wait for that without limit would turn "one wiped, one dead" into a permanent stop, and would also strand a replica that is merely late
to the first boot. So once the log has stood still for 4.5 s the replica votes anyway, and counts as the one faulty replica. We got this
wrong four times.

1. The replica judged the standstill by its own log. We noticed when we removed the wait on purpose, and the test that wipes each replica
   still passed, because replicas catch up faster than they start. A new test withheld the blocks, and the replica voted after 4.5 s while
   the others' log was growing. It now asks them (`92b78e2`).
2. It took their silence for a standstill, so a replica that was cut off, or fed old heads, began to vote while the others went on. Now only
   signed answers from the rest of a quorum show a standstill (`cefe93a`).
3. It believed the unsigned answer "final". A relay swapped the marker for other bytes and answered "final at height 1", and the replica
   voted. It then waited to find the marker in its own certified log (`cbc2dd0`), and now needs none. Signing "final" would have cost a signature for every entry,
   and only this one writer's safety rests on it.
4. It took any one replica's certificate for growth. While it is away the others need the liar's vote, so a liar that keeps its last vote on each block to itself is the only one
   to hold certificates. It showed ever higher heads and served none, and on a devnet nothing was accepted for 75 s. It could also have handed out old blocks one at a time.
   Growth is now a block that `f + 1` replicas have, and whose stamp voters would still take.

## Does it still stand?

Yes. A source can still delay every block by just under 100 ms without being noticed. A flood from the victim's own address can delay its
new connections. A liar can also stop voting while a replica with an old disk returns, which makes a standstill; those two are then more than `f` faults of four.
