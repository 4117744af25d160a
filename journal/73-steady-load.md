# A steady load, and what gateways keep off the log

## The problem

The target is a p99 of 500 ms at 10,000 withdrawals a second, at 43-of-64 on one host. **We miss it: that rate waits 1.7 s, and 8,000 a second wait 0.4 s.**

Gateways also passed on requests that the state could only defer. Every node checks each of those, so an overload slowed the very signers that it waited for.
With four signers on four shared vCPUs, 3,000 a second already drew 1,233 answers of `awaiting_signatures`: a payout holds under 300 withdrawals, and only two could be unsigned. [Twelve may now queue](69-a-queue-of-full-batches.md), and all runs below have that.

Each figure is one run on 32 vCPUs of AMD EPYC without IFMA, and all were correct. A † marks a run from which the host's other tenants took over 7 s.
[73-steady-load.patch](73-steady-load.patch) has the scripts and switches. It needs the tracer of [entry 69](69-trials.patch).

## One rule

`State::would_only_defer` runs the checks of acceptance. A gateway answers 503 itself if they end in a deferral that changes nothing. Two deferrals do change something, and so still reach the log:
a lack of coins, about once a second, since merges and an alarm go by it; and an account's first at the outflow limit, which costs it its rank. Refusals are always the log's.

**A wrong guess.** We took the second that a deferred request loses for the client's pause, which is only 50 ms. Replicas take a repeated entry for a copy for 500 ms, and it then needs another trip. So the cure is to send nothing that will be deferred.

**A design that would starve.** We first held a request until a view showed room. But a view is the end of a block, and others can fill each turn in the block that frees it. So a request is held only until the next payout is signed.
No other deferral is held, since it can last minutes, and would take a slot of the client's window meanwhile.

## The window

Holding alone gained nothing, because all who wait go at once. So a gateway gives out only as many places as fit the payouts that may still be planned, and some *spare* ones. The queue for places was already fair among accounts.

These ran side by side†, on eight vCPUs each: `--signers 7 --network regions --steady 12 --rate 500 --surge 5000 --on-503 retry --gateway-choice in-turn`. The 30,000 requests need about 7.5 MB of log.

| Gateways | Log, MB | Accepted a second | p99 in the surge, s | Normal again after, s |
|---|---|---|---|---|
| pass all on | 13.6 | 1,618 | 16.0 | 2.6 |
| hold | 15.2 | 1,623 | 16.1 | 2.5 |
| hold, with 7 spare payouts | 11.6 | 1,737 | 14.8 | 2.9 |
| hold, with 1 | 7.8 | 1,739 | 19.0 | 1.3 |

With one spare, most 503s become `busy`, after which clients pause longer. These are of `--steady 10` with 64 signers:

| Rate | Spare payouts | Median, ms | p99, ms | Log, MB | `awaiting_signatures` |
|---|---|---|---|---|---|
| 8,000 | no window, none of this entry, an older ledger, and under `perf` | 281 | 468 | | 0 |
| 8,000 | **3** | 194 | **402** | 21.0 | 0 |
| 8,000 | 1† | 519 | 1,707 | 21.3 | 2,558 |
| 10,000 | no window, signatures checked singly† | 3,748 | 14,555 | 39.3 | 123,206 |
| 10,000 | 7, and followers at a lower priority | 1,294 | 5,831 | 31.3 | 52,955 |
| 10,000 | **3** | 667 | **1,739** | 25.9 | 4,522 |
| 10,000 | 1† | 1,603 | 3,235 | 25.7 | 2,226 |

We chose three: the open batch, and two turns that are signed while a request travels. Both runs with one were disturbed, so they do not prove it worse, but by arithmetic it caps the rate near 8,000. We did not run three across regions.

With two, `--steady 18 --rate 6000 --surge 24000` accepted 8,680 to 10,109 in each second of the surge, and waits were normal 0.8 s after it. With seven, `--rate 10000 --surge 40000` accepted 7,635 a second and never recovered, since its usual rate is already too much.

## Where the limit is

**It is the chain of turns.** 10,000 a second are 35 payouts, which are signed one after another, so each has 28 ms for a quorum's answers and for 43 members' calls to the ledger. Signing took 19 ms at the median, and 54 at the p90.
Only 23 of 32 cores were busy, but some 70 followers check each block at the same moment, and a turn that meets them waits. The host manages about 32 turns, or 9,300 withdrawals, a second. Across regions a turn takes 165 ms, so the limit there is 1,700.

By processor time alone, a request takes 2,850 µs: 26 at each signer, 88 at each replica, 218 at each gateway, 75 at the ledger and 339 in the generator. That is a roof of 11,200 a second. A third of a signer's part is the batch check's point additions.

| Change | Gain by itself |
|---|---|
| A crowded gateway gathers signatures for 5 ms, and checks them as followers do | 259 to 218 µs at 8,000 a second. The median rose from 182 to 194 ms, and the p99 went from 427 to 402 |
| A finer table of opening balances; a request's bytes joined in one step; no JSON for payments that the index drops | not measured. The first two had 1.2 µs of a signer's profile |

| Left out | Result |
|---|---|
| Four threads for a gateway's calls and four for the generator, which wakes once a millisecond | saved one core in 25, but floods need those threads. With no window, 10,000 a second had a p99 of 3,437 ms |
| That, with signers' followers at a lower priority | 3,957 ms |
| That, with crowded blocks every 50 ms and not 75 | 5,022 ms |
| Sorting the batch check's points by bucket; digits of nine bits | 3.98 and 3.72 µs a signature against 3.86, on another host |
| A plain table of addresses, to spare a square root for each foreign taproot output | not built. It would save 1.4 µs, only with few addresses, and be a second way to find deposits |

## Other calls

Seven signers had taken 200,000 withdrawals from a million depositors, at 8,000 a second, with an acknowledgement p99 of 177 ms. These are medians of three to five calls in a row, or single runs from `log find` on. With 200 withdrawals, single reads and proofs took as long.

| Call | ms |
|---|---|
| each read of the present: status, an account, pages of 1,000, a statement's page, searches, quotes | 21 to 29 |
| the proof of an old request | 2 |
| `custody status`, `search`, `account deposit` with a proof | 28, 55, 79 |
| `account transfer`, `account withdraw` | 56, 73 |
| `account statement`, of 7,500 lines | 247 |
| **`account transfer` with a proof** | **5,136** |
| `log find`, `audit` | 271, 1,559 |
| a gateway rebuilds its index | 2,963 |

A read waits for the next round of the members' poll, which comes every 25 ms. The worst gap is a new request's proof, which waits for its sheet to close: 5 s, or 80 for an expiry on an idle log. Each sheet costs every member a report, so we left both.
Requests that gateways shed no longer keep the log from going idle, so the proof of their expiry can now take those 80 s too. We did not touch the stall at the end of a volume.

## One account's share

A second reader found that an account kept a quarter of the widest window, and so could hold all of a narrow one. Each request now takes a part of its account's share that follows the window as it arrives. The runs above lack that.
