# 235. A pace for the gateways

**Problem.** In [the run](205-the-run-at-full-size.md), bots kept all turns full, and each honest request found 400 ms to a second of payouts before it. The row "storm" had never been measured. At `d479ecaa` it waited 3,471 ms on a host that lost a fifth of its time, and 2,039 ms with 200,000 coins on a quiet one. There a typical request spent 264 ms behind earlier payouts, against 30 without bots, and the slowest 1% were deferred by the log and sent again. Gateways counted [places](195-one-line-at-the-gateway.md) from a forecast that was a trip old.

## Where can the queue be judged?

We compared the options in [two models](235-models.patch) in virtual time, with five gateways, a trip of 400 ms and turns of 75 ms that vary by a third. The figures are means of three or six seeds. Without bots the p99 is 607 ms.

| 550 honest a second, and 5,000 from bots | Paid, % of the turns' | Deferred by the log | p99, ms: the first 5 s; later |
|---|---|---|---|
| Places, as before | 97 | 792 | 998; 1,020 |
| A pace, of which a gateway takes its part of the log | 94 | 2,891 | 900; 860 |
| The same, with light and busy accounts counted apart, and turns averaged | 92 | 708 | 934; 685 |
| The state lets busy accounts only fill the next batch, and gateways send a little too much | 89 | 16,400 | 835; 690 |
| **As built** | 92 | 193 | 837; 725 |

- **We expected the state to win,** since it knows what has been planned. But it too sees signatures 450 ms late, and its only answer is a deferral, which costs a request about a second. The benchmark's eight busy honest accounts, and any bridge, look like bots to it. With a bound of 40 ms, 4,000 honest a second waited 1,035 ms in place of 504.
- **The leader's pool** could hold a request without that cost. But voters demand what waits, so a pace there would weaken the guard against censors. It is not built.
- **One share for all requests swings.** Honest clients call every gateway. So whenever bots had paused, each gateway saw the whole log as its own, and all five took what was left.

## The rule

`State::pace` is seven eighths of what turns carry, and less while the signers have more work than usual. `gateway/src/pace.rs` spends it, and `line.rs` gives the order.

- **An account with nothing else on its way may borrow half a second of the pace.** One with n requests on their way gets a part in n + 1, and one with a backlog nothing. Credit comes only with blocks, so a stalled log stops the bots and nobody else.
- Debt raises the work that is wanted. So a crowd of light accounts gets all the turns, behind a queue of about 350 ms.
- **What cannot be served within 1.5 s is told so before its signature is checked,** and keeps a ticket. So does what is `overloaded`. A future id keeps none.
- Controls have a line of their own, so a freeze passes its own account's flood.
- A sound request needs one place, where an account with refusals needed two. Such accounts leave a quarter of the places, and have no priority. Beside a line for turns, doubtful requests get a sixteenth of the pace.

**The state bounds the queue by its time:** half a second for a busy account, and 2 s for the others, but five full payouts may always wait. A bound never holds for more than two turns after a payout, so a long queue shrinks while acceptance goes on. `max_backlog_ms` now counts from the last broadcast. Twelve payouts stay the most, so P4's worst case is the same.

| Who steers | Gets |
|---|---|
| A member that overstates turns | The pace still keeps four payouts unsigned, and the state allows five full ones |
| A member that understates them | The pace keeps at most ten, and the state twelve |
| A flood past the gateways | From busy accounts, half a second of queue or six payouts, and the last payout is kept for others. From a crowd that pays, twelve payouts as before |
| Forged requests | Tickets while a line is long, and with 262,144 of them the loss of those whose holders are away. No place, and no count against the account |
| Over a thousand accounts that pay | A line by age, which only [a priority fee](240-a-price-for-the-last-room.md) passes |

## What real processes found

**The first version collapsed for good when a provider was lost:** 7,605 ms on one host, and [18,428 ms](220-tables/first-pace.md) on real machines, after 618 to 844 before the loss. Each payout then takes up to 200 ms longer without any queue. The pace took that for a queue, and stayed at 2,200 a second where turns carried 3,200. Our model had no such delay. Now work that lasts is discounted, and debt raises the pace.

The model then showed two more faults. After a stall, the payouts' mean age held the pace down, so the ceiling goes by the oldest unsigned one. And gateways that no honest client calls gave bots the whole pace, so 5,090 a second went to the log for 3,000. They now pay for what the others pass on.

`overload.py` showed that a fixed head start of 32 requests made two gateways pass on 7% too much at 400 a second. A second of requests then stood at the replicas, where a priority fee does not help.

**The state's first bound deferred honest requests.** It counted payouts whatever their size, and three were enough while signing was slow. In one of three runs of the hard case on real machines, 380 requests of the burst were told `awaiting_signatures`, and the wait was 1,663 ms. The load's eight busy accounts send 30% of a burst. The bound now counts only full payouts' worth. By reading, a burst of 1,000 cannot meet it. We did not time that.

## Results

The row "storm", on one host of 32 cores, in turn with the commit before (`c630ff41`), without LTO. All runs were correct, and refused nothing.

| Three seeds | Before | With the pace | Target |
|---|---|---|---|
| The wait, ms | 1,557; 1,483; 1,778 | **1,124; 942; 846** | 900 |
| the worst p99 after the first 5 s | 1,535; 1,483; 1,340 | 629; 700; 567 | |
| the median | 752; 737; 654 | 503; 517; 449 | |
| `acceptance_gap_max_ms` | 224; 302; 268 | 76; 81; 72 | 1,000 |
| paid a second | 4,217; 4,407; 4,465 | **3,808; 3,452; 4,104** | 90% |
| bots' calls told `awaiting_signatures` | 14,341; 8,033; 2,884 | 629; 333; 0 | |
| a gateway's processors | 1.21; 1.09; 1.15 | 1.02; 1.01; 1.05 | |
| the host's time taken by others, vCPU-s | 18; 27; 3 | 48; 69; 6 | |

- **The median misses the target by 42 ms, and only in the storm's first seconds.** For one trip no gateway knows that the others have bots too, so all five pass on the whole pace, and the slowest 1% then spend 360 to 630 ms behind earlier payouts. Until then a storm looks like one bridge that calls all five. Only the leader's pool could tell them apart in time.
- **Beside bots, 90%, 78% and 92% of the old rate is paid.** That is the price of an empty queue. The run with 78% lost the most time to other tenants.
- A crowd at twice the capacity (`--steady 24 --surge 9000`) was accepted at 4,078 a second, 97% of its best 5 s, and waits were normal 0.98 s after its end. Ten times the turns' capacity was played only in a unit test, and ten times the log's by `overload.py`.
- With the first version, `--signers 25 --steady 15 --rate 4000` had a p99 of 626 ms in its first 5 s, and its slowest 1% spent 7 ms in a gateway, where 100 signers on real machines had shown 374. That is one run, with no control.
- **On real machines, the run with a million coins waited [1,973 ms](220-tables/middle.md),** in one window, and 784 to 1,425 in all others. The run before the pace had four million coins, and waited 3,361. After the loss the signers paid only about 2,400 a second, so honest requests alone filled 85% of the turns.
- The full run then waited 2,005 ms, and was over 1,380 only in the 10 s at the loss. So it still misses its target.
- **The row "rate" has become worse on real machines: a p99 of 1,396 and 2,013 ms, where it was 835.** All of it is in the first 5 to 8 s after the step from idle, in which 3,230 to 3,400 a second were paid, and the slowest 1% spent 1,750 ms in a gateway. Our run with 25 signers did not show it. By reading, turns are longer without a queue than in one, so the pace starts low. And the busy accounts, which send 30% of that load, cannot raise it, since only light ones' debt does. To let a busy backlog raise the wanted work should mend it, and would cost the storm some of its gain. That is not tried.

These scripts ran once each at `dfb3159b`, on four processors of a busy host.

| Script | Result |
|---|---|
| [`overload_2.py`](240-scripts.patch), ten times the log's capacity | 390 paid a second, 93% of the best, and 376 (90%) beside one account. Normal within 0.8 s of the end. With the quote's priority fee a newcomer waits 0.26 s, where it was 1.26 before the head start was mended. **Without one it waits 19.6 s,** so `overload.py` itself still fails |
| `held_dashboards.py` | a quote takes 23 ms, against 21 |
| `event_streams.py` | 5 ms against 4, and the streams follow all of the log |

| Tried on the model afterwards, and left out | Why |
|---|---|
| Debt that is kept as a time, so that a falling pace does not shrink the loan | A crowd gets 101% for 95%, but near capacity the p99 doubles, from 1,439 to 3,240 ms |
| A loan of a second | No shorter wait, and a crowd is paid 80%, since the state defers it |
| Four fifths of the turns in place of seven eighths | The storm's later p99 falls by 100 ms, but only 84% is paid, and 4,000 honest a second wait 1,326 ms. On real processes 85% of the first version's pace waited 620 ms for 984, in one run each |

## Withdrawals in parts

[The rest after parts](187-a-rest-after-parts.md) left them a third of the time, and those that waited drew lots with growing pauses. They now have half, wait in a line of their own by age, and go when the rest ends. In one run of `large_withdrawals.py`, the longest wait for acceptance was 5.4 s where it was 17.8, and the median 3.0 for 3.9. Small withdrawals still wait 103 ms, and their p99 is 736 for 676. With no rest at all the longest was 2.9 s.

## Tests

- With their rule taken out, these failed: the five new ones of `line.rs` and `pace.rs`, and six of the eight in `places.rs`. The other two, and the new ones in `shedding.rs`, were not tried so.
- `shedding.rs` has tests of the pace and of the bound in place of the three of `room`. A refused account's test no longer asks that it need two places. The rest after parts is half as long in `parts.rs` and in the outside clause.
- `providers.rs` times the same four turns, two payouts earlier, since one account now builds a shorter queue.
- The outside clause F13 allows a deferral at 11 payouts or beyond five full ones, where it needed 12. It does not ask whether the account is busy, or how long turns are.
- A second reader found that a doubtful request had a priority which it never pays. That is mended.

## A second reading of prices

This is of `ee4e7713`, `e173d377` and `3d447312`, by reading. **We found no loss, wrong answer or panic.**

| File | Verdict |
|---|---|
| `block_space.rs`, `prices.rs`, `params.rs`, `terms.rs`, `payout.rs`, `charges.rs` | Sound. A priority fee is inside `max_fee`, and bounded before it is added |
| `withdrawals.rs` | Sound. Above the maximum, a request that lacks a turn is not asked whether it pays enough, so it counts as sound for that moment |
| `depositor.rs`, `policies.rs`, `account.rs` | Sound. In its last 15 s a request has no priority in line, and is still charged for it |
| the sponsor's `bid.rs` | Sound, but its three blocks start again whenever a package's rate changes. So a stranger who keeps replacing its own child can put off the doubling, while the estimate is wrong |
| `scarcity.rs`, `proofs.rs`, `bookmark.rs`, `bumps.rs`, `town.rs`, the pinned bytes | New, or as strict |
| the harness's `check/prices.rs` | Wider only above the maximum, as the rule is |

## Left

- **Admission has grown again,** by about 140 lines. It reads one clock less. We found nothing that the pace makes needless but the forecast of places and the second line.
- Replicas and the state know no line, so a crowd that writes to the log directly still fills twelve payouts.
- A gateway's profile is flat, and we changed nothing in HTTP or the index.
- A crowd that pays no priority fee is still served by age, so a newcomer that pays none waits for all of it.
- The pace assumes 35 vB for a payment. Payouts with many inputs hold fewer, and then keep a queue of up to 350 ms.
