# 105. What counts as confirmed, and as synced

**Problem.** Testers had unconfirmed segments archived during a rotation ([511](bugs/511-unconfirmed-segments-are-archived.md)), and rot taken for a torn write ([439](bugs/439-rot-that-goes-unnoticed.md)). Only the chosen options were built. The others were argued.

| Question | Chosen | Not chosen |
|---|---|---|
| When may a segment be archived? | Once reports confirm its end, or a checkpoint does while one committee confirms. No rule changes. | Counting the old committee's checkpoints would change the rules, and it may retire before it signs one. |
| May segments end by size meanwhile? | Yes. None is archived, so none is pruned. | Waiting for the relief needs reports, which an empty node's fast reading of the log skips. |
| When is an archive whole? | Once the members confirm the present, which takes a full replay. | Old replicas know of no cut, and their reports are fresh just after one. |
| A start without a cut's file | Fail before the folder is touched. | Noting cuts in any folder with no snapshot would skip the check of a signer's records. |
| How far has a signer synced? | An unsynced note, written after each sync. It may lag, but never claims too much. | A synced one doubles the syncs for each block. |
| A note that was copied | It is ignored, by its inode and time of birth. | A backup of a running signer may copy it last, and every signer restored so would wait for an operator. |

**Who can steer it.** An old committee that stays silent stops archiving, as it stops all service. Whoever can write to a signer's folder can delete the note, as they could the records.

**Not measured:** the cost of the note, and of the replay in `log archive`.
