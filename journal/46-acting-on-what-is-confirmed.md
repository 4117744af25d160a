# 46. Acting on what is confirmed

**Problem.** An acknowledgement rested on three replicas' disks, so replicas that lost them or ran twice could take it back (bugs 1 and 3). Signers now sync every block and answer polls.
This entry is about what the rest does with that: who must confirm, when a member may sign, and what gateways and commands show.

## Who confirms

If only the active committee confirmed, a fork at the activating block would leave the old committee with one branch and the new with the other. So both confirm until the old one is relieved, by t reports from the activation on.

| Option | Verdict |
|---|---|
| A field in the state, set at the relief | It was the plan. It changes the snapshot, and needs a rule for converting old ones. |
| **Derive it from the latest reports** | Reports are never removed, and their positions only grow, so the result never flips back. A retired epoch counts as relieved, which covers every older state. It costs one pass over the old committee, only in a handover. |

The same pass gives `confirmed_by_reports`. A report names its block by hash, and a member reports only what it has synced. So replayed history confirms itself, and a gateway needs to hold back only the last seconds of the log.
Our first plan had the gateway index unconfirmed history, and rebuild on a losing branch. With this it never indexes such a block, and that path was deleted before it ran.

## When a member signs

The plan was for a member to check that all the signers in a request serve in every confirming committee. That check buys nothing: a coordinator can reweight answers, so the list does not say whose shares end up in the signature.
What matters is that **each member checks itself**. Then every honest share in a signature comes from someone who serves in all those committees, whatever the lists said. The key's threshold must be no lower than theirs.

Who asks for a poll was a choice too. Checking one takes t signature checks.

| Option | Verdict |
|---|---|
| Every signer follows every poll | By arithmetic, 64 signers × 43 checks × 40 a second × 50 µs is 5.5 cores, on the path of the main job. Not built. |
| A member asks when a request to sign waits | Two polls in a row between disjoint committees: the coordinator's, and then the member's. Not built. |
| **A holder that does not qualify asks as soon as its key has a plan, and so does the coordinator** | One poll, and when three of 64 are replaced only the three leavers and the coordinators check it. |

Plans carry no position. The signer notes the next plan number of each state that it sees, which needs no change to the state. After a restart all flights count as planned in the first state, so one that does not qualify waits for a poll that it might not have needed.

## What a gateway shows without signers

Everything about money stays at the last confirmed block. But presence is a fact about the newest blocks, so from confirmed ones alone `key_frozen` could never be raised, and nobody would be named.
So `members`, `alarms` and the metrics go on from the unconfirmed state. `status` does not, since it has the next sequence number.

The alarm first rose whenever a block had waited 3 s. A test that pauses all replicas then blamed the members, since the last block before the pause never got its answers. Now the log must have gone on growing.

The 503 keeps the code `catching_up`, with another `detail`, because released clients act on that code.

A first version answered no request until the gateway had caught up, in case its index held unconfirmed blocks. That broke a test of what a restarted gateway repeats while the log is down.
Only the last blocks before a change of rules can be unconfirmed there, so only that case waits (`View::is_confirmed`).

## Known limits

- A proof passes with t reports of any committee that was voted for. After a handover to a higher threshold, the old threshold of members who stay is enough for a client that has not seen the handover. That is the client of bug 26.
- A withdrawal that was acknowledged just before the new committee went down is not paid by the old key meanwhile, unless the old key's signers stand for the new committee. Before, it was.

## Tests

`simulate --handover-forks` forks at each block from the vote to past the relief: between disjoint committees, from 11 of 16 to 14 of 20, and with one of seven replaced. Liars vouch for both branches.
The judge fails a run if both branches are confirmed or signed for, or a request is paid on both. Three planted bugs show that it can: no poll for the old key, a lower threshold standing for a higher, and a relief at the activation.
The third went unnoticed at first: without the liars' own signers, the new committee's branch could not finish its ceremony.

`cluster/confirmation` has real processes, with clients that believe only gateways. The usual recorder reads the replicas, and would follow a losing branch.
Its rollback of all replicas hung in two of five runs on a busy host. The gateways had one block that no signer had, and showed the replicas its certificate, so they waited for a block that nobody could give them. Gateways now show only confirmed certificates.
Its test of a slow log first paused two of four replicas, and failed: a read also wants the heads of n − f replicas. That is more than a slow log, so the test now holds the links between the replicas.

### Fault tests that changed

| Test | Change | Why |
|---|---|---|
| `known_bug_79_rot_in_a_table_does_not_end_the_gateway` | replaced by `gateway/rot.rs` | The index alone still cannot return from such a read. The new test asks the same of a real process, and checks every answer after the rebuild. |
| `passed_payouts_of_a_frozen_committee_hold_up_no_others` | freezes the old committee one block later, after its relief. Its limits are the same | A committee that freezes before it has reported the activation now stops everything, by design. |
| The two backlog tests in `gateway/overload.rs`, and `a_restarted_gateway_knows_which_withdrawals_still_wait` | pause the ledger, where they stopped all signers. One also waits for reports to confirm the backlog. Their assertions are the same | They need accepted withdrawals that wait, and without signers none is acknowledged. |
| `custodians_let_later_payouts_pass_those_of_a_dead_committee` | kills two of the old four after the relief, and not before the vote. Its assertions are the same | A committee without t signers can no longer be rotated out. |
| `a_signer_that_cannot_write_its_anchor_stops_and_the_payout_stays_unsigned` | seals the records, and not the file `anchor`. It now demands that the request is *not* acknowledged until the signer is back | That file is gone, and the block lacks a quorum. |
| `wiped_and_damaged_nodes_return_from_snapshots_after_the_founders_have_left` | spoils the records, and not the file `anchor` | The same. |
