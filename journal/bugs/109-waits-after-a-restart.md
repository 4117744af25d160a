# 109. After a restart, a gateway said that no withdrawal waits

**Status:** fixed

**Found by:** an independent tester of the clients and connectors, on real processes.

**How it showed.** Two signers were down, so an accepted withdrawal waited. A gateway that had restarted gave `waiting: 0` in `/v1/waits`, with `caught_up: true`, while another gave 1 at the same position. That breaks A7 and A8.

**Cause.** The gateway counted only the withdrawals whose acceptance it had replayed, and a replay begins at a snapshot.

**Fix.** It begins with those that wait in the snapshot's state, and takes their times from its index (`WaitHistory::resume`).

A passed payout used to count as waiting after every restart. The index now says whether the ledger took it.

**Tests.** `after_a_restart_a_passed_payout_waits_only_if_the_ledger_never_took_it`. `a_restarted_gateway_knows_which_withdrawals_still_wait` failed before.

**Cost.** One look in the index for each, at a start. A withdrawal that was accepted before the gateway's bookmark counts its wait from the bookmark. So does one whose payout the ledger took before that bookmark, if the custodians have let others pass it: the state does not record that it was taken.

**What failed.** Nothing.

**Review.** On real processes the original case passes, and under load, while signers died, a gateway that was restarted 36 times gave the same `waiting` and `oldest_waiting_ms` as another at all 1,532 positions compared. Passed payouts, bookmarks and deep reorganisations were only read.
