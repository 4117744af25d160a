# The bulletin's log is a flat file beside the engine

## The problem

Replicas keep every block for ever, in bounded memory, and a reader must get history at 50,000 entries a second. At 50
entries a second a block holds one or two, so that is about 40,000 *blocks* a second, and a day is 3.5 million blocks.

## Options

Only the last was built. The first two were ruled out by reading the library and by the preliminary study.

| Option | Why not |
|---|---|
| The engine's prunable archive, never pruned | Its index lives in memory, and grows with every block. History would be read block by block through the actor that also serves consensus. |
| Its immutable archive | Small in memory, but each sync is several writes in sequence, on every block's path. Either way a replica catches up at about 1,000 blocks a second (the study's figure): an hour for a day. |
| Prune the engine, and keep our own file of wire frames with an index of offsets | Chosen. |

A feed is then a copy of bytes from an offset, and an export is a header and the same frames. One reader took 134,000 to
183,000 small blocks a second, and 1.4 to 2.0 million entries a second from full ones (`cargo bench -p bulletin -- steady`,
32 vCPUs, Xeon at 2.3 GHz; short logs, in the page cache). It checks one certificate for each 128 KiB, since the hash chain
covers the rest. The file is synced once a second, off the path, and the engine keeps each block until then.

## Catching up

A pruned engine cannot repair a long gap, so each replica always runs an ordinary reader into its own log. Normally that
follows the replica itself over loopback; when another is ahead, it moves there by the rule that every reader uses. There
is no catch-up mode to enter or leave. This reader checks *every* certificate, as it will pass them on; it is the slower
for that, and we have not measured by how much.

## A mistake

When the log is ahead, the engine is told to skip to it. At first we did that as soon as the blocks were in memory. The
engine never delivers skipped blocks again, so if every replica skipped and all were killed within the same second, those
blocks would have been in no log. We found this by reading, and the skip now waits for the archive. A test that kills all
replicas twice in quick succession did **not** fail without the fix, even with the sync interval raised to 20 s; our guess
is that the last replica to start skips nothing, and supplies the others. So the fix rests on the argument, not on a test.
