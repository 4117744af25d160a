# 136. One journal for consensus, and nobody waits for it

**Status: in the product,** with [entry 135](135-one-standing-leader.md).

## The problem

A block cost each replica 19 syncs: 7 for votes and the body, 4 to make a file for each view, and 8 for the block store's copies. The engine stops for each of its own. At 36 blocks a second, a block queued 62 ms beyond its round trip on real machines. With syncs of 5 ms the prototype never finished unless its leader slowed down.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Let the leader wait as long as its last block queued | The prototype's cure. It keeps all 19, and the log is then as slow as the disks |
| Skip some syncs underneath the library | [Entry 110](110-a-replica-speaks-for-its-whole-disk.md) rests on some, and the library does not say which it needs |
| Record the engine's votes ourselves, and rebuild its journal from them | It reports them in another order than it writes them, so safety would rest on its insides |
| **Record every change to its files, and hold back what it sends** | Chosen |

## The design

The engine's files are in memory. Each change to them goes into one journal, as do blocks and finality certificates. The engine's syncs return at once. **Every vote, certificate and beat is held until all that was written before it is on disk,** and so is a block's way into the log. To others a crash then looks like one that came a moment earlier, whatever the library does inside.

One sync serves all that has gathered, so a slow disk adds its time and builds no queue. A block is written before the vote for it, so no voter can lose it. With 16 MB waiting, the engine waits too. Each section of 8 MB starts with all of the engine's files, and old ones go once the archive has their blocks.

The library's block store is gone. `bodies.rs` keeps the recent blocks in memory, and fetches those that are missing. Entry 110 holds more simply than before: a replica serves a block of its own engine only once the journal has the body and the certificate.

## Measured

| In virtual time, with five providers | Syncs for a block | Median, ms | p99 |
|---|---|---|---|
| syncs of 1 ms | 3.0 | 218 | 269 |
| 5 ms | 3.0 | 237 | 289 |
| 20 ms | 1.3 | 335 | 387 |

Four syncs lie in series, and each waits for the one under way. On 122 machines a replica synced about 12,000 times for some 4,600 blocks. We did not measure this change apart from the leader's, nor today's log with syncs of 20 ms.

## A wrong guess

A block that a replica had to fetch was at first served before its sync, so a restart could have denied it. We found that by reading, and the simulation now checks every restart for it.
