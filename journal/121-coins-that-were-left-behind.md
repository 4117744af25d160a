# 121. Coins that were left behind

Two rules that save fees could lose coins.

## A key that is about to freeze ([730](bugs/730-a-key-with-no-margin-waited.md))

| Hurry | Verdict |
|---|---|
| When at most t members are present | Not built. After every restart of all signers the first block settles with exactly t, and a committee of four would pay for a spike at each upgrade of one member. With fewer than t nothing can be signed, so planning would only fix a dear rate. |
| When exactly t have reported within the time that a sweep takes | Chosen. It adds no state and no parameter. On Bitcoin that is 80 minutes. |
| The same, even if the reserve cannot finish at today's rate | Not built. [Entry 108](108-finishing-before-saving.md) found that spending a thin reserve in a spike stalls the handover after it, which keeps the rest under the old key for longer. |

## A coin that is written off ([390](bugs/390-a-written-off-coin-is-never-swept.md))

| Option | Verdict |
|---|---|
| Keep it in its pool, and let the epoch retire all the same | Not built. It needs no event, but the books would cover debts with a coin that cannot be spent, and such a coin would block a forfeit. |
| Write it off as before, remember it, and take it back | Chosen. The reserve never counts on it, and retirement is unchanged. Every checker of the reserve learns one event. |

Only heirs take coins back, so no recovery delays a retirement. Gifts to the reserve that are not worth their input are still forgotten, since anyone can send millions.
