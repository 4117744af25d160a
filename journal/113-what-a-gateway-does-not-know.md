# 113. What a gateway does not know

**Problem.** A gateway that has just started, or began at a trusted snapshot, gave a part as the whole (bugs 481, 621, 234 and 671). Only the chosen options were built. The others were argued.

| Question | Chosen | Not chosen |
|---|---|---|
| Descriptors of dust that it never saw | Give its total as `uncovered`. The state has each key's total, and the index what came later. | With `archived`, 330,000 sat take the descriptors from every restored gateway for good. Listing every address under that key lets a stranger set the answer's size. |
| A search for an older held deposit | Begin with those deposits, as the list does, with the same cursors. | Showing it at its release repeats it for a reader from a full gateway. |
| The key of counted dust that came early | Work it out from the ceremony's span and the keys' totals. | Naming it in the event changes the rules. |
| The position before it has caught up | Name none. | The highest one shown is not true of the answer, and would let `may-leave` take an old list of replicas. A 503 brings back [bug 106](bugs/106-no-status-after-a-power-cut.md). |

**Not tried.** A restored gateway's cursor could carry a mark for ever, so that a full one knows what its reader lacks. That changes every such cursor, and gateways of the last release would refuse them.

**Left.** `evicted` stays while most members cannot look ([bug 29](bugs/29-a-carried-amendment-was-reported-as-refused.md)). A report cannot say "I have not looked", so "unknown" needs a new format.
