# The rules are pinned by every history that the tests play

## The problem

Every node must do exactly the same with a block, so a change of rules that nobody meant is a fork. [A recorded log](06-rules-and-attestations.md) was meant to catch that. It was one scripted history, to which
each new rule was supposed to add a line, and many did not. Of 25 changes that we planted, it missed 22: it passed with no merges, with no seasoning, and with an escrow that counted on its dealer's word.
It was also a binary file, so nobody could see what a new recording had changed.

## Options

| Option | Verdict |
|---|---|
| A longer script | Not built. It fails as the short one did, when someone forgets a line |
| Keep the entries of many histories, and replay them | Not built. No change to a test helper could touch it, which is why we first kept entries. But one short history took 87 kB, nearly all of it signatures, and there are hundreds |
| Digests of random histories alone | Not built apart. They are included below, but reach no rule that needs a rare case, such as a lost deposit or a bad escrow |
| Each test compares its own digest as it ends | Not built. It would save playing the tests twice, but one changed rule would fail them all, and hide the real failures |
| **Built** (`9aa5140`): one test plays all the others again, and compares a digest for each | See below |

## The choice

Whoever adds a rule adds a test for it, so the tests are the script that nobody forgets. Each `World` hashes every entry that it applies, every event, and the whole state: after each block, or more seldom
when the state is over 10 kB. The recording is a text file with a line for each test. A diff therefore names the histories that changed, and a conflict is mended by [one command](../CONTRIBUTING.md#changing-the-rules).
Playing the tests again takes about 57 s of processor time.

**What it costs.** A changed test changes its line just as a changed rule does, and only the author knows which it was. So tests are recorded anew in a commit that leaves the code alone. Tests must also be
deterministic: five drew a request's id from the operating system, which the first comparison showed.

## How we know

`lab/mutants/run` makes every small change that it can to `federation`. It moves a comparison's boundary, leaves out part of a condition, skips a statement, ignores a `min` or `max`, doubles a constant, or adds 1 to a number.
All these *mutants* are planted in one scratch copy, behind a switch, since a build for each would take hours. A mutant acts only inside `State::apply`, and is caught if any history differs or fails. A run takes about ten minutes on 12 cores.

| At | Mutants | Caught |
|---|---|---|
| `9aa5140`, with the tests as they were | 1,205 | 993 (82%) |
| `80139ea`, with tests of the fixed limits, and of ceremonies whose members speak at random | 1,199 | 1,068 (89%) |
| `6dc8cb0`, with five more | 1,209 | **1,082 (89%)** |

These include amendments, transfers, the outflow limit and the pause. The three changes named above, made together, now fail the test too.

We expected the survivors to be harmless, and many were not. No test of the state machine noticed if the median of the members' fee rates was taken without sorting them, or if a withdrawal to
P2SH was refused. So the mutants were worth more as a review of the tests than as a score.

## The survivors

We read each of the 127. The first two rows, 32 mutants, change no rule. The other 95 are changes of the rules that would go unnoticed here. The command prints each in full.

| Mutants | Why they survive | In |
|---|---|---|
| 16 | It skips a shortcut, or work whose result is the same | `await_sound_dealings`, `take_verdict` (2), `check_motion`, `plan_children`, `priority_of_child`, `float_count`, `output_count`, `affordable`, `missing`, `tally_stuck`, `awaits_an_orphan`, `cover` (2), `trace`, `is_held_up_by_a_rewind` |
| 16 | An earlier check has turned the case away: a statement's basis, a range of parameters, or the outflow limit | `has_forgotten` (2), `takes_dealing` (2), `is_stale_checkpoint`, `take_checkpoint` (2), `outflow_left`, `outflow_room`, `params::with`, `is_stale_pause_vote`, `dearest_input`, `is_small`, `is_stale_report`, `take_report` (2) |
| 32 | A comparison whose two sides are never exactly equal in a history: an amount to the satoshi, a size to the vbyte, or a time to the millisecond | `await_sound_dealings` (2), `is_in_window`, `expired_members`, `draft_child` (2), `fund_child` (2), `plan_children`, `draft_join` (2), `note_if_crumb`, `draft::launch`, `take_movable`, `find_funding` (2), `fund` (2), `is_prepaid`, `lacks_liquidity`, `space_payouts`, `sweep`, `coins_to_gather`, `draft_merge`, `draft_split` (2), `is_mergeable`, `surplus_coins`, `can_afford`, `take_sheet_name`, `cover`, `measure_backlog` |
| 14 | A limit that no history comes near, such as 500,000 unsettled withdrawals, 20 failed foundings or the largest child | `patience_ms`, `drain_window_ms` (2), `params::check`, `fund_child`, `max_inputs` (2), `lacks_liquidity` (2), `most_inputs_charged`, `take_sheet_name` (2), `measure_backlog` (2) |
| 4 | A number is changed so little that every history rounds it away | `plan_children`, `output_count`, `are_fees_low` (2) |
| 18 | **A gap:** no test has this case of a ceremony, such as a second false complaint, or an end at the very last cut-off | `covers_escrow`, `awaits` (2), `await_dealings` (2), `await_sound_dealings` (3), `hastened`, `open_proving` (2), `has_unchecked` (3), `judge`, `takes_escrow`, `would_judge` (2) |
| 17 | **A gap:** no test has this case after a rewind, or with a key that has retired or cannot sign | `has_coins_after_retiring` (2), `reason_to_hold`, `epochs::activate`, `is_due_a_child` (2), `draft::launch`, `liquidity`, `fund`, `priority_of_dust`, `unswept_small_coin_count`, `reorg::abandon`, `can_rewind_to`, `reorg::resume`, `is_lost`, `ancestors_of_payouts`, `lost_deposits` |
| 10 | **A gap:** no test of the state machine has this case of a child, a batch, a chunk, a pause or a transfer | `hand_over_pause`, `blocks_payouts`, `draft_child`, `pays_less_than`, `plan_children`, `find_funding`, `takes_signatures` (2), `wanted_chunks`, `examine_transfer` |

## Does it still stand?

Yes, with these limits.

- A rule that no test reaches is not pinned. The members' attestations catch such a change in a running federation, but only once the case occurs.
- The mutants leave out what runs outside `State::apply`: reading the genesis file, opening an entry, and restoring a snapshot. The digests cover the bytes of entries and snapshots, but we have not measured how well.
- They also never swap one operator, variable or order of statements for another.
