# 156. Rereading and serving history

## The problem

A replica called a segment held without ever reading it again, and never mended it ([bug 439](bugs/439-rot-that-goes-unnoticed.md)). And it served nothing that it had pruned, although the file lay beside it ([bug 540](bugs/540-a-pruned-place-was-not-named.md)). Only the chosen options were built.

## Mending

| Option | Verdict |
|---|---|
| Set a rotten copy aside, and copy the segment again | If each replica has rot in another block, all give up their copies, although every block has three sound ones. |
| Keep mended blocks in a file beside the log | Feeds send bytes by offset, so each would have to look there. |
| Walk forward, and believe a certificate | A past segment's keys may have leaked, and can certify another block. |
| **Walk back from the last block, and write over the frame** | Chosen. The child names the hash, so no source is trusted. |

A frame is written only if it exactly fills the place between the child's frame and what the index says. Replicas differ in which blocks they keep a certificate for, so it tries the source's certificate, and then whatever follows the block on its own disk.

The pace is a share of time and not a rate: 5 ms of reading, and nineteen times as long a rest, for all segments together. It needs no setting, and a busy disk slows it by itself. A segment counts as held until rot is found. To count it only after a pass would keep a restarted replica unready for hours.

A replica with a `disk_limit_mb` writes the archive, so it also replaces a bad file there, and keeps that beside the new one. It does so only once the segment's end is confirmed, or a replica on a dead branch could replace the true file.

## Serving

A replica answers a hello for a pruned, partial or rotten segment from the archive's file, if it has verified that. It gives heads and feeds, out of the caller's ration, so readers of every release need no change. An export has no index. The first call reads the file through, one file at a time, and notes an offset every 256 kB. Four threads touch the archive, so storage that hangs stops nothing else.

A rebuilt replica with a limit would then copy its own archive back through its peers. So it copies no older segment until it has looked for that one's file, and none whose file is there.

**Not measured:** the time of a pass, and of the first call for a full segment.
