# Trusting a snapshot: a wiped node learns who was in charge from the certified log

## The problem

A wiped node cannot check a snapshot. It can only check who signed it, and a retired committee has nothing left to lose and could sign an
invented one. Our first design had the operator name a recent epoch or checkpoint. But a configuration is written once and then forgotten. A
devnet's names epoch 0, and must still work after a handover in which every founder has left. A rule that is safe only while someone keeps a
file fresh is not safe.

## Options

We weighed these on paper, and built the last two (`c4543b6`).

| The node believes | Why not |
|---|---|
| t signatures of the named committee | once that committee has retired, it can sign anything, and nothing tells the node that it has |
| a chain of hand-overs, each signed by the committee before | the retired committee signs a second hand-over, to itself |
| the same, if the signatures are in certified blocks | admission is no promise: one lying leader can put any bytes in a block |
| the *first* hand-over that each committee signs on the log | sound if there is one, but a committee that leaves without signing it leaves the hole open for ever |
| f + 1 replicas that serve the same hash | it makes the bulletin, which is trusted for order only, the judge of balances |
| **what the state machine says, fed only motions, ceremonies and checkpoints** | chosen as the default |
| **one checkpoint that the operator names** | kept for logs too long to read, until it proved unsafe (below) |

## The choice

Rotations depend on no request and no ledger block. So the real state machine, with no accounts and without those entries, activates the
same committees at the same positions, and counts a checkpoint's votes only while their epoch is active. That is `Succession`, in 40 lines,
with no second implementation of the rules and no new signature. A retired committee would have to rewrite certified blocks, and whoever can
do that also deceives a replay from genesis.

We overlooked one dependency at first. A custodian may have 16 open motions. Motions about money are open in the full state and rejected in
the light one, so a rotation could have been over the limit in one and under it in the other. The limit now counts rotations and aborts
apart from the rest.

The test `a_retired_committee_cannot_vouch_even_with_its_word_on_the_log` has the founders put a checkpoint of an invented state on the log,
through a replica that admits anything. The node ignores it. The same statement from the active committee is believed, which shows that
nothing else was wrong with the forgery.

We also kept a side effect. Every node takes the same snapshots, so one that differs from the signed checkpoint has a bad bit or a bad
build. It stops. Nothing else would notice a state machine that is not deterministic until it signed differently.

## The price, and whether it could be avoided

A wiped node reads and hashes the whole log, although a restart never does. That took 2.1 s over loopback for 5 million withdrawals, or 1.6
GiB. By arithmetic, a year at 50 a second is at least 500 GiB, which is over an hour at 1 Gbit/s. So we looked again, on paper. The node
must learn that a committee had *not* been replaced, and nothing that it is merely handed can show that. It must see every block, or hear
from someone who cannot have lied.

| The node | Why not |
|---|---|
| reads only the blocks that a replica's index names | a replica that leaves out one hand-over restores the retired committee. Ceremonies' deadlines also depend on every block's time |
| reads only headers | still linear, and a header does not say whether its block holds a motion |
| reads the last minute, and believes the committee that it hears from | while the true committee is down or cut off, one lying leader and the retired one can fill that minute |
| keeps its last checkpoint beside its key file | it goes with the machine, and sources delete that snapshot within minutes |
| checks each hand-over's approvals, kept in the snapshot, **and** has f + 1 replicas sign which epoch is active | sound, we think, under the same assumptions as today, and it grows only with the rotations |

The last is the one to build. It needs signatures kept in the state, a new signed answer from replicas, and a second account of who succeeds
whom, which is what `Succession` spares us. That is too much new code at the root of trust for a cost that naming a checkpoint already
removes, so **the cost still grows with the log**, from the newest [bookmark](39-bookmarks.md) on.

## What failed: a name is not a signature

A later review of ours showed that naming a checkpoint was the weak point. The runbook took the name from one replica over plain HTTP, and
the node believed the snapshot on that alone. With one bit of each dealt share altered, a signer complained of every honest dealer on the
true log, and those complaints were its whole share. Two things changed, and either stops that attack.

**A signer checks a dealing's proofs again just before it complains** (`322d02b`). The check is inside the one function that makes a
complaint, so it holds whatever the state came from. Checking every dealing when a snapshot is loaded would have cost each restart the whole
history, and protected only that one path. We went through what else a false state can make a signer do. A dealing or an escrow is bound to
its ceremony's hash, so one for a forged ceremony says nothing about a true one. It can be made to sign a transaction that the true log
never planned, which makes it one of the faulty members. That is why the second change matters: operators who all took the name from one
liar would have been a threshold.

**No snapshot is fetched without a threshold's signatures on the log** (`d5fa2f0`). The question is whose.

| The node counts | Why not |
|---|---|
| the committee that the snapshot names | the forger names itself |
| the same, with the signatures in certified blocks | one lying leader can put them there, and that is the same replica that gave the name |
| the line of committees from genesis | sound, and what a node does by itself, but it reads the whole log |
| **the holders of a key that the operator names** | chosen. It was a setting, and is now how a [bookmark](39-bookmarks.md) is made |

A group key is derived from a hash of its ceremony, so it fixes the members' encryption keys, and their cards fix the identities. The
snapshot can therefore prove its own committee against 32 bytes that every depositor knows. It needs no new signature and no new state. If
the operator names a retired key, its old holders and one lying replica can still deceive the node, so the runbook says where to get the key
from.

## What failed: a node's own disk

A node believed any file in its own folder whose name was its hash. We had argued that the next signed checkpoint would expose a false one.
But the interval between snapshots is itself in the state, so a forger could put off the very comparison. Such a signer outlived eight
checkpoints and a rotation, and showed as healthy.

| Option | Why not |
|---|---|
| stop when a checkpoint is signed at a position where we took no snapshot | the forger changes the committee too, and then none is ever signed |
| start only from a checkpoint that is signed on the log | who signed it is read from the same false state, or else from the whole log at each restart |
| **a signer signs each file with its identity key** | chosen (`f1e6118`). The key file is encrypted, and lies outside the folder |

Replicas and gateways do not sign theirs. Whoever can write to those folders has the replica's votes or the gateway's index already, and such
a node is one of the liars that we allow for. The signature has one price: a signer's file no longer equals a replica's. We forgot that the second
checker relies on that, and it spent five minutes searching snapshots for shares until we told it.

## Does it still stand?

Yes. More than `f` replicas, together with t custodian keys of any past committee, can still certify a false history and vouch there for an
invented snapshot. That is outside our assumptions, and [an anchor](16-anchor-and-restarts.md) or a recent bookmark prevents it.
The settings that named a key or a checkpoint are gone: [a bookmark](39-bookmarks.md) does what they did, and is never unsafe when it is old.
