# 566. Members were let go too early, or told to destroy a key that was needed

**Status:** fixed.

**Found** by outside testers at `3033b191`, as D3 and D4.

**How it showed.** In a grace window, members of both committees were "needed until epoch 0 retires". After an aborted ceremony, the page said to bring s1 back, and to destroy its key file.

**Cause.** One `min()` chose both the margin and the epoch. Only running and proposed committees kept a signer.

**Fix.** The reason names the member's last epoch. The newest ceremony keeps its members if it aborted, for as long as `ceremony_aborted` stands.

**Tests.** The last two scenes of `lab/gateway-checks/blame.py`.

**Cost.** If nobody tries again, those members get no leave for good until the next rotation.
