# 99. One module touches the disk

## The problem

Over twenty files wrote, renamed or deleted by themselves, and each decided what to sync. Outside testers showed that a power cut took all of a signer's snapshots ([342](bugs/342-a-power-cut-takes-every-snapshot.md)), and that one bad bit made it delete sound blocks ([340](bugs/340-one-bit-deletes-a-signers-records.md), [341](bugs/341-one-bit-rolls-a-signer-back.md)). Our own "power cuts" were kills, which leave the page cache.

## The decision

All that `service::disk` does is durable on return, and clippy bans the other ways outside tests and the lab. Nothing is deleted until its replacement is durable. What cannot be read is set aside. The consensus engine and the gateway's store still manage their own files.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Finding the batch after a damaged one | By its length, or by its records' own lengths | Searching for a checksum that holds. A lying member can put a false batch, with any anchor, into an entry, and an ordinary torn write would then uncover it. A secret in each checksum would allow a search, but needs a new format. |
| A signer whose last records have rotted | It is silent until the log grows | Stating its lower anchor, as after a lost disk. That needs nobody, but could drop a block that is still on its disk without anybody being asked. |
| A torn write | No doubt | Silence too. Every power cut could then need a waiver. |
| Proof of a snapshot, before blocks go | Read it and its pages back, and sync them | Its name. That shows neither rot nor what the last release left unsynced. |
| The gateway's index | A sync at each snapshot, and one snapshot is kept that the synced index has reached | A sync for each block, which every answer would wait for. |

The losing options were argued, and not built. No cost was measured.

**What is left.** Rot that shortens the open file, or turns sectors of its last batch to zeros, looks like a torn write, and the signer then counts as one with an old disk. Damage to both a batch's length and its records, such as a lost sector, hides the rest of that file, up to 16 MB. Those bytes are kept, but only the replicas can bring the blocks back: no command reads them.

## What deletes, and why it may

| Where | What goes | The proof |
|---|---|---|
| `records/dropping.rs` | a signer's old segment | It is archived, the anchor is two segments on, and a later snapshot has been read back. **The last is new.** |
| `records/damage.rs` | the unreadable end of the records | **New:** it is in a file of its own first. Only a torn write on a full disk is cut off without a copy, and nobody vouched for that. |
| `records/damage.rs`, `cut/evidence.rs` | marks of doubt | The signer has caught up. A cut also ends the doubt of rot. |
| `records/mod.rs`, `drop_after` | records beyond a cut | The cut's file and its note are durable, and what the cut may need [is copied aside](100-proof-of-a-copy.md). **New:** so is what cannot be read. |
| `records/duties.rs` | a file of the same heights | The fetched one is synced, and leads to a known hash. |
| `Appender::open`, `Archive::open` | the last write, overwritten | The bytes are the same. **New,** since a sync that follows a failed one writes nothing. |
| `snapshots/store.rs`, `prune` | old snapshots, pages and drafts | **New:** the later snapshot and its pages are durable, and one stays for the gateway's index. No snapshot names those pages. |
| `snapshots/store.rs`, `newest` | nothing any more | A snapshot that fails is **now set aside.** It may only lack the right key's signature. |
| `snapshots/pages.rs` | a page that differs from memory | Its name is the hash of the right bytes. |
| `taker.rs`, `dissent.rs`, `Index::discard` | all snapshots, and the index | t members have attested another state, so these are wrong. The log rebuilds them. |
| `cut/adopt.rs`, `replica/volumes.rs`, `partitions::forget_from` | snapshots, segments and votes of a dropped branch | The cut is verified and durable, and its note makes a killed node finish. |
| `replica/prune.rs` | a replica's old segment | [An archive holds it](100-proof-of-a-copy.md). **New:** a later snapshot has been read back. |
| `bulletin/replica/archive.rs` | the end of the index, and unproven blocks | The index is made from the blocks. The blocks are in a file of their own first. |
| `partitions.rs` | the votes of an ended segment | Nobody votes there again, and a durable mark makes a killed replica finish. |
| `retake.rs` | a second false copy of a segment | It does not end in the known block, and the first copy is kept. |
| `bulletin/replica/mod.rs` | a waiver | Losing it only makes the replica wait. |
| `follower/archive.rs` | a damaged file of the archive | It is set aside, and its replacement is verified. |
| `follower/export.rs`, `cut/make.rs` | an earlier export or cut's file | The commands check what is there, and publish a synced draft by renaming. |
| `keys/disk.rs` | a key file's last version | The new one is made from it under a lock, and synced before the rename. |
| `write_atomically`, `files::replace` | lists of segments, the archive's inventory, the sponsor's wallet, a noted approval, configurations, the client's committee, an audit's progress | A crash leaves the old bytes or the new. |
| `drafts.rs`, `bulletin/export.rs`, `scratch.rs`, `cli/audit.rs` | drafts and scratch folders | They are the run's own, and nothing relies on them. |

One order is unproven, and was only read. An outvoted gateway deletes its snapshots and then clears its index, so a kill between the two leaves the wrong state's events in the index.

## The test

`lab/outside/power.py` drops the unsynced writes of thirteen file systems under load, five times. It judges each node's disk alone, since the others' copies hide a loss. A file that it leaves unsynced shows that each cut is real.

| Build | Result |
|---|---|
| as it is | passes, with 1,430 withdrawals read back |
| [no sync before a signer vouches](99-no-sync-before-vouching.patch) | fails at the first cut: all four signers "vouched for block 345, and has only 309" |
| [no sync of a snapshot before a prune](99-no-sync-before-pruning.patch) | fails at the first cut: the gateway "pruned on the strength of snapshot 266, and has lost it". Signers and replicas still sync a snapshot whenever they drop blocks |

Its first form sent withdrawals without a pause. That passed too, with 11,394, but took eight minutes to read them back.

**Wrong guesses.** Two old tests relied on details that the module changed: that a failed draft stays, and that deleting a partition fails on a file. The module now keeps both. A third pruned on an empty file with a snapshot's name, and now demands that this prunes nothing.
