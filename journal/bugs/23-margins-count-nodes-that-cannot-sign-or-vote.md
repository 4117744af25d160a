# 23. Margins count nodes that cannot sign or vote

**Status:** fixed

**Found by:** an independent tester of disks and operating, at `d894cfd`.

**How it showed.** `/readyz` said ready, `status` said "1 more may fail", and `may-leave --briefly carol` said yes. Once carol stopped, the federation stood still. The node that was counted was (a) a signer restored from a key file older than its card, which `config check` also passed; (b) a replica that could not vote; or (c) a signer that its peers could not reach.

**Cause.** A member counted if it had once proven its share and still reported, and it reported with no share and no links. `config check` looked only at the founders' cards. A replica called itself live while its own reader kept its log fresh.

**Fix.** (a, c) A report has a new field, `unable`: the member's epochs of which it holds no share, or of whose present members no more than half have a link to it (`signer/src/duties/ability.rs`). `State::able` leaves those members out, and the margins, alarms, `may-leave` and `motion check` all go by it. The signer's `/readyz` follows the same list, and its log says why. It goes on reporting, so it still votes on blocks. `config check` reads today's committees from the log, and only warns when it cannot. (b) A replica is live, and ready, only if its own engine has seen a block become final within two seconds. It is not live either if its newest block is further ahead of its clock than it would vote for.

**Tests.** `a_member_without_its_share_counts_toward_no_margin_until_its_key_file_is_mended` and `a_member_that_its_peers_do_not_reach_counts_toward_no_margin_and_only_it` run in virtual time, and also check that blocks settle meanwhile. `a_signer_with_an_old_backup_or_out_of_reach_passes_no_check_and_keeps_the_others_in_place` runs the commands, and fails on the old binary. In the original cases a and c, `status` now names bob and `may-leave` says no. For b, `a_replica_that_reads_the_log_but_cannot_vote_is_not_live` cuts the peer links and then sets the clock back. In the original case, with cut links and with a frozen disk, `status` now names dave and `may-leave` says no.

**Cost.** A report is one byte longer, which changes the rules and the format of proofs. `/v1/members` has a new field, `able`. A signer is ready only once it has derived its shares and has been dialled, and after most of a committee has crashed the rest are not ready for up to `presence_ms`. `config check signer` reads the log from its bookmark, or from genesis. A firewall that drops packets shows only when TCP gives the link up, within about 25 s. A replica is ready one block later. None of this was measured.

**What failed.** At first the planner went by the new field too. A restart of a few members in a handover then took the old key's coins out of use for a moment, and the outside checker found three batches that stayed open too long. The planner again waits out `presence_ms`, as for an absence. The trial fix had a signer without its share stop reporting, which cost its vote on blocks, and could not be used for links. Asking for links from a threshold would name every member as soon as too many were down, and not the one at fault. The majority that we chose does not see cuts between single pairs of members, of which several together can stop a committee that has no margin.

**Review of b.** By reading, no certificate that an engine starts from or replays makes it live, and every reader of a head takes only 1 for live. A replica whose clock is between one and two seconds ahead is still live: it votes, though its own proposals fail.

**Review.** (The signers' part, by reading.) The planner does not go by `unable`, so two copies of one signer that flip it change only margins and alarms, and cost no more reports than one member can send anyway.
The majority's blind spot is as said above. The readers of reports in `lab/outside` and `lab/gateway-checks` match `Report` field for field.
