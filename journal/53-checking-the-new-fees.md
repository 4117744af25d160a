# Checking the new fees

## The problem

Rules 3 gave every transaction a hook, moved fee bumping to sponsors, and added parts and turns. Both checkers took any output that was
not ours for a payment, and any withdrawal for one output. A third of their price logic bounded an insurance that no longer exists.
The benchmarks and chaos ran with flat fees, which production forbids.

The checks were changed by someone who wrote none of the product's changes. Those in Python follow `docs/protocol.md`. For the Rust checker's
prices, the state machine's `prices.rs` was read before that page was written, so only the Python arithmetic is a test of the page.

## Choices

| Question | Chosen | Set aside, and why |
|---|---|---|
| What a hook is | The last output, if it is exactly 240 sat to `51024e73` | Any output to that script, which would hide a leak |
| What a transaction costs the reserve | Its inputs, less its payments and change | The plan's `fee` and 240 sat, which are claims |
| The order of parts | All parts of a withdrawal before any of the next, in any order among themselves | Their planned order. They share a turn, so the rules do not promise it |
| Refusals in chaos, now that prices are on | None is excused but in `priced`, as before. On the other hostile ledgers, clients sign for any price and keep enough for the highest | The old condition, that prices are on, would have excused three kinds of refusal in every run |
| Sponsors' faults | A kill and a wipe in each handover, from a generator of their own. A hostile ledger has a second sponsor, since inclusion assumes one | A new kind in the deck, which would change every seed's script |
| The new lie, `reordered_payouts` | Every liar in chaos tells it too | Drawing it, for the same reason |

## Checks that changed

| Old | New | Why |
|---|---|---|
| `check/cover.rs`, and prepaid prices in both checkers | Every price lies within the ordinary arithmetic, for no more inputs than its payouts have | Nothing is prepaid. This is stricter |
| The least price counted pieces | It does not | Withdrawals no longer pay for them |
| A payment equals its request | Its parts add up to it, and are as many as the log said | Parts |
| The reserve stays above zero on a hostile ledger | In every run, and only payouts use its floor | No rise can overdraw it now |
| A pin of a version 2 payout by a full cluster | None | No payout has version 2 |
| The pinning recipient signed for a quote | For any price | With prices on, two of its 497 requests were rightly refused, and an attack that is refused tests nothing |
| Outside, `form` and `ripe` knew children and backings, with seven false backings | Version 3, change, a hook and settled coins, with four new falsifications | Neither exists |
| Outside, `fee` let a child pay any rate, and allowed 100,000 vB | No exception, and 10,000 vB | Stricter |
| Outside, `batched` allowed a gap for a long queue, and an early close above 33,000 vB | It allows a late close while two turns are unsigned, and an early one for parts. `turns` checks the converse | The rule changed |
| Outside, `thrift`: no last child before the patience ends | No child above the bid before then, and `sponsors.cap` always | Sponsors bump |
| Outside, `resent`: at most 8 submissions of a payout | One by each member, and at most 7 more | **Eased.** Every member now submits every payout |
| Outside, `moved` allowed a move's child | It does not | Stricter |
| Outside, the default and `priced` profiles had 500 pieces | 2,000, with one more account, which holds 18% of the vault. The reserve falls from 20% to 2% | So that a withdrawal needs parts |

New are `form.rs` and `disbursements.rs`, nonces on the log in `secrets.rs`, the guarantee of sponsorship, and outside `sponsors` and `parts`. Each has falsifications but the nonces on the log, since a test cannot sign for a real committee.

## Promises

| Id | Was | Is |
|---|---|---|
| M1 | Only withdrawals and fees leave | Also a hook of 240 sat, and a withdrawal may come in parts |
| M3 | Unchecked for oversized payouts | Holds for all, with a bound of twice the block space |
| M4 | Not for over 170 coins, nor with a thin reserve | No such exception. "Straight after" is now the rule's 2 s |
| M13, B11 | Needed the vault's children | Need one funded sponsor. Small coins may wait for cheap fees |
| M14 | Any amount, within a payout of 100,000 vB | Within ten parts, which is 1,650 coins where that had about 1,700 |
| A10 | One output | Every part |
| X13 | An allowance for oversized payouts | Gone |

## Runs

All shared their host with compilers, at a load of 100 to 350 on 32 cores, so no time here is a measurement.

The run under strain was `bench handover --signers 7 --coins 500000 --reserve-percent 1 --fee-peak 900 --withdraw-percent 45`. It was correct, and 45% of all balances left.
The handover ended by itself after 124 s, in the third calm. The longest wait for an answer was 12 s, not counting time above `max_fee_rate`. Of 8,495 requests, 33 got
`insufficient_balance`: the load sets aside the price of a calm, and its poorest accounts cannot pay that of a peak.

The outside falsification of `blame` passed unnoticed in one run of `priced`. It names one more member of an aborted ceremony, and naming all passed too, so on that starved host each had really failed to act.

At a load of 1,100, with the disk saturated, chaos `hostile` 1 broke inclusion for four payouts, and `liars_that_leave_too_few_dealers_are_named…` failed, as [bug 49](bugs/49-tests-that-fail-by-their-own-fault.md) says it can.
That chaos run took 147 s where it takes 40. Its logs were not studied. With its files in memory, and a load of about 600, the same binary and seed passed.
