# 27. `motion check` passes what cannot work, and the cold machine signs what it does not show

**Status:** fixed

**Found by:** an independent tester of disks and operating, at `d894cfd`.

**How it showed.** Every line of `motion check` said ok for an upgrade whose release could not be executed, or was a build with other rules, and the vote made the nodes exit. It also passed four new replicas whose cards named the old processes' peer ports, and the log stood still. Any other program's port passed too. The cold machine signed a file whose `basis` had been swapped, and printed the same text as for the true one.

**Cause.** A node called a release installed if a file had its name. A peer address was checked with a bare TCP connection. The motion's id does not cover the basis, and nothing printed or checked that.

**Fix.** A node runs the first such release on its path with `--version`, which must succeed and name the next rules. Strangers can ask, so it does that once for each change of the file, and with no passphrase in the environment (`follower/src/release.rs`). The peer port of a replica or a spare [signs a challenge](../../docs/protocol.md#wire), and the check demands that signature from the card's key. The cold machine and `motion show` print the basis, and `motion show` and `motion check` refuse a file whose basis is not this log's.

**Tests.** `a_build_with_other_rules_is_not_the_next_release` and `a_peer_address_at_which_a_stranger_listens_fails_the_check` were expected failures until these fixes. Beside them are `a_release_that_cannot_be_executed_is_not_installed`, `only_the_first_release_on_the_path_counts_and_it_is_run_once_for_each_change`, and steps in `a_stale_swapped_or_foreign_motion_is_refused` and `one_vote_replaces_an_operator_and_its_replica_and_another_changes_the_fee`.

**Cost.** The peer port has a new question. A node starts a child process when a release is installed, and the answer that waits for it can take 4 s. Custodians have one more line to compare, and `--id` does not compare it for them.

**What failed.** At first a release counted if it was executable, and a peer address failed only if it was another running replica's. Both passed the cases above that came later.

**Review.** By reading, `motion show` and `motion check` both compare the basis before they print anything. In the original cases the check fails for the release, for all four peer addresses and for the swapped basis. While a stranger kept 64 whole and half challenges open at each peer port, none of 40 calls from the replicas' address was turned away, and two replicas restarted. By reading, the answer signs 16 bytes in a domain of its own and earns no seat. A stranger cannot choose what is run. It can have a file that fails to start tried again, one attempt at a time.

**Still open.** Nothing. The check shows that a release runs and names its rules, and the rehearsal tries the conversion only on the machine that checks. A faulty build that names the right rules is [a faulty release](../../SECURITY.md#too-many-members-or-custodians-fail), which no check can rule out.
