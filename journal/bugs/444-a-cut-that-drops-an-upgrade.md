# 444. A cut that drops an unconfirmed upgrade stops service

**Status:** partly fixed.

**Found** by the tester of the upgrade, as XR5 and XR6.

**How it showed.** Replicas and a gateway had moved to rules 4 on an unconfirmed vote, and then refused the cut that dropped it, in 3 of 3 runs. A restart mended the replicas. The gateway exited until its folder was emptied.

**Cause.** A release cannot replay to a cut under earlier rules, and nothing made it hand back. And a gateway indexes every block up to an upgrade, confirmed or not, before it hands over.

**Fix.** A node hands back to the earlier release once a file comes that the custodians have approved, and that drops nothing which it has seen confirmed. That release checks the rest.

**Test.** `a_cut_that_drops_an_unconfirmed_upgrade_has_a_node_go_back_to_the_earlier_release`.

**Left,** with no test. Such a gateway exits, and says to empty its folder: the release of rules 3 has indexed those blocks, and an index cannot go back. Also, after a cut to new replicas while the old ones still ran, `motion new` took 10 to 77 s on a busy host. The release does that too, and it has not been traced.

If operators have adopted the new release and restarted their replicas before the cut, [the guard of bug 515](515-an-earlier-release-began-a-rival-log.md) leaves those without a vote, until they are started as the earlier release (a tester's XA3). The runbook says so, and `status` does not.

**Cost.** A node exits if the earlier release is missing, or refuses the approved file.
