# The grace window is a height, and a deep reorganisation takes nothing back

**Problem.** P3 promises that a deposit to the old address is credited exactly once inside the window and held after it.
Members see blocks at different times, and a reorganisation can move a deposit across any line that we draw. These options
were weighed on paper.

| The window ends at | Why not |
|---|---|
| a time | the same block is on time for one member and late for another, and block timestamps can be two hours off |
| a log position | a deposit's fate would depend on how fast reports came, which a depositor can neither see nor control |
| the settled height plus `grace_blocks` | at activation the settled height is `confirmation_depth` behind, and further if settlement lags: the window could be over before it is announced |
| **the median tip in the share proofs, plus `grace_blocks`** | chosen: a depositor can check it against any block explorer |

We added one thing: the base is never below the last agreed block. New members' ledger nodes may be far behind, and the
window would otherwise end below blocks whose deposits are already credited.

**`early` is the one reason that is not a matter of height.** A deposit is early if its key has not been activated when
its block settles. We first meant to hold everything at or below the activation's tip. But a shallow reorganisation can
put a deposit made *after* activation at such a height, and P3 says that it must be credited.

## After a reorganisation deeper than the depth

The design halts until custodians vote, and does not say what the vote does. Rewinding the state is impossible, since
credits may have been withdrawn. Carrying on from the new tip would lose the deposits that exist only on the new branch.
Scanning again from the fork credits the re-mined deposits twice, and worse, takes our own re-mined change for a deposit
with no memo: moving that held coin would spend it a second time, against P1.

So the vote names the fork, scanning resumes there, and the transactions of the lost blocks become *orphans*. An orphan is
never classified again, its coins are set aside until it returns, and if it is ours it is broadcast anew.

Remembering every txid for ever would make this trivial, at 35 MB a day for Ledgerline's payouts alone. We remember
`reorg_memory_blocks` (64) settled blocks, and orphans until they return, however long that takes. The price: a
reorganisation deeper than that cannot be resumed from. A deposit that never returns stays credited, and the books show
its coin as orphaned; making that loss good is the custodians' business.

A halt takes more than n − t members saying that they lost the block: one of them is then honest, and the rest could not
settle anything anyway.
