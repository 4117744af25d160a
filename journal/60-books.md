# 60. Statements, search, and addresses in the client

**The problem.** A bridge could learn an account's history only by joining three lists, which lacked disbursements, and nothing led from a customer's txid or address to a request.
The index is also written by the release of rules 2, which alone can replay its blocks, and knows nothing of any new table.

## Statements

| Option | Writes for a withdrawal | A page from a date | |
|---|---|---|---|
| Merge the three lists by account when asked | 0 | sums all of the account's later history | A bridge's own account has millions of lines |
| The same, with the balance in the cursor | 0 | the same, for the first page | A cursor could then make a wrong sum |
| Store each line, forwards from the upgrade | 1 | one seek | Nothing from before the upgrade |
| **Store the balance before each line, backwards** | 1 | one seek | Chosen |

The state has only the balances after a block, so a block's lines are worked out from its last event to its first. The same function then goes on backwards through the events that the old release stored, 500 at a time, from each account's oldest line or else from the state.
That needs no opening balances, so it works after a bookmark too, and a restart goes on where it was. Rules 2 changed a balance in four ways, and each has an event with its amount and fee.

A line's `balance` is the one stored with the *next* line, or the state's for the last. So a page that adds up has checked two things that were written apart, and a lost line or a kind of change that the gateway does not know gives 503 `unbalanced`, and not a wrong sum.
Dates need no table: a binary search over the events finds the block. `to` includes its whole day, as a bookkeeper expects. Digits count as a time only if there are 13, since `20270131` and Unix seconds would otherwise be read as 1970.

## What it costs

Search adds two more keys to a withdrawal, for its id and its script, so it has seven where it had four. We indexed 500,000 withdrawals in blocks of 200, from a million accounts of which a few are very busy, each to a new address.
These are processor times of a development build, on a host with a load of 60 to 240, in turns. [The patch](60-books.patch) has the measurement.

| For each withdrawal | Without | With |
|---|---|---|
| the indexer's thread (µs) | 11.9, 10.6, 7.0 | 20.3, 25.4, 23.5 |
| with compaction (µs) | 17.7, 16.1, 11.6 | 33.4, 40.0, 37.9 |
| on disk, without sheets and payouts (bytes) | 160 | 246 |

We had guessed 75% more, from the count of keys, and it is over twice. At 10,000 requests a second the indexer then takes a quarter of a core. No payout waits for it. An old event takes 19 to 24 µs to file, and with the pauses about 16,000 are filed a second.

## Addresses

An opening has a transfer's body, so a saved request does not say which it is. The client takes an amount of 0 to an account for an opening, and a gateway goes by the path, so that a transfer of 0 still gets its 422.

The proof of a number's owner is that of its opening, which only a gateway with that past has.

| For years later | |
|---|---|
| A tree of all owners, with its root on each sheet | Any gateway could prove any number. But a sheet's encoding is fixed, and each gateway would keep a tree of 20 million leaves |
| **Gateways never prune openings, and the client remembers what it has proven** | Chosen. A new client that finds only gateways from later bookmarks refuses, and can open another number |

The client ignores the `address` in a gateway's answer. `custody list addresses` leaves it out, so that nobody pays an unproven one.

## Descriptors and CSV

Descriptors come in one answer, since pages of a set that changes would cover no one position. That is 83 bytes for each numbered address with a coin, so a gateway makes one such answer at a time. The client's limit of 64 MiB allows 800,000.
`miniscript` cannot parse `rawtr`, so the test has it derive the `tr` scripts, and the outside client derives both kinds by itself.

CSV's columns are the API's fields. Numbers stay numbers, and text gets an apostrophe wherever a spreadsheet could start a formula.

## Fault tests that changed

| Test | Was | Is | Why |
|---|---|---|---|
| `lab/outside`: `faults`, `priced`, `amended` | no numbered addresses | also opens one every 0.7 s and pays it, from a random stream of its own, and has seven more clauses | The new promises |
| its `transactions.form` and `turns` | all inputs have one script, and verify under its key | all are of one epoch, each verifies under its own key, and no output pays a numbered address | A key now has many scripts |
| the example bridge's check | ended with a change of key | goes on to open addresses under three kills. Pages of statements kill the bridge too | The example uses them |
| every recorded run, chaos included | read balances | also reads statements, which must be the log's and agree | The new promise |
| `gateway/bookmark.rs` | | also asks for statements, CSV and a search | The same |
| `lab/outside`'s `withdrawals.fitting` | an overdraft of 10¹⁵ sat must get `insufficient_balance` | under an outflow limit it must get `over_limit` | See below |
| its `reads.shape` | no read may get 400 | a quote may, only as `over_limit`, and only for more than a quarter of the limit at its position | See below |
| its `fairness.blame` | a member without a verdict could always be blamed | only if verdicts had opened | `priced`, seed 1, aborts before them, and the clause missed its falsification. It is stricter |

The first run of `amended`, seed 1, **failed** those two clauses. Both still had the answers of rules 2, where protocol.md and api.md have had the new ones since [quotes began to refuse](51-wrong-answers.md). CI does not run that profile.
It and `priced` also failed `reads.leave`, because we had given a checker that knows bequests a binary from before them.
