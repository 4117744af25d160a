# The anchor is one sync, made by the follower before a signer hears of the block

**Problem.** P1 must survive a forked bulletin, so a signer must make durable the block that it acts on before it signs. That
sync lies on the path of every payout. The options were weighed on paper.

| | Why not |
|---|---|
| write a new file and rename it | two syncs and a metadata commit for each payout |
| append to a journal | each append changes the file's length, so it too commits metadata; and it needs compacting |
| one slot, overwritten | a torn write loses the anchor, just when the power has failed everywhere at once |
| **two checksummed slots in separate disk blocks, written in turn** | chosen: one `fdatasync`, no metadata |

Only a block that plans a transaction or opens proving gives a signer something new to sign, so only those move the anchor.
One sync covers a whole run of blocks during a replay, since a hash commits to all before it.

The follower syncs *before* it hands the update over. The signer could overlap the sync with a round trip, but then the rule
would be spread over every place that signs. Now it is one flag, `may_sign`.

Snapshots opened three holes that the plain rule does not mention:

- A node that starts from a snapshot sees no event for the transactions already in flight there, and would sign them with no
  anchor. So the first block after any start moves the anchor.
- A fetched snapshot can lie beyond the anchor, on another branch. So the hash chain is walked from the anchor to the snapshot.
- That walk would make an idle federation's restarts ever slower. So the anchor also moves at each snapshot, and a node's own
  snapshots are never beyond it.

And one that has nothing to do with snapshots: a process killed between its write and its sync reads its own unsynced anchor
back from the page cache. Opening the file therefore syncs it.
