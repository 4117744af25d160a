# 317. The check asked for the descriptor of a coin that was written off

**Status:** fixed in the checker. A second reader agreed, by reading, that the check was wrong.

**How it showed.** In `market`, seed 9403, fees stayed at 500 sat/vB. An old key's coin of 36,580 sat could not pay for its sweep, and was written off as the protocol says. It then left `/v1/descriptors`, and A25 failed 75 times.

**Cause.** The schema promises the coins of the vault, and M11 and H5 knew that such a coin has left it. A25 did not. `docs/api.md` and the list of promises said only "every coin", and **both now promise less** in words.

**Fix.** A25 excuses a coin from the position of its write-off, and only if its key's window had settled and it could not pay for a sweep at `max_fee_rate`. It does not test `sweep_patience_blocks`, or that the reserve could afford the loss, though M12 fails if that goes below zero.

**Tests.** The falsifications `A25 left too soon` and `A25 too large to leave`. The same record now holds.
