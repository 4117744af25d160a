# What is missing after a deep reorganisation

[An earlier round](mending-what-was-left-open.md) left it that the books still count a lost deposit. They balance, and the reserve
is what it was, so the dashboard said "Covered in full" of a federation that was not. Only the alarm `coins_orphaned` told, with no amount.

## What was reported

The runbook pointed to `orphaned` in `/v1/reserves`. That is right only in the first of these cases.

| The lost deposit | Was counted as | `orphaned` |
|---|---|---|
| is unspent | `orphaned` | right |
| is held | `held` | leaves it out |
| is in the open batch | `reserved` | leaves it out |
| was spent by a transaction in flight | `arriving` and `paying` | leaves it out, and the good coins spent with it |
| was spent by a payout that had settled | its change as `orphaned`; its withdrawals as paid, and no longer owed | leaves out those withdrawals |
| is not known yet, as the federation is halted | `free`, or any of the above | is 0 |

It also counts too much: the change of a lost payout that only needs to be sent again. `abandon` changed none of this.

## Options

| Option | |
|---|---|
| *Weighed:* take it off the reserve | Acceptance reads the reserve, so every rewind would refuse withdrawals, for good, until its deposits had settled again |
| *Weighed:* take it off `assets` in the report | Clients check that assets = liabilities + reserve, and a payout that had settled is no asset |
| *Weighed:* count it only once it is abandoned | An unspent deposit needs no such vote, and the report would be wrong until t cold keys had signed |
| **Built:** report `missing` and `shortfall` beside the books | One function, `State::missing`, reads them off the orphans and flights. No state is added, and no decision reads them |

`shortfall` is null while halted, since only the vote to resume says where the fork is. `status`, the audit and the dashboard all
say whether the federation is covered. The audit still passes if it is not: its verdict is on the log's rules.

The tests in `federation/tests/federation/missing.rs` hold reserve − missing to a sum taken from the ledger's blocks. Once, by hand,
we did the same at the end of the state machine's random histories, with the lost deposits kept away: 3,000 seeds, 2,049 of them
with something missing, and all right to the satoshi.

## The runbook, by hand

Real processes, five withdrawals a second throughout, and every vote as [operating.md](../docs/operating.md#voting) has it.

    custody devnet up net --signers 4 --coins 400 --balances-file bal.csv --set confirmation_depth=3 --set grace_blocks=4

An account deposited 1,000 BTC and withdrew 300, which settled. `invalidateblock` then took away the deposit's block, ten settled
blocks in all, and `generateblock` mined another spend of its input. The reserve was 460 BTC.

| Step | Seen |
|---|---|
| `kill -9` s4; `custody status` | tip 44, settled 48, no alarm, and `Covered yes`. Some seconds later `halted`, and `Covered UNKNOWN` |
| `custody motion new resume --ledger "$LEDGER"`; vote; start s4 | the right block and hash. Then `Covered NO, short by 54,001,823,037 sat; 100,001,792,996 sat missing`, where `orphaned` had 622.5 BTC. `payouts_behind` was raised too |
| that alarm's entry: `custody motion new pass "$TXID"`; vote | the check said `ok`, the vote was carried, and nothing changed |
| `custody motion new abandon`; vote | "strands 63 of our transactions", with 64 withdrawals. Some 500 requests were accepted in the next ten seconds |
| `custody motion new rotate`; vote; `kill -9` s2, and start it; `custody watch --epoch 1` | epoch 0 retired, and `missing` did not move |
| `custody account deposit --reserve`; pay `shortfall` | `Covered yes`, with the same sum missing |

Afterwards a script read the ledger's blocks and submissions, and the clients' own record. It found the federation 516,600 sat ahead,
exactly reserve − missing, and no coin in two transactions.

*A wrong guess:* that one payout would be stranded. There were 63, all spending what came of the deposit, and 62 of them held only other
people's small withdrawals, accepted up to the moment of the halt.

| Wrong | Now |
|---|---|
| It said that a stranded transaction shows as `planned`. The oldest twelve showed as `broadcast`, so `$TXID` was not even the one in the way | they show as `stranded`, and the entry for `payouts_behind` sends you to `abandon` |
| `custody account follow` said `settled` of the 300 BTC, which were on no chain | a withdrawal has `orphaned`, and `follow` says so and waits. `status` still never goes back |
| It said to pay in "that much more", and nothing gave the amount | `shortfall` or `missing`; and that stranded withdrawals cannot be paid from the reserve |
| It did not say how to find the lost block, or to see that an input is spent | it does |

For `pass`, a second devnet with `--spares 2` rotated to s3-s6, and s1 and s2 were killed at activation. The runbook spoke of one
payout. There were 15 under the old key (27 in an earlier try), and passing the first changed nothing; after 15 votes requests were
accepted again. With s1 back, all 407 withdrawals settled and the epoch retired. In the earlier try, where our script voted with the
wrong custodians and s1 came back instead, 198 requests were refused as `insufficient_liquidity`.

## Two tests that were owed

[Two fixes](unreliable-tests.md) had none. Neither test waits for a race. Each fails with its fix undone, and passed 30 runs of 30.

- `536d923`: `signer::run` is made to stop on a port that is taken, and the folder must still be locked once it has returned.
- `d810e38`: every reserved port's lock must be a bound UDP port. That pins the mechanism: a second process, with another `TMPDIR`,
  would have to draw the same ports by chance.

## Left open

- Withdrawals go on while the federation is short, also from the account whose deposit was lost. To stop them is a policy, and needs a vote.
- Between a reorganisation and the halt the report says "covered", and requests are accepted that will be stranded.
- Stranded withdrawals are never paid, and one that had not settled still reads `accepted` or `broadcast`. Its payout is `stranded`.
- `pass` takes a vote for each payout.
- `stranded`, `orphaned` and the wording of `status`, the audit and the dashboard were checked by hand only.

Since then, [seasoning](10-seasoning.md) keeps a rewind from stranding anything, and one decision does read `missing`: new requests are
deferred while the federation is short.
