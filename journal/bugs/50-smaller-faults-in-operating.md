# 50. A link to the release, and three smaller faults in operating

**Status:** fixed

**Found by:** an independent tester of disks and operating, at `d894cfd`, for the link. Our own table of findings had the rest.

**How it showed.** By reading. The runbook installed a release as a link to `$RELEASE`, so whoever could write that file got the nodes' passphrases at the next start. `watch --epoch N` waited in silence for an epoch that nobody had proposed. A live `audit` fails while the log stands still. An honest dealer that a ceremony did not wait for is listed as `silent`.

**Cause.** The runbook guarded only the link's folder. `watch` drew the newest epoch, whichever was asked for. A live audit first asks for a head that is growing. Opening the phase of proving excludes all who have not dealt, for the same reason as the deadline does.

**Fix.** The runbook copies the release into root's folder, and `watch` says what it waits for. A live audit that gets no block for 20 s, and has all that any replica proves, reports on that with a warning and `may_be_old`. A dealer that is left out before its time is up is not listed at all.

**Tests.** `whoever_can_write_a_downloaded_release_cannot_change_what_the_nodes_run` runs the runbook's blocks, and `watch_says_that_an_epoch_has_not_been_proposed` the command. We did not run them on the old code. `a_live_audit_checks_what_there_is_while_the_log_stands_still` failed before its fix, and so did `a_dealer_that_the_ceremony_did_not_wait_for_is_not_listed_as_silent`. The history checker and `lab/outside` require that a dealer is listed as silent exactly if its time was up.

**Cost.** None, but for the disk that the copies take. Without `--ledger` an audit can now pass while the log stands still, so a script that wants the present must read `may_be_old`. A dealer that is really down is not listed either, if the key is made that soon: it shows as unproven.

**Review.** By reading, a proof of reserves could now pass after a theft, against [bug 25](25-audit-passes-after-a-theft.md): one lying replica could show a cut-off auditor only the blocks from before the coins came. With `--ledger`, an audit that may be old now prints what it found, and fails. The live audit's test demands that.
Two scenarios now accept either listing of dealers that are down, and leave it to the history checker. So that checker is now shown a dealer that is blamed too early, and a ceremony that does wait must list its absentee as silent.
On real processes the live audit failed beside one lagging replica. An export from that replica warned, and then passed an audit with `--ledger`, which is [bug 65](65-an-old-export-proves-the-reserves.md).
