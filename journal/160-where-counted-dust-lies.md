# 160. Where counted dust lies

**Problem.** Beyond 1,000 held deposits the state only counts dust, since anyone can make millions. A gateway that starts from a snapshot then knows less than one with the whole log, and three answers were wrong: its descriptors missed coins ([481](bugs/481-descriptors-miss-counted-dust.md)), released dust had address number 0 ([703](bugs/703-a-statement-gave-dust-the-common-address.md)), and its cursors skipped a release at a full gateway ([621](bugs/621-a-cursor-skipped-released-dust.md)). [Entry 113](113-what-a-gateway-does-not-know.md) could not change the rules, and only had the gateway say so.

Each answer lacked one fact. Each fact now lives where all who need it can see it. Only the chosen options were built, and the others were argued.

| The fact | Chosen | Not chosen |
|---|---|---|
| Which addresses hold such dust | The state keeps the set. Only watched addresses can be paid, and each was opened for a fee or is in the next step, so no flood grows it beyond those. For it, the descriptors no longer read every held deposit. | A record of each deposit is the unbounded state that counting avoids. A total for each address would let a custodians' mistake remove an address that still has a coin. |
| The address of a released deposit | The motion states it, and must name an address in that set. | A null in the list breaks clients, and leaves the events without it. |
| What a reader has not met | Its cursor says so: `RELEASED_AFTER-0-HELD_BY.KEY`, for counted dust that was held by that position and released after that event. A gateway lists just that dust at its release. | Listing every such release anew repeats it for readers of full gateways (bug 480). Leaving counted dust out of the unfiltered list hides held deposits. Having full gateways answer `archived` to a marked cursor is right, but sends the reader back to the start. |

Only a gateway that began at a snapshot marks its cursors, and only once there is counted dust. So a federation that was never flooded sees no change.

**The upgrade.** Rules 4 did not note the addresses. For each key with counted dust, the state keeps one number: the last address that was watched. A gateway finds that dust in its index, as before. If it lacks some, it lists all those addresses, at about 83 bytes each, but no more than 100,000 in all. Beyond that it gives the total as `uncovered`, and the client asks the others.

**A wrong guess.** Our first upgrade put every watched address of such a key into the set, so that no gateway needed its index. We counted one key. A second reader saw that 330 sat to each past key adds all its addresses: 20 keys with 600,000 each are 12 million entries in every snapshot, and a gigabyte for each call.

**What stays.** The old motion keeps its place in the format, since stored logs and states hold it, and is never carried. The index's records gain one trailing field, which older ones read as absent. Cursors of rules 4 are taken as before.
