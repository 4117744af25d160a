# 200. An account that a bridge can trust

**Problem.** Tried as a bridge would use it, one hot key moved 1,813 BTC in one transfer, and nothing could freeze the rest. Paying an order once took six rules, and a wait of 4.2 hours after each restart. Nothing proved a credit.

**State: built, and not in the product.** It moves money and has had no second reader, so it is [a patch](200-accounts.patch). That has all three parts: policies with freezes and members' pauses of named accounts, order numbers with a price out of the amount, and proofs of credits. Each has its rules, API, commands, events, statement lines, audit, dashboard and documents. The patch also has the migration, a thief in the simulator, an outside judge, and the example bridge rewritten in 153 lines from 373. It adds about 1,570 lines of production code, and deletes next to none.

## One signed format

A request may have `terms`: an order number, whether the price is in the amount, its signers, whether it asks for the quorum, and a control. With terms it has the tag `v3` and entry kind 3. Without, every byte is as before: signed, logged, in JSON and in a gateway's index.

- **The signers are signed.** Else anyone could take a signature off a quorum's request, and have its id refused as `not_allowed`. An entry is then checked with no state, as all others are, and the state only asks whether those keys are the account's.
- **A control is a request.** So it has ids, expiry, resending, 409s and proofs with no new code.
- **Terms are nested in JSON, and not flattened,** since flattening buffers every request's body, plain ones too.

## Where the design on paper was wrong

| It said | What goes wrong | What was built |
|---|---|---|
| A payment is routine if it fits the limit, and otherwise needs a quorum | That depends on the price, which is unknown during a pause, and on the moment. A quorum's payment that fits today is not announced, and may not fit when its id is due. | The request says which way it wants: `approved`. |
| A low mark and a window of order numbers | One burn that cannot be paid holds the mark for good, so the spender must be able to close numbers, and a thief then closes all of them. | Runs of used numbers, at most 16,384. A gap costs one run and blocks nothing. Closing takes the quorum. |
| Cancel an announced payment | If that only removes it, anyone replays it from the log, and it is announced and charged again. | A cancellation refuses it. That is the only decision on a future id, and a gateway from a later snapshot says `archived` for it. |
| Refuse as `not_allowed` | A refusal is free and is kept until its id expires, which could now be 60 days ahead. | With a future id it is the deferral `unannounced`. |
| Give no place in a queue to keys that are not present | The thief's key is present. Its refusals would sink the account's rank, and its requests fill the account's places, ahead of the freeze. | Queues and ranks go by the first signer. |
| A closed number is never paid | A closing may cover numbers that were paid. A lying gateway would show it for one of those, and the bridge would give the burn back too. | A closing is refused if its first or last number is used, and proves only those two. |

A payment over the limit has its own refusal, `over_daily_limit`, since a bridge should try that again later.

## Credits

A credit is one more line among a page's decisions, with a mark of time 0. So no encoding changes, and a proof of a request reads as before. The gateway gives the credit's fields beside the proof, and the client hashes them. A list of its own on the page would have changed every page's hash under rules that promise not to.

The six new reasons do change what a page can hold. The released `custody account` fails on such a page, so the changelog tells users to replace it.

## A price out of the amount

The price depends on the coins, and those on what the price leaves. So the request is weighed again with the amount less the price, until the price does not rise. Keeping the coins that were found for the whole amount would have been shorter, but parts carry their own amounts.

## What it does not do

- With `delay_s = 0`, a thief that sees a change before it is ordered can use up its id. The same holds for a freeze or a cancellation under any delay. The owner signs another, and the thief is held to the limit meanwhile. With a delay, a change's id is in the future, and is safe.
- Whoever has the key of an account without a policy can give it one, even during a pause, and lock the owner out.
- A thief with a quorum can only be held off: each side cancels the other's change.
- Nobody can sign with a hardware wallet yet.
- P4's checker is unchanged, so it knows neither the fees of announcements and controls nor a price out of the amount. The tests keep guarded accounts out of its readings of balances, and judge those apart.

## What ran

Main moved meanwhile. All of it compiles on the main that it is made against. **Only the first row ran after the merge with the new admission,** which changed the patch's lines in `submit.rs`, `places.rs` and `withdrawals.rs`. All are debug builds on a crowded host.

| Check | Result |
|---|---|
| The state machine's tests of policies, credits, the brake, conversion, formats and shedding | 51 pass |
| All the state machine's tests; the unit tests of gateway, client, audit, operator, replica and follower; clippy | pass |
| `simulate --profile braked --thief` | 64 seeds pass |
| The `gateway` suite, with two new tests during a handover | 104 pass, once |
| The `operating` suite | 61 of 62 pass. The new test of the runbook passes 10 times of 10 |
| The upgrade from rules 4; `outside --interface`; the dashboard, the schema and its fuzzer | pass, once each |
| `outside --profile robbed --tamper`: kills and wipes during a handover | seeds 1 to 10 pass, and all ten falsified records are noticed |
| The new example bridge, with a lying gateway | 4 of 4, after its check had once left a passphrase file readable |

Failures that were seen:

- The state machine's own test of the reserve, and the harness's check of statements, did not know the fees of announcements and controls. Both now count them, and the second also demands a line for each. Someone else must find them as strict.
- `a_sponsor_from_the_guide_raises_a_payout_and_accounts_for_it_after_losing_its_disk` waited 180 s for an empty wallet. `sponsor drain` went on saying that 19,341,908 sat are spent by waiting transactions, for 600 blocks. The patch touches no sponsor. **It is not explained,** and was not run again. A guess is that one of the sponsor's own transactions, such as a split, pays less than the market that the test has raised.

## What is left

1. A second reader, of `terms.rs`, `policies.rs`, `orders.rs` and `pause.rs` above all, and of the two changed checks.
2. Every row above again, and all of CI. The two new tests of `gateway` need nine more runs, and the bridge six. The audit's new line of counts has never run.
3. Never run: the planted bugs, of which six are new and six have moved; the simulator's other profiles and `seeds`; `lab/fuzz`, which has not been compiled and has no seeds with terms; `deploy/check`; the upgrades from rules 2 and 3. No new test has been seen to fail without its rule.
4. A new recording of the rules. Credits change every history's receipt batches.
5. **Nothing about speed is measured.** An account without a policy has no state, and a plain request takes 8 more bytes and a few look-ups in empty maps. A credit takes two hashes and 57 bytes of a page. Measure the main job, `--deposit-burst`, `bench growth`, and one account's rate with a policy and order numbers.
6. No test shows that a freeze passes an overloaded gateway or a halt. A pause is tested.
7. `lab/outside/bulletin.py` reads neither entry kind 3 nor statement 13, so the profile `robbed` does not judge the exported log.
8. `account show`, `credit` and `order` are tested only on their good paths, and the first believes gateways that agree. Nothing proves a policy.
9. The manual has grown by about 2,100 words, with nothing cut.
