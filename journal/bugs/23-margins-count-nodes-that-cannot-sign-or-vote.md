# 23. Margins count nodes that cannot sign or vote

**Status:** fixed

**Found by:** an independent tester of disks and operating, at `d894cfd`.

**How it showed.** `/readyz` said ready, `status` said "1 more may fail", and `may-leave --briefly carol` said yes. Once carol stopped, the federation stood still. It had counted (a) a signer restored from a key file older than its card, which `config check` also passed; (b) a replica that could not vote; or (c) a signer that its peers could not reach.

**Cause.** A member counted if it had once proven its share and still reported, which needs no share and no links. `config check` looked only at the founders' cards. A replica called itself live while its own reader kept its log fresh.

**Fix.** (a, c) A report's new field `unable` lists the member's epochs of which it holds no share, or of whose present members at most half have a link to it (`signer/src/duties/ability.rs`). Margins, alarms, `may-leave`, `motion check` and its `/readyz` then leave it out, but it still votes on blocks. `config check` reads today's committees from the log, and warns if it cannot. [Bug 60](60-margins-count-a-dead-ledger-node.md) added a ledger node that fails as a third reason.

(b) A replica is live, and ready, only if its own engine has seen a block become final within two seconds, and its newest block is no further ahead of its clock than it would vote for. A cut between just two replicas was [bug 72](72-a-cut-link-between-replicas.md).

**Tests.** The original cases now name the node, and `may-leave` says no.

- `a_member_without_its_share_counts_toward_no_margin_until_its_key_file_is_mended`
- `a_member_that_its_peers_do_not_reach_counts_toward_no_margin_and_only_it`
- `a_signer_with_an_old_backup_or_out_of_reach_passes_no_check_and_keeps_the_others_in_place`, which fails on the old binary
- `a_replica_that_reads_the_log_but_cannot_vote_is_not_live`

**Cost.** A report is one byte longer, which changes the rules and the format of proofs. `/v1/members` has a new field, `able`. A signer is ready only once it has derived its shares and has been dialled, and after most of a committee has crashed the rest are not ready for up to `presence_ms`. `config check signer` reads the log from its bookmark, or from genesis.
A firewall that drops packets shows only when TCP gives up, within about 25 s. A replica is ready one block later. None of this was measured.

**What failed.** At first the planner went by the new field too. Restarts in a handover then took the old key's coins out of use for a moment, and three batches stayed open too long. It again waits out `presence_ms`.
The trial fix had a signer without its share stop reporting, which cost its vote on blocks, and could not serve for links. Asking for links from a threshold would name every member once too many were down, and not the one at fault.

**Review.** By reading, no certificate that an engine starts from or replays makes it live, and every reader of a head takes only 1 for live. Two copies of one signer that flip `unable` change only margins and alarms. The readers of reports in `lab/outside` and `lab/gateway-checks` match `Report`.
A later tester reran the cut replica and the member without blocks at d3fc73da, and `CustodyReplicaAbsent` and `CustodyMemberUnable` fired on their live metrics. The cut replica still exports `bulletin_voting 1`, which now only says that it has caught up since its start.

Two limits remain. The majority does not see cuts between single pairs of members, several of which can stop a committee that has no margin. And a replica whose clock is one to two seconds ahead is live: it votes, though its own proposals fail.

**Alerts.** A tester of the operator's tools later found that a replica which could not vote, or a member which could not sign, raised its alarm but fired no alert while a margin remained. The alerts `CustodyReplicaAbsent` and `CustodyMemberUnable` now follow those alarms, and `deploy/prometheus/alerts_test.yml` tests each. A member that is simply down now fires two.

**A replica's key.** Another tester found that `config check bulletin` still went by the founders' cards, or a bookmark's. On a new disk it called today's key a spare's, and passed the one that an amendment had removed. It now judges the key, and lists the replicas that it cannot reach,
after it has found the log's present volume. Without the log it warns that it cannot tell, as at a founding. If more than f of the replicas that it knows of are down, but one answers or there is a mirror, it looks for their successors for 5 s.
`the_check_of_a_lost_replica_goes_by_todays_replicas_and_not_the_founders` failed before.

**Review.** Another tester reran that case, and checked keys on a new disk after three of the four founders had been replaced. The answers were right, and with the log at a standstill each was a warning that only the log can tell.
