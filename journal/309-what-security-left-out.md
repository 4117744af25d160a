# 309. What SECURITY.md left out

[SECURITY.md](../SECURITY.md) went from 4,885 words to about 3,800, against a budget of 3,500. The rest is promises, their conditions, and ways to break them, and we would not hide one to save words. P1 to P5 keep their wording.

- Its table of open bugs omitted some, so there is now [one list](../docs/known-issues.md).
- U2 and U3 promised more than [bug 641](bugs/641-former-replicas-began-a-rival-log.md) allows. They now point to their exceptions.
- Of what [entry 175](175-a-leaders-share-and-quota.md) found weaker under a standing leader, it had named only one case. It now has all, and who can depose an honest leader.

[Entry 84](84-what-the-manual-left-out.md#the-evidence-for-each-weakness) has the evidence for each weakness. Below are those that it shortened or dropped, as they stood, for 43-of-64 with default parameters and links of 100 Mbit/s.

## A depositor

| Can | At this cost | Remedy |
|---|---|---|
| [Fill the log](bugs/46-filling-the-log.md), and delay new requests without bound. A minute's wait takes 57,000 accounts. | 950 fees a second, or 170 with lying members and a lying replica. Transfers can halve both. | Raise `withdrawal_fee` or the budget. |
| Delay an account whose last request was refused, or deferred by the outflow limit, by a second for each 140 attacking accounts. | 140 fees a second, or fewer. | Pay that account anything. |
| Put off others' refusals and deferrals, or spoil 3 s of waiting requests. | 300 accounts, or one withdrawal. | Clients ask again. |
| Take a gateway's [places](../docs/api.md#limits). Over a thousand accounts make a request wait behind all of theirs, and over 500 can fill the backlog of payouts, unless it [pays more for priority](../docs/api.md#priority-and-deadlines) than they do. | A fee for each request. On Bitcoin we [measured](240-a-price-for-the-last-room.md) 2 BTC an hour, and 23 against a priority fee of 200,000 sat. | Pay for priority, or raise `withdrawal_fee`. |
| While a gateway's line is full, have it forget the age of those that it has told to come back. | 262,144 calls between two of their tries, which need no good signature. | Limit each client's rate at the proxy. |
| Pin a stuck payout for `fee_patience_blocks` − 2 blocks. A sponsor then pays for up to 1,000 vB more, or up to 2.4 times its bid if the pin is tiny. | A child's fee, if fees dip. | Lower that parameter. |
| Take the large coins, so that others pay for more inputs, within their quotes. A withdrawal that needs over 1,650 coins, or more than the reserve can spare, may be refused. | The money to withdraw them. | Withdraw less at a time. |
| Make a handover dear with small deposits. If fees stay at the maximum, each costs the reserve 25,375 sat. | 3,625 sat each. | Top up before the vote. |
| Leave a vault in steps. Each halving costs the reserve up to 60 vB × `pool_coins`. | Owning most of it. | None, but splits stop when the reserve is low. |
| Grow every node's state with held deposits, which the reserve pays to move. | The deposits. | Do not release spam. |
| Move stolen credit by transfers, which the outflow limit does not slow. | A fee each. | Give the account a policy. Pause the thief's accounts. |
| Drain the reserve to its floor, if `fee_cover_percent` is 0. | A fee each. | Only regtest allows that. |

## A lying gateway

- Beside an honest gateway, a liar can leave [our client](../docs/api.md#a-good-client) without an answer, or delay it by 10 s a round, and sometimes by `--patience`. It can lift the fee bound that the client signs to a hundredth of the amount (200,000 to 4,000,000 sat), or keep it from signing a priority fee. If no honest quote comes in time, it can have a request refused.
- With only liars and the genesis file, a client can be given a false balance, false progress, and a false `min_deposit` or fee, and be made to pay a tenth of that bound for priority. It can also miss a change of address, or a halt, within the last `--max-age` (2 minutes) plus its clock's lag. Make the grace window longer than that.

With a former committee's keys, it can also leave a client without an answer. That includes a committee whose ceremony was aborted. A deceived client may refuse true proofs until its `committee-….toml` is deleted.

## An outsider

| Can | At this cost | Remedy |
|---|---|---|
| Forge a gateway's unproven answers, or a Bitcoin node's, since those ports speak plain TCP. | A place on the path. | Put gateways behind TLS, and keep other ports private. |
| Flood a gateway. With one core we measured waits of 3.4 s. A full link stops that gateway. | 8,000 connections, and 40 Mbit/s. | Run several, behind proxies that limit clients. |
| Fill a replica's link, or keep an unlisted gateway out. From a node's own address, delay its new connections. | 8 addresses, or 128. | Admit only the federation's nodes, and list gateways in `known_clients`. |

## Lying members

- **Aborting a ceremony** takes more than n − `min_ready` liars and absentees, which by default is 22. It loses about three times `phase_deadline_ms` and a vote, but no payout waits. If they only refuse to sign the key's proof, the log cannot name them.
- **Delaying payouts.** On one site, one idle liar adds about 150 ms to each, and 21 add 750 ms. If they sign and do not submit, they add about 6 s. By a false measure of turns they can have six payouts queue, or only one be planned at a time. By false distances, or by naming the wrong list of early members, they can make far members wait for turns.
- **Delaying a sweep.** Each takeover costs 2 s, or a third of the time so far, and spoiled sessions can double the work. Liars that answer just in time are never named. A flood of calls nearly doubled a sweep, and on a shared host made payouts wait for seconds.
- **Making a handover dear.** If their silence leaves an old key exactly t members, its small coins no longer wait for cheap fees. The reserve and the sponsors pay the difference.
- **Posting junk,** within their share of the log, grows each replica's disk by at most 48 GB a day. No alarm names the author, but an export shows it.

## A lying replica

- **Relaying members' answers,** it can add 250 ms to an acknowledgement and 500 ms to a read, or pad each with 1,024 false signatures. While the log stands still, it can have signers upload their blocks again and again.
- **At a segment's end** it can delay the next by a second or two, or until a replica that has just started may vote. So start new replicas well before the vote. At the upgrade from rules 4 it can stop the log until a cut, by showing the last old block to one replica alone.

A replica on a new disk may for a while serve a false copy of a segment whose keys have leaked, so archive promptly.

## With no attacker

- Each transaction gives away its anchor output of 240 sat, and the reserve pays once for any small founding coins.
- An amendment stops the log for a moment: we measured up to 3.5 s, and waits of 4.9 s in upgrades. A full segment stops it for one round of votes, or for a change of leader if the first replica is down.
- An amendment that raises prices also catches requests on their way, so tell depositors first. Earlier deposits have prepaid only the old prices.

## Tests to start from

| Promise | Tests |
|---|---|
| P1 | `nothing_is_signed_without_a_mandate`, `nobody_is_paid_twice_wherever_the_log_forks_in_a_handover`, `another_branch_is_never_signed_for_by_replay_or_by_snapshot` |
| P2 | `a_key_needs_both_the_group_signature_and_min_ready_proofs`, `threshold/tests/threshold/keygen_attacks.rs` |
| P3 | `a_minority_settles_nothing_and_moves_no_median`, `a_window_has_its_exact_length_although_all_nodes_lag` |
| P4 | `after_the_deepest_rewind_every_accepted_withdrawal_is_paid_exactly_once`, `signer/tests/duties/{early_payout,poisoned_sessions}.rs` |
| P5 | `no_node_holds_a_key_or_another_nodes_share`, `no_nonce_answers_twice_across_restarts_rollbacks_and_copies` |
| U1 to U3 | `../lab/custody/tests/cluster/confirmation`, `bulletin/tests/bulletin/restarts.rs` |
