# 109. After a restart, a gateway said that no withdrawal waits

**Status:** fixed

**Found by:** an independent tester of the clients and connectors, on real processes.

**How it showed.** Two signers were down, so an accepted withdrawal waited. A gateway that had restarted gave `waiting: 0` in `/v1/waits`, with `caught_up: true`, while another gave 1 at the same position. That breaks A7 and A8.

**Cause.** The gateway counted only the withdrawals whose acceptance it had replayed, and a replay begins at a snapshot.

**Fix.** It begins with those that wait in the snapshot's state, and takes their times from its index (`WaitHistory::resume`).

**Tests.** `a_restarted_gateway_knows_which_withdrawals_still_wait` failed before.

**Cost.** One look in the index for each, at a start. A withdrawal that was accepted before the gateway's bookmark counts its wait from the bookmark. After a restart, a payout that the custodians have let others pass counts as waiting until it settles, even if the ledger once took it.

**What failed.** Nothing.

**Review.** On real processes the original case passes, and under load, while signers died, a gateway that was restarted 36 times gave the same `waiting` and `oldest_waiting_ms` as another at all 1,532 positions compared. Passed payouts, bookmarks and deep reorganisations were only read.
