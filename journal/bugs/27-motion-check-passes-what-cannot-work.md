# 27. `motion check` passes what cannot work, and the cold machine signs what it does not show

**Status:** partly fixed

**How it showed.** Every line of `motion check` said ok for an upgrade whose release could not be executed, and the vote made all nodes exit. It also passed four new replicas whose cards named the old processes' peer ports, and the log stood still. The cold machine signed a file whose `basis` had been swapped, and printed the same text as for the true one.

**Cause.** A node called a release installed if a file had its name. A peer address was checked with a bare TCP connection. The motion's id does not cover the basis, and nothing printed or checked that.

**Fix.** A release counts only if the node may execute it. A peer address fails if it is that of another replica that is running; one that is dead may hand its address on. The cold machine and `motion show` print the basis, and `motion show` and `motion check` refuse a file whose basis is not this log's. Left to try: a spare signs a challenge on its peer port, and a node runs the next release's `--version` once for each change of that file.

**Tests.** `a_release_that_cannot_be_executed_is_not_installed`, and new steps in `a_stale_swapped_or_foreign_motion_is_refused` and `one_vote_replaces_an_operator_and_its_replica_and_another_changes_the_fee`. The last two fail on the old binary; the first was not run on the old code. In the original cases, the check now fails for the release, for the four peer addresses and for the swapped file, and the cold machine prints the other basis.

**Cost.** Custodians have one more line to compare. `--id` does not compare it for them.

**Review.** By reading, `motion show` and `motion check` both compare the basis before they print anything. We found no new fault.

**Still open.** `motion check` passes a wrong build that is installed under the next release's name on another machine, and a replica's peer address at which some other program listens. Either can stop the federation until operators mend it, which takes no vote (`known_bug_27_a_build_with_other_rules_is_not_the_next_release`, `known_bug_27_a_peer_address_at_which_a_stranger_listens_fails_the_check`).
