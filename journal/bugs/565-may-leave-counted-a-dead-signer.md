# 565. `may-leave` counted a dead signer, and the dashboard blamed the living

**Status:** fixed.

**Found** by outside testers at `3033b191`, as W16, D1, D2 and D5.

**How it showed.** For 12 to 20 s after s4 died, `may-leave --briefly s3` said yes, and service stopped. With two dead, the page named the two survivors as missing, and could keep `no_margin` for a frozen key. With the Bitcoin nodes down, it said to start four running signers.

**Cause.** Presence came only from the log, which keeps a dead member for `presence_ms`. Survivors that had lost their peers reported `unable`, and all who were not able were called missing. The overview read its alarms from the last confirmed block.

**Fix.** The gateway polls every member (`follower/src/roll_call.rs`), and `gateway/src/answers/signers.rs` works out each member's trouble and each margin for all readers. Reports say why a member is unable. See [entry 109](../109-who-can-sign.md).

**Tests.** The first four scenes of `lab/gateway-checks/blame.py`.

**Cost.** A poll a second for each gateway. `may-leave` waits up to 2 s beside a signer that has just died.
