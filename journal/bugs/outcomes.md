# What became of each known weakness

At `3033b191`, two readers listed all that the journal, the manual and the tests' history admitted. This page gives each row of their lists an outcome. Most rows came from reading, and were never run.
A number is a bug's file, and a letter after it marks one of several remainders. K and L rows have no file. Ids in the last columns that follow the word "promise" are those of [the promises](../../lab/outside/PROMISES.md).

**Open** with no more words means that there was no time for it, and that no test shows it. A † marks what takes more than [the assumed adversary](../../SECURITY.md#the-adversary).
The outcomes and verdicts are by a model that wrote none of the fixes, from the journal and the code. It did not run the Rust tests that it names.

## Lost data or money

| Row | What | Outcome |
|---|---|---|
| 136 | Old disk images lose confirmed blocks | Fixed ([136](136-old-images-of-many-disks.md)): `old_disks_wait_for_the_last_replica_if_the_members_come_from_images`. A block that only waived nodes hold can still be lost |
| 188 | A signer's seal misses rot and some restores | Fixed, since the seals are gone ([188](188-a-restore-in-place-kept-the-seal.md), [341](341-one-bit-rolls-a-signer-back.md)): `old_disks_wait_for_the_last_replica_if_the_members_disks_are_old_too` |
| K1 | A restored signer helps a cut drop confirmed blocks | Fixed as far as a program can tell ([324](324-a-stop-from-a-restored-folder.md), [330](330-a-cut-deleted-a-holders-blocks.md)): `restored_folders_give_no_stop_unasked_and_a_signer_that_knows_better_refuses_their_cut`. The rest is impossible: a whole old folder shows no sign of its age |
| K2 | A replica never notices or mends its own rot | Partly fixed. It archives another's copy ([365](365-rot-ends-a-replicas-archive.md)), and readers get past the rot ([536](536-rot-at-every-replica-stopped-readers.md)): `a_reader_pieces_the_log_together_from_copies_that_are_all_damaged`. Its own copy is still not checked or mended ([439](439-rot-that-goes-unnoticed.md)) |
| 206 | A cut's file can lack confirmed blocks | Partly fixed ([206](206-a-cut-takes-its-blocks-from-one-signer.md)): `a_member_adds_its_blocks_to_a_cut_when_it_installs_it`. Records that do not touch the file's blocks still add nothing |
| K3 † | A deep reorganisation takes a credited deposit | Open. What was withdrawn cannot be taken back, and nothing freezes the rest |
| 51 † | Former members can spend a late deposit to their old key | Impossible: t shares of a key can always sign for it ([51](51-a-deposit-after-the-operators-left.md)) |
| 287 † | One such theft freezes the others in its move | Open, after a fix was undone ([287](287-a-theft-freezes-a-shared-move.md)): `known_bug_287_a_stolen_late_deposit_freezes_no_small_one` |
| K4 | A withdrawal's last part is held as dust | Fixed ([385](385-a-last-part-is-dust.md)): `the_parts_pay_the_amount_exactly_and_none_is_too_small_to_be_a_deposit` |
| 11, 284, 234a | Tiny payments to the reserve are written off, a fee can use up released dust, and what pays an aborted key is lost | Open, and left by design ([11](11-a-gift-of-dust-drains-the-reserve.md), [284](284-a-fee-takes-a-whole-deposit.md), [234](234-coins-burnt-at-an-aborted-key.md)). Ordinary tests assert it |
| 112 † | A reorganisation beyond memory moves a deposit below `start_height` | Open ([112](112-a-start-height-in-the-future.md)) |
| 47c † | A request is paid on both logs of a genesis file that is started twice | Open ([47](47-former-replicas-keys.md)): `known_bug_47_a_request_counts_on_one_log_only_if_a_genesis_file_is_started_twice` |
| 8 | Two exports to one name replace the longer | Fixed ([8](08-export-overwrites-a-key.md)): `an_export_does_not_replace_a_longer_one_that_another_run_is_just_saving` |
| K5 | A cut drops a later vote to pause | Open. It is no wrong answer, since `pause` calls such a vote unconfirmed, and the runbook says to repeat it |
| L1 | Shuffled memos credit the wrong accounts | Fixed ([380](380-memos-in-another-order.md)): `different_memos_are_held_in_every_order` |
| L7, K32 | A payment to an unopened address is unseen, or goes to a stranger | Partly fixed ([388](388-a-payment-before-its-opening.md), [550](550-a-replaced-block-held-a-deposit.md)): `a_payment_that_was_mined_before_its_opening_is_held`. While it is in the mempool no rule can tell, as `known_bug_388_a_payment_that_waits_in_the_mempool_goes_to_no_stranger` shows. One far ahead is still unseen |
| L8 | A deposit pays 6.3% that nothing quotes | Fixed ([384](384-a-deposit-pays-six-percent.md)): `a_deposit_pays_at_most_a_thousandth_for_its_pieces_and_the_reserve_pays_nothing` |
| L9, 17b, 9 | With a devnet's defaults, a timely deposit is held, and a stranded withdrawal is never paid | The first is fixed ([386](386-a-devnet-holds-a-timely-deposit.md)): `a_burst_of_blocks_is_not_stamped_ahead_of_the_clock`. The second is open on regtest, but the books now show it ([387](387-books-hide-an-unpaid-withdrawal.md)) |
| L16 | A sponsor's statement counts strangers' transactions | Fixed ([407](407-a-strangers-child-on-the-statement.md)): `a_statement_asks_nothing_for_the_child_of_a_strangers_transaction` |
| L21, 317 | A coin that is written off is never swept, and leaves the descriptors | Open ([390](390-a-written-off-coin-is-never-swept.md)): `known_bug_390_a_coin_that_is_left_in_a_spike_is_swept_once_fees_fall` |
| L24 | No test drops unsynced writes | Fixed: `lab/outside/power.py`, which fails with either of two syncs left out. It was a real loss too ([342](342-a-power-cut-takes-every-snapshot.md)) |

## Wrong answers

| Row | What | Outcome |
|---|---|---|
| 23 | Margins ignore cuts between pairs of signers | Fixed ([568](568-margins-ignored-cut-pairs.md)): `a_margin_leaves_one_member_with_links_to_a_threshold` |
| K6 | `may-leave` counts a signer that has just died | Fixed ([565](565-may-leave-counted-a-dead-signer.md)): `lab/gateway-checks/blame.py` |
| 60, 72, 75, 84 | Margins and checks overlook a stuck Bitcoin node, a flapping link, a newcomer's cut link, a wrong clock, or a hung replica on a slow log | Open ([60](60-margins-count-a-dead-ledger-node.md), [72](72-a-cut-link-between-replicas.md), [75](75-new-replicas-with-wrong-clocks.md), [84](84-a-slow-log-is-never-live.md)) |
| 313 | `config check` only warns of a stalled log in the first segment | Open ([313](313-the-last-founder-cannot-join.md)) |
| 128 | A sponsor on another branch of the same height says that it is ready | Fixed ([128](128-a-sponsor-on-a-stalled-node.md)): `a_sponsor_whose_node_is_on_another_branch_says_so` |
| 80 | A signer reports from a Bitcoin node that was swapped for another chain's | Fixed for another network ([80](80-a-ledger-node-on-another-network.md)): `no_answer_is_taken_from_a_node_on_another_network`. Another chain of the same name looks like a deep reorganisation, and only costs that member its place in the margins |
| 233 † | No vote writes off a move that a theft has killed | Fixed ([233](233-one-theft-froze-a-whole-move.md)): `a_vote_writes_off_a_move_that_is_not_mined_and_it_counts_once_if_it_is_after_all` |
| 26, 58 | Keys of a past or aborted committee forge proofs | Narrowed ([420](420-a-former-threshold-proved-a-decision.md), [421](421-approvals-that-carried-nothing.md)), and open ([26](26-old-keys-forge-proofs.md)): `known_bug_26_the_keys_of_a_retired_committee_prove_no_address`. [No check can save](../103-whose-signatures-a-proof-needs.md#what-no-check-can-save) a client that knows only the genesis file and hears only liars |
| 52d † | A wiped signer believes an invented history | Open ([52](52-when-an-assumption-fails.md)): `known_bug_52_old_custodian_keys_and_lying_replicas_forge_no_history` |
| 47a, 47b † | Former replicas pass the past off as the present, and a new disk serves a false part for a while | Open ([47](47-former-replicas-keys.md)): `known_bug_47_former_replicas_cannot_pass_the_past_off_as_the_present` |
| 110, 114 † | An audit only warns of blocks that it cannot compare, and a false copy of a spent coin is believed | Open ([110](110-a-deposit-left-out-of-a-block.md), [114](114-one-coin-counted-many-times.md)) |
| 59 † | Between a deep reorganisation and the halt, a gateway says `orphaned: false` | Open ([59](59-wrong-answers-after-a-deep-reorganisation.md)) |
| 96 † | Beyond `reorg_memory_blocks`, a mined payout is called evicted | Open ([96](96-a-mined-payout-shown-as-evicted.md)) |
| 29 | `evicted` stays shown while most members cannot look | Open ([29](29-a-carried-amendment-was-reported-as-refused.md)). To say "unknown", reports need a new format |
| 109 | After a restart, a gateway counts a passed payout as waiting | Fixed ([109](109-waits-after-a-restart.md)): `after_a_restart_a_passed_payout_waits_only_if_the_ledger_never_took_it`. A gateway whose history begins after the broadcast still counts it |
| 221 | `503 overloaded` comes a little early | Open ([221](221-an-answered-request-counted-twice.md)) |
| 234b | Counted dust under an aborted key is not marked `lost` | Partly fixed ([234](234-coins-burnt-at-an-aborted-key.md)): `counted_dust_under_a_new_key_is_covered_while_that_is_proven_and_lost_once_it_has_aborted`. Dust that settles during the next ceremony can stay unmarked |
| 703 | Released counted dust has address number 0 | Fixed ([703](703-a-statement-gave-dust-the-common-address.md)): `every_list_and_statement_gives_released_dust_its_own_number` |
| K7 | A gateway that has just started gives a `position` that goes back, in three views | Fixed ([671](671-a-position-went-back-after-a-start.md)): `a_gateway_that_has_just_started_names_no_position` |
| 231 † | An audit passes or fails on unconfirmed blocks | Partly fixed: a live one fails when the members do not confirm its log ([538](538-an-audit-of-a-dropped-branch.md)). An export's does not ask them |
| 62 | The trial of a release passes if a binary changes meanwhile | Open ([62](62-the-trial-of-a-release.md)) |
| 108, K8 | Lists, balances and progress have no proof | Open ([108](108-a-part-of-a-list-passed-for-the-whole.md)). Another federation's balance is now refused ([477](477-another-federations-balance.md)) |
| K10, L27 | A sweep that only miners lack is not announced again, and raises no alarm | Announcing is fixed ([552](552-a-lost-sweep-was-not-announced-again.md)): `so_is_a_sweep_that_is_not_stuck_since_an_earlier_one_has_yet_to_settle`. The alarm still waits |
| L10 | An audit without a cut's file passes the dropped branch | Fixed: a live audit fails, since the members do not confirm it ([538](538-an-audit-of-a-dropped-branch.md)): `an_audit_says_when_the_members_do_not_confirm_its_log`. It cannot tell a cut from members that are down |
| L20 | A stranger's late deposit fails the audit | Fixed while no bequest has failed ([438](438-a-late-deposit-fails-the-audit.md)): `a_late_fortune_is_no_shortfall_until_its_keys_holders_have_failed` |
| L31 | At a founding, `status` misstates how many replicas it takes. The sponsor's configuration asks for Core 28, and the guide for 30 | The first is open. The configuration now asks for 30. Core 28 to 30 are served better than they were ([491](491-a-small-child-kept-the-sponsor-out.md)) |

## Crashes, hangs and frozen funds

| Row | What | Outcome |
|---|---|---|
| 94, 17 | Spends that a reorganisation returns pin a payout for 14 days | Open ([94](94-spends-that-a-reorganisation-returns.md)): `known_bug_94_after_a_shallow_reorganisation_a_child_gets_past_two_spends_at_once` |
| 323 † | Withdrawals wait behind an undone split, and the simulator counts that | Open ([323](323-a-wait-behind-an-undone-split.md)). Its seed was not played again |
| 10 | A thin reserve stalls a handover | Open ([10](10-rises-in-fees-overdraw-the-reserve.md)): `known_bug_10_a_handover_that_costs_more_than_the_reserve_holds_ends_unaided` |
| 129 | Without estimates, the rate stays at the highest floor | Fixed ([447](447-the-rate-stayed-at-the-highest-floor.md)): `a_rate_that_only_floors_have_raised_falls_with_them` |
| 305 † | A move that is undone after its signers have left never settles | Partly fixed ([305](305-leavers-and-an-undone-move.md)): `a_move_that_is_undone_after_its_signers_have_left_keeps_its_signatures`. Open for one that settles before the log has its signatures |
| K11 | Steady load keeps out a withdrawal in parts | Fixed ([446](446-steady-load-keeps-parts-out.md)): `parts_queue_behind_ordinary_payouts_but_wait_for_other_parts`. Others' parts, or a full queue, still can |
| 45 | Many accounts keep larger withdrawals out of the outflow limit | Open ([45](45-many-accounts-shut-out-a-larger-withdrawal.md)): `known_bug_45_one_owner_of_many_accounts_does_not_keep_a_larger_withdrawal_out_for_ever` |
| 46 | Whoever pays keeps requests out of the log | Open ([46](46-filling-the-log.md)): `known_bug_46_no_crowd_that_pays_keeps_a_newcomer_out_for_a_minute` |
| 288 | Emptied replicas found a rival log | Fixed ([288](288-emptied-replicas-found-a-rival-log.md), [515](515-an-earlier-release-began-a-rival-log.md)): `replicas_that_have_all_lost_their_disks_wait_though_no_other_node_runs` |
| 207 | Every running replica has its last block without a certificate | Open ([207](207-a-last-block-without-its-certificate.md)). Nobody has shown it, in 34 power cuts. A start now waits for the holder, and the runbook has a remedy that was never run |
| 52c † | Requests expire after the clocks leap | Fixed for new federations off regtest ([52](52-when-an-assumption-fails.md)): `with_the_lifetime_for_real_coins_no_confirmed_leap_expires_a_fresh_request`. Open with a shorter lifetime, and a leap of over an hour still takes a cut |
| 52b † | No vote ends the halt after a reorganisation beyond memory | Open ([52](52-when-an-assumption-fails.md)): `known_bug_52_a_vote_ends_the_halt_after_a_reorganisation_of_any_depth` |
| 200 | A payout takes the young coins of a committee that has vanished | Fixed ([551](551-a-payout-took-a-vanished-committees-coins.md)): `an_old_committee_that_vanishes_whole_is_missed_before_its_coins_mature` |
| K12, L2 † | All stops if the old committee falls below t before its relief | Open ([440](440-what-outside-testers-left-open.md)). It goes on once they return |
| K13 | A key that a slow move has reached cannot be forfeited | Fixed ([389](389-a-key-that-cannot-be-forfeited.md)): `a_key_that_a_slow_move_has_reached_after_its_holders_left_can_be_forfeited`. Open if its holders swept only a part |
| 230 | A node whose snapshot lacks a page waits for a restart | Open ([230](230-a-rotten-page-cost-every-snapshot.md)) |
| K14, L14 | A node whose place is pruned waits for ever | Partly fixed ([434](434-a-running-reader-ignores-its-archive.md), [540](540-a-pruned-place-was-not-named.md)): `a_waiting_reader_takes_a_volume_that_has_reached_its_archive`. Without an archive, its operator must still bring the file |
| K15 | New replicas never archive or prune | Fixed ([364](364-one-missing-segment-ends-pruning.md)): `a_replica_with_a_part_of_a_volume_that_nobody_serves_keeps_that_and_prunes_on` |
| 4, 53 | A segment that is lost everywhere holds up `may-leave`, and a rebuilt replica is never ready beside a silent one | The first is fixed by `lost_volumes` ([361](361-giving-up-deletes-signers-copies.md)), in `gateway/history.rs`. The second is fixed only where archives have the segment ([367](367-an-emptied-replica-ignores-its-archive.md)) |
| 187, K16, L19 | A broken seal, as after `chown -R`, makes the log wait with no override | Fixed ([327](327-chown-changed-how-a-signer-started.md)): `after_a_power_cut_an_operator_who_stays_away_is_named_and_can_be_waived`. That wait now follows every power cut from which a node stays away |
| 3, K17, L18 † | After a fork, a split needs operators, an emptied replica can be given the losing branch, and a gateway stays on a short false one | Open ([3](03-replicas-that-run-twice.md)) |
| 126 | A crowd starves signers that give blocks back | Open ([126](126-a-dripping-holder-set-the-pace.md)) |
| K18 | A wiped replica that votes twice is banned, 10 s at a time | Open |
| K19 | A fuller cut's file breaks a running node | Fixed ([329](329-a-fuller-cut-file-broke-running-nodes.md)): `a_node_reads_on_in_the_cut_file_that_it_has_opened_when_another_takes_its_place` |
| K20 | A signer replays dropped records, or denies every block after its stop | Fixed ([325](325-a-stopped-signer-denied-every-block.md), [326](326-a-signer-replayed-dropped-records.md)): `a_signer_without_snapshots_replays_none_of_its_records_that_a_cut_has_dropped`, `a_member_that_has_stopped_for_a_cut_denies_no_block_after_a_restart` |
| 7, 42 | A replica exits at every start on damaged engine files, or on a torn write and a full disk | Open ([7](07-a-full-disk-deleted-the-index.md), [42](42-a-node-that-cannot-start-does-not-say-why.md)). A damaged index is fixed ([345](345-one-bit-in-a-replicas-index.md)) |
| 79, 116 | A gateway exits if its index fails twice in a minute, and a running replica's full disk cannot be pruned | Open ([79](79-an-index-without-its-journal.md), [116](116-a-full-disk-cannot-be-pruned.md)) |
| 235, K21 | Openings and held deposits are never pruned, and a replica keeps two files open for each segment | Open ([235](235-openings-kept-whole-sheets.md)) |
| 34 | A change of segment waits silently for a hung thread | Open ([34](34-a-change-of-volume-panicked-a-replica.md)) |
| 93 | A trickling Bitcoin node holds a call for ever | Fixed ([493](493-a-stuck-sponsor-said-ready.md)): `an_answer_that_only_trickles_times_out` |
| K22, L26 | A stream of openings slows settlement | Open |
| 36 † | With only t shares proven, one liar holds up payouts until an absentee returns | Open ([36](36-fewer-than-a-third-abort-a-ceremony.md)). A tester showed it, with more than n − t absent or lying |
| 55, 57, 193, 41 | A solvent vault refuses or defers, after an outage or on a thin reserve | Open ([55](55-refused-after-an-outage.md), [57](57-a-prepaid-price-outruns-its-quote.md), [193](193-a-lack-of-coins-spent-the-reserve.md), [41](41-slow-blocks.md)) |
| 20, 22, 82, 83, 174 | One lying or dead gateway leaves the client without a balance, progress or an address | Open ([20](20-follow-calls-a-paid-request-refused.md), [22](22-one-liar-beats-an-honest-gateway.md)). Quotes and deposits' fees are mended ([424](424-no-patience-for-a-restart.md), [479](479-a-dead-gateway-hides-a-refusal.md)) |
| L3 | A payout in flight at the upgrade from rules 2 can never be raised | Open ([440](440-what-outside-testers-left-open.md)). It has no anchor output, and P1 forbids a replacement. That later payouts wait was refuted in two runs |
| L5 | After a rotation in a fee spike, coins wait under the old key for a week | Fixed but for a hundredth of the vault ([448](448-the-vault-waits-for-cheap-fees.md)): `only_a_hundredth_of_the_vault_waits_for_cheap_fees`. Open for a thin reserve: `known_bug_448_a_thin_reserve_lets_only_a_hundredth_of_the_vault_wait` |
| L6 | Sponsors idle while the log stands still | Fixed ([492](492-sponsors-idled-in-an-outage.md)): `a_sponsor_raises_a_payout_while_the_log_stands_still` |
| L12 | Liars' junk fills every disk, and no alarm names them | Open |
| L13 † | A cut was never tried at size, nor a split through the commands | Open |
| L15 † | A healthy old key pays nothing while the new committee is down, and each payout of a dead one needs a vote | The second is fixed ([551](551-a-payout-took-a-vanished-committees-coins.md)): `one_vote_passes_all_waiting_payouts_of_a_committee_that_has_vanished`. The first is open |
| L17 | A sweep may starve again | Open: bug [35](35-starved-handover.md)'s case was not run again |
| L25 | The client cannot fetch descriptors beyond 800,000 addresses | Open |
| L28 | `cut new … *.replica` adds the operator's old card | Open. The runbook warns |
| L29 | A sponsor was never run through a change of rules | Open |

## Security

| Row | What | Outcome |
|---|---|---|
| 44 † | A signer's memory, restored twice, leaks its share | Open ([44](44-restored-memory.md)): `known_bug_44_copies_of_a_signer_reveal_nothing_on_a_link_that_outlives_the_restore` |
| 280, L30 | A password can be printed, and a well-known phrase passes as a passphrase | The first is fixed ([280](280-a-password-in-an-error.md)): `no_mistyped_url_shows_its_password_wherever_it_is_given`. L30 is open |
| K24 † | Secrets stay in AVX2's registers, on the stack and in swap | Open |
| K25 † | An encryption key opens every share ever dealt to it | Open |
| 21, 83b | A lying gateway lifts the signed fee bound to a hundredth of the amount | Open ([21](21-a-lying-quote-lifts-the-bound.md)) |
| 40 | A stranger cuts slow clients off, a false proof takes 400 MiB, and floods stop a gateway | Open ([40](40-what-a-stranger-can-make-a-node-hold.md)) |
| K26 | Members that dawdle, refuse a key's proof or post junk are never named | Open |
| K27 † | A custodian's device shows only a digest | Open |
| K28 † | A fault in the arithmetic that stays on the curve goes unnoticed | Open |
| K29 † | Nodes run whatever is called `custody-rules-N`, and some ports speak plain TCP | Open |

## Other promises that say more than holds

| Row | What | Outcome |
|---|---|---|
| K30 | The two minutes count only under five conditions | Open. Bug [30](30-large-withdrawals.md)'s case was not run again |
| 31 | Liars cost their timeouts again for each lot of payouts | Open ([31](31-poisoned-sessions.md)) |
| K31 | Accepted withdrawals wait while fees exceed `max_fee_rate`, or no sponsor is funded | Open. Sponsors give up less often ([490](490-a-lost-child-was-never-sent-again.md), [491](491-a-small-child-kept-the-sponsor-out.md), [493](493-a-stuck-sponsor-said-ready.md)) |
| K33 | Dust, coinbases and unclear memos are held, and not credited | Open, and left by design. To guess an owner is worse ([380](380-memos-in-another-order.md)) |
| K34 | An expiry's proof may take 90 s on an idle log | Open |
| K35 | An account can hold over a quarter of a gateway's places for 4.5 s | Open |
| K36, L23 | Open bugs lack a line in the README, or a test | The README now links every bug that has an expected failure. Many rows here still have no test |
| L22 | The README leaves out the joint bound on liars and lost disks | The README now names it. The bound is the same |
| K37 | Nothing has run on Bitcoin Core, systemd, a TPM or a hardware wallet | Open, but for unsynced writes (L24) |

## Fixes without a test that fails without them

| Row | What lacks one | Outcome |
|---|---|---|
| 5 | The sync of the archive before a prune | Open. `power.py` prunes under power cuts, but was not run with this sync left out |
| 154 | The lock that lasts until the engine's threads end | Open |
| 207 | The first fix | Open. The second has its test |
| 206, 231, 235 | Their tests were never run without the fixes | Open |
| 209, 211, 220, 221, 283 | The races are not staged in a lasting test | Open |
| 126 | The exception at a fork | Open |
| 128 | `/readyz` of a sponsor on a stalled node | Open |
| 145 | The kill itself | Open |
| 61, 63, 76 | Four cases of `motion check`, an upgrade, a signer's check and a typed passphrase | Open |
| 37, 4 | `pause` on a pruned log, and the remedy for a lost segment | The second now has `gateway/history.rs`. The first is open |
| 91, 56, 49, 103, 109 | A part of each case | Open |
| 28, 40, 50, 260 | Their tests were never run on the old code | Open |
| 120, 121, 171 | Any test in CI | Open |
| 94 | Two of its three ways out | Open |
| K38 | Rules 2's forsaken coins, and three hard cases of a cut | Open |
| K39 | A second reader for the fuzz target `snapshots`, and planted bugs in parts, `disburse` and the wait for cheap fees | Open |
| K40 | The outside check never plays `Forfeit`, low or rival cuts, and five smaller cases | Open |

## Failures that were not explained

| Row | What | Outcome |
|---|---|---|
| 49a | Three seeds with leavers left a transaction unsettled | Explained: their traces show bug [305](305-leavers-and-an-undone-move.md) |
| 49b | Audits failed with rot on all replicas | Very likely [536](536-rot-at-every-replica-stopped-readers.md), which is fixed |
| 49c, L4, L11 | Stalls, late payouts and failed chaos runs on saturated disks | The old logs are gone. Slow syncs gave the same symptoms, by two causes that are fixed ([430](430-a-slow-replica-keeps-a-backlog.md), [433](433-timeouts-go-by-counts.md)) |
| 49d | A ceremony did not end with only two old signers running | Refuted in four runs: it had aborted, and the gateway showed the last confirmed phase |
| 49e | One restart with 20 million addresses took 27 s | Open |
| 49f | Seeds on thin links fail by their short deadline | Open ([49](49-tests-that-fail-by-their-own-fault.md)) |
| 49g | One seed took 224 s to catch up | Open. It is probably [104](104-reports-kept-a-member-behind.md), which is fixed |
| 49h | A test of liars misses its deadline on a starved host | Open ([49](49-tests-that-fail-by-their-own-fault.md)) |
| 49i | Two races that nobody named | Open. Nothing is left to go on |
| 49j | Six failures whose output is lost | Open |
| 49k | Tests that read a gateway once, and `outside_calm`, which asserts speed | Open |
| 154, 209 | Two refusals by CI | Fixed before these lists ([154](154-a-stopped-replica-let-go-of-its-folder-early.md), [209](209-a-failed-call-kept-replicas-apart.md)). Their tests' gaps are above |

## Tests and checkers that had been eased

Does the promise itself allow each? Every "no" is open, unless it says otherwise.

| Row | The easing | Allowed? |
|---|---|---|
| L32 | A dead old committee is struck only after its relief | Yes: a dead committee is beyond the adversary. But K12 has no expected failure |
| L33 | Three lanes keep their files in memory | No: promise L5 holds on slow disks too. Partly made good by `power.py` and `the_log_goes_on_once_it_needs_a_replica_whose_disk_has_long_been_slow`. No chaos run has slow syncs. [The rounds](../114-rounds.md) do, but CI does not play them |
| L34 | Chaos `full` got twice the processors | Yes for the waits, since P4 asks for a free processor. No for the sweep: nothing shows that it ends once the load has |
| L35, 48e | The simulator's mempools expire after 30 blocks, and not 2,016 | No. It hides bug [94](94-spends-that-a-reorganisation-returns.md), which has its own expected failure. Partly undone: CI plays 500 classic seeds and 300 of `hostile-ledger` with `--real-expiry`, and they pass |
| L36 | A seed on thin links passes by luck | Yes: promise B13 lets a ceremony abort, and that deadline is shorter than founders give. But the test proves nothing |
| L37 | Two tests got a grace margin and seasoning | Yes: every network but regtest demands both. See L9 |
| L38 | Handovers get a top-up, and three tests got vaults that are not reshaped | No for the top-ups: promise B11 needs no operator ([10](10-rises-in-fees-overdraw-the-reserve.md), whose expected failure is the strict form). Yes for an owner who costs the reserve, and for the split: promise M12 only keeps the reserve above zero |
| L39 | A pinned payout may take `fee_patience_blocks` | Yes: that is promise M13 |
| L40 | A test ignores whether 27 withdrawals after a rotation are accepted | No, and undone: it allows only `coins_in_flight`, while the free coins are too few, and those withdrawals must be paid when asked for again |
| L41 | `bench vault` waits 1,500 blocks, funds its sponsor before a block, and has no grace margin | Yes: promise B11 allows 1,008 blocks of patience, and promise M13 assumes a funded sponsor |
| L42 | `bench growth` loads only after the dust, and the test of leavers has no load | No: promises hold under load, and the first change followed a wait that nobody explained |
| L43, 48h | A write-off is excused without a look at the patience or the reserve, and so is a late deposit with no move below two handovers' cost | No: both are wider than the rules' own conditions, and the first hides bug [390](390-a-written-off-coin-is-never-swept.md) |
| L44 | CI plays no storm but `calm` | No. Only the report of a skipped `calm` is mended |
| 48a | An amendment stops the log for 3.5 s, former replicas' keys, and a flood | Yes: the first and the last cost only time, and the second is beyond the adversary |
| 48b | Only storms judge whether a balance is stale | No, though CI's `calm` is one of them |
| 48c | A test allows a quote two minutes | Yes: no promise gives it a time |
| 48d | Leavers, real settings and real deadlines are off by default | Yes: CI plays each, and to leave before `may-leave` allows is outside the promises |
| 48f | With prices, chaos excuses three refusals | No: promises M4 and M5 allow them only after a rise, which `is_outpriced` does not ask for |
| 48g | A gateway's `history_after` is believed, and any end of a segment by size | No: a gateway that pruned too much would pass. The storm does bound the size |
| 48i | The range of rates only widens | No: promise M3 gives exact prices |
| 48j | Checks miss a gateway's own 503, proofs during a run, blocks with faults, and a vote in a cut's block | No: promises A16, A26, M13 and H1 make no such exceptions |
| 48k | A skipped `outside_calm` passes, and some of its falsifications find nothing to falsify | No. The first is mended. For the lanes in memory, see L33 |
| 48l | The upgrade's test uses no old client after the vote, and gives calls no deadline | No: programs that follow the released documents must keep working |
| 48m | Nine smaller easings | Yes for deposits that wait in a spike (promise F9), an owner of the whole vault, the giant deposit, an operator after a fork, and `assert_may_leave`. The demand for progress without seals is back, as a wait and a waiver. No for the archive's bytes that are not compared, for a wiped replica's second vote (promise U2), and for `lies_with_old_keys`, which is stricter now but still allows bug [26](26-old-keys-forge-proofs.md) |

The storm's check of promise A24 was wrong itself, and is fixed ([600](600-the-storm-rejected-a-rightful-refusal.md)).
Its check of promise C1 now covers every kind of read, with the falsifications `C1 books` and `C1 list`. The other checks of an outside tester's stricter judge are not in ours: the whole grace window, cursors and proofs during the faults, and no excuse for a missing move or missing signatures.

## Tests that changed with the later fixes

These were read against their earlier forms. No seed or time limit has changed, and no fault or load, unless the row says so.

| Bug | The change | As strict? |
|---|---|---|
| [330](330-a-cut-deleted-a-holders-blocks.md) | Two new tests | Nothing was eased. But the first compares the signer's records before it has seen the refusal, so a later deletion would pass |
| [391](391-a-renewal-drops-a-vote-to-pause.md) | An expected failure became a test, with the same body. Two checkers pass a vote on by name | Yes. They still work out the exact set of votes |
| [422](422-a-gateway-hid-a-halt.md) | `lies_with_old_keys` lies about the seasoning, and not the depth | Yes. A new test shows that a lie about the depth is ignored |
| [422](422-a-gateway-hid-a-halt.md) | `proofs.sheets` demands no key in a halt, and takes either answer between a resume and the next settled block | Stricter in a halt, and milder in that span. Promise A15 allows it, since a false key still fails |
| [423](423-a-stale-gateway-claimed-a-halt.md), [424](424-no-patience-for-a-restart.md), [436](436-the-archive-lacks-what-a-cut-holds.md), [449](449-a-raised-step-was-not-watched.md) | New tests. The history checker learns 449's rule | Yes |
| [438](438-a-late-deposit-fails-the-audit.md) | Two tests let a bequest fail before they demand a shortfall, and one demands none | **Milder about `shortfall`,** and as exact. Promise H15 allows it only because `frozen_held` is still asserted. A client that reads only `shortfall` now sees 0 for a while |
| [442](442-void-on-unconfirmed-blocks.md) | A new test | Nothing was eased. It was not run without the fix |
| [443](443-a-void-motion-outlives-the-upgrade.md) | A test that approvals outlive the upgrade now demands the opposite | Yes. It has the same stored state, and shows that new approvals count. The old demand was the bug |
| [445](445-two-fork-tests-failed-on-a-busy-host.md) | In `…_although_one_member_never_had_it`, the false branch outgrows the true one before the members return. In `replicas_that_have_forked_below_…` it gets a load | The second: yes, since the load only sets the stage. The first demands the same, but **no longer meets a false branch that is the shorter one.** Only reading says that its old form was wrong. It can still fail by bug [640](640-a-voter-without-the-certificate.md), as one run of 96 seems to have |
| [508](508-a-head-leaves-out-the-engines-blocks.md) | `…_if_the_members_come_from_images` kills the last replica once it has served the confirmed blocks, and no longer waits for its archive | Stricter than its last form. It does not meet [640](640-a-voter-without-the-certificate.md), as its first could, and that bug has its own expected failure. The demands are the same, and two new tests add harsher faults |
| [445](445-two-fork-tests-failed-on-a-busy-host.md) | The two tests `a_confirmed_entry_outlives_…` of the replicas' disks empty the engine of the replica that keeps its log | Their demands are the same. They no longer meet [640](640-a-voter-without-the-certificate.md) by chance. No second reader has checked them |
| [445](445-two-fork-tests-failed-on-a-busy-host.md) | The test of a gateway's clock waits until the other gateway shows the block | The old form asked for more than promise C1. But by then the tested gateway nearly always has the block too, so **the new one may miss a gateway that does not wait.** It should be seen to fail |
| [445](445-two-fork-tests-failed-on-a-busy-host.md) | `Devnet::cut` leaves out any signer whose stop is refused with a doubt | It was not, since a false refusal passed. Any refusal fails again, unless the caller has named that signer |
| [445](445-two-fork-tests-failed-on-a-busy-host.md) | `deposit_burst` pays about ten accounts, where it paid 10,000 | It was not. It pays 10,000 again, each in a transaction of its own, so the burst takes two blocks |
| [450](450-unsure-signers-stopped-the-log.md) | In `a_member_that_has_stopped_for_a_cut_denies_no_block_after_a_restart`, the other three signers are emptied, and no waiver is demanded | Its faults are harsher, and its demand is the promise. But the old form failed at once on a denial. **The new one may pass with bug [325](325-a-stopped-signer-denied-every-block.md) back,** if that signer's blocks reach the replicas before they vote. It should be seen to fail |
| [538](538-an-audit-of-a-dropped-branch.md) | Two tests in `gateway/reserves.rs` use `settle_truly`, so their members confirm the log | Yes. Every assertion is kept. The old form passed an audit with all signers dead, which now fails on purpose |
| [538](538-an-audit-of-a-dropped-branch.md) | `assert_is_found_out`, with its three tests, and `an_audit_counts_a_coin_once_…` are unchanged, and their signers stay dead | **No:** `ok` is now false whatever the lie. They still demand that the block or coin is listed, but no test shows that a misreported block fails an audit. They now also demand a `failure.reason` other than that silence |
| [538](538-an-audit-of-a-dropped-branch.md) | A live audit exits with 1 while too few members confirm its log | **It breaks a program that follows the last release's guide,** which said that no audit shows whether the members can sign. Such a program takes an outage for a failed audit. The changelog gives the step |
| [481](481-descriptors-miss-counted-dust.md) | The expected failure became a test that took a warning | It was milder. `a_restored_gateways_descriptors_cover_older_dust` demands the descriptor again |
| [671](671-a-position-went-back-after-a-start.md) | A gateway that is starting gives `position` 0, and gap G15 says so | Nothing was eased. The last release said that this position may go back, so no program that follows it breaks |
| [80](80-a-ledger-node-on-another-network.md) | `no_tip_is_taken_…` became `no_answer_is_taken_…` | Stricter, with four questions for one. It no longer compares the tip's height |
| [492](492-sponsors-idled-in-an-outage.md) | Both checks of the sponsor's cap excuse a lag only if it lasts a second, or the log stands still | Stricter. They excuse a part of what they did, and each has a new falsification |
| L40 | The 27 withdrawals may only be deferred for want of coins, and are paid later | Stricter, with the same faults and load |
| L35 | CI plays seeds 0 to 499, and 300 of `hostile-ledger`, with `--real-expiry` | Stricter about waits, with the same seeds and checks. **But it replaces their runs with an early expiry.** The other 1,500 seeds keep that, and 50 of `hostile-ledger` with leavers |
| [685](685-the-year-counted-evicted-deposits.md) | In `bench vault`, a payer whose deposit is evicted pays again | Yes. The check is unchanged. The old form demanded credit for payments that no block had |
| [280](280-a-password-in-an-error.md), [686](686-a-thread-was-taken-for-a-node.md) | The test of hidden logins moved to `service`. The harness takes no thread for a node | Yes. The test keeps its three cases, and has more |
| [720](720-the-checker-counted-small-coins-whole.md) | `transactions.batched` works out the gap by the protocol's rule | The old bound was wrong. The new one catches more late closes in the same record. No second reader has checked it |
| [480](480-released-dust-is-listed-twice.md) | The tester's script G3 takes `archived` for the old cursor, and walks anew | Fair: the last release documents that answer, each walk must meet the deposit once, and that release still fails. It shows no repeat, and not that the cursor goes on. Its control should not take `archived` |
| [523](523-commands-failed-after-a-renewal.md) | The tester's script O6 takes the guide's new last step, and has `keys new sponsor` for `init --sponsor`, and `--name` for `join` | Fair for the other four steps. **Milder for these two:** they follow the new guide, which avoids the old commands. `init` still insists on the first card. The copy was not run against the last release |
| [641](641-former-replicas-began-a-rival-log.md) | Both tests `a_confirmed_entry_outlives_…` empty replica 3's engine | Yes, in their demands. They no longer reach the form of bug 640 in which two branches become final |
| [671](671-a-position-went-back-after-a-start.md) | The test of an old backlog reads the replay's position from the overview | It was slightly milder, so it now also waits for `status` to fail, as the reader asked |

## Where the documents contradicted themselves, or promised less

A reader listed 20 contradictions (c), 18 conditions that the brief lacks (a), and 18 promises that had become weaker (b).

| Rows | What | Outcome |
|---|---|---|
| c1, c5, a1, a3, b1 | Old or empty disks lose blocks, against U2 and "costs only time" | Settled for the stronger promise by the fixes of [136](136-old-images-of-many-disks.md) and [288](288-emptied-replicas-found-a-rival-log.md) |
| c2, a4 | An old folder is tolerated, and yet unsafe | The runbook now says that such a node catches up, and that only a cut cannot recognise it |
| c3, b17 | The README's bounds and wording | It has the joint bound, "pause, restart" and "across all epochs" |
| c4, a5, b5 | The log needs only 2f + 1 replicas, and yet a start waits for all | The stronger promise is [impossible](../98-silence-is-no-answer.md) beside U3. The architecture now names the wait |
| c7, c8, c9, c12 to c17, c19, c20 | What `shortfall` defers, proofs in a handover, final facts, backups, unconfirmed views, `lost` and `missing`, unmovable deposits, what a resume can reach, the depth that halts, what `--interface` checks, and a wrong pointer | Each now says what the code does |
| c10, c18, b7 | Bugs 44, 46 and 47 were called limits | They are known issues again. SECURITY.md's "every weakness that we know of" is not restored |
| b8, b16 | "The stronger version is the promise", and five guarantees | That sentence is back, and the guarantee about a change of segment. The other four are not |
| c6 | No failure of another node ends a node, and yet a replica exits on a fork | Open. It takes more than f faulty replicas |
| c11, a8, a9, b4 | A handover pauses nothing, and yet needs t of both committees | Open: K12 and L15 |
| a2, a6, a10, b2 | Lost disks count as faults, and a split or a cut needs people | Narrower since [136](136-old-images-of-many-disks.md): disks alone lose nothing that one member or replica has kept. The conditions stay |
| a7, a11 to a18, b3, b6, b9 to b15, b18 | The two minutes, pruning, old views and proofs, secrets, clocks, data that can be recomputed, handovers, deposits, sponsors, parts and prices | They stay, since the code still needs them. The rows above say which are narrower |
