# 241. Above the maximum, deadlines, and what blocks pass over

## Above `max_fee_rate`

**Problem.** While the estimate was above it, every request was deferred, transfers too. The maximum guards the reserve and the sponsors, and a user is guarded by its own `max_fee`.

| Option | Verdict |
|---|---|
| Raise the maximum | That triples `min_deposit`, and the sponsors' risk |
| Pay the maximum, and leave the rest to sponsors | It is their money that the maximum guards |
| A second kind of batch | Not needed. A batch already carries what its requests have paid for |
| **Price withdrawals at the market, and let their payout spend that** | Chosen |

A withdrawal that would be refused, or cost more than its price, is deferred as before. Nothing is accepted behind a cheaper payout that is not yet out, or into a cheaper batch, since it could not pass those. So an accepted withdrawal runs only the old risk, that the market leaps before its payout is sent. No sponsor helps it then.

| | Before | After |
|---|---|---|
| `bench handover --signers 4 --steady 64 --rate 30 --seed 75 --fee-peak 1200 --coins 3000 --depositors 5000 --addresses 0 --on-503 insist`, p99 | 21.2 s | **1.6 s** |
| [`dear_market.py`](240-scripts.patch): 1,200 to 1,400 sat/vB at 200 a second, with a signer killed and a gateway wiped | | a p99 of 111 ms; all 6,300 paid; the reserve rose; the audit passed |
| `bench vault --scenario year --reserve-btc 20 --seed 101 --seeds 1 --set max_fee_rate=150`, whose market reaches 480 | | none of 1.6 million refused or late; the longest wait 148 s; the reserve never below its start, and 76.7 BTC at the end |

Each is one run on a busy host. In the first, a few requests were refused in both, five of them afterwards as `insufficient_balance`.

**The modelled year** with the usual maximum: on seeds 101 to 103, the reserve was never below 19.92 BTC, and ended with 104.0 at the least. None of 4.7 million requests was refused or late, the mean price is unchanged at 9,378 sat, and the sponsor paid 11.3 BTC at most. These years were played with the sponsor's first rule below, which raises more.

## Deadlines

| Option | Verdict |
|---|---|
| A signed deadline, and a refusal after it | The refusal needs room on the log, which is what an overload lacks |
| The same, proven by absence | The proof needs every receipt batch up to the deadline. And the judges allow `expired` only after the id's lifetime |
| **Date the id back** | Chosen. No format changes, and the proof of an expiry is there already |

Two things were in the way. A request was doubtful in its last 60 s, and now is in its last 15. By Little's law, requests that expire in a replica's queue of 2 s can so take 13% of it for nothing, where it was 3%. And a gateway whose history began within a lifetime said `archived`. It now gives the proof of an expiry that it has seen, though its answer to the request stays `archived`.

[`deadlines.py`](240-scripts.patch) sends deadlines of 5 and 20 s into ten times the log's capacity, and kills a signer. Of 150, 136 were paid and 14 expired, and the ledger agreed on each. The last answer came 4.0 s after its deadline, and the last proof 6.4 s.

**We expected most to expire.** In the first run none did: doubtful requests have a sixteenth of the log, so a short deadline passed the crowd. That lasts only until a crowd does the same, as it does in the script now.

## What blocks pass over

A sweep was raised once, and a payout never, while the estimate called their fee enough. A sponsor now doubles the rate of an overdue one each three blocks, up to the maximum. With the market at 60 sat/vB and the estimate at 2, a payout is mined after 22 blocks, where it never was.

**Our first rule was wrong,** and five tests of the signers' outages caught it. It counted empty blocks, and those from before the payout reached the mempool. It now counts only blocks that the sponsor has seen go by while half a block waited. Miners who censor us, or a node that relays nothing, can so take a sponsor to the maximum, as a spike could.

**Left,** from a second reading: the three blocks start again whenever the rate changes. So while the estimate is wrong, a stranger that replaces its own child every other block keeps a payout from being doubled. Starting again only after a rise of an eighth should mend that.

`bench vault --scenario outbid` gives the same figures as before. The script of a sponsor's own child (`p1`) holds: its payout is mined 3 blocks after the last rise.

## Tests

Each test in `scarcity.rs`, and the new ones of the sponsor and the drain, failed with its rule taken out. The test of the command and the new lines in `bookmark.rs` were not tried so. 364 seeds of the simulator passed, with the sponsor's first rule.

`nothing_is_pruned_before_it_is_archived…` failed in CI, since it demanded `archived` for the proof of an expiry that the gateway can now give. That one answer may now also be a proof that verifies. Two second readers found that as strict, one of them only if a 404 fails at once, as it then was made to.

Two more tests changed. The pinned bytes of terms have one more. And the sponsors' `Town` lets one new test name a higher bid for its check of the cap.
