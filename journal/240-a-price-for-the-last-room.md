# 240. A price for the last of the room

**Problem.** [Shares](196-half-of-the-blocks.md) stop one account, but a crowd of cheap accounts looks like the public. It could keep Bitcoin's backlog full at the usual price, and make a newcomer wait 20 s at a gateway. [Entry 198](198-prices-and-deadlines.md) had designs, and none was built. [Entry 241](241-the-maximum-deadlines-and-sponsors.md) has the rest of that work.

## Options

| Option | Verdict |
|---|---|
| A factor that rises with each full block, as EIP-1559's does | Not built. It must aim below capacity, and the state cannot see the lines for turns and the log's bytes. Clients that all sign one bound would switch it on and off |
| Order by `max_fee` | Not built. An offer that is never charged is free |
| Shares alone, as before | Measured below |
| A posted price alone, charged within `max_fee` | Built, and [kept as a patch](240-three-rules.patch). One busy account sets everyone's price |
| **Shares, and a signed `priority_fee` that is charged in full** | Chosen. One fee serves all that is scarce, and whoever signs none pays what they did |

1,000 sat buy priority 1, and each doubling one more, up to 12. Gateways serve the higher priority first. The state sells the last sixteenth of block space in twelve steps, and the sixteenth before it to busy accounts. That replaces two flags by one number. The price goes by the backlog itself, so it starts only when blocks are full anyway, and leaves none empty.

## Block space

The patch has the model: the real state machine in virtual time, blocks of 1,000,000 vB each ten minutes, and the recommended parameters. Figures are for the hour after eight blocks of the same load. The public asks twice a second, each time from another account, and **does not ask again.** Clients pay what ours would unasked: a bound of 200,000 sat, or a priority fee of 20,000. Each row is one run, and exact.

| Load | | Shares | Posted price | Both |
|---|---|---|---|---|
| 2,000 accounts keep out whoever would pay 20,000 sat more | they pay, BTC an hour | 2.15 | 4.42 | **4.77** |
| | the public gets, at sat | 2% at 1,126 | 100% at 38,489 | 2% at 2,751 |
| the same, 200,000 sat more | they pay | 2.15 | 23.5 | **23.5** |
| | the public | 2% at 1,126 | 2% at 7,917 | 2% at 2,935 |
| one account asks for 100 a second | it pays, sat each | 1,128 | 11,604 | **1,128** |
| | the public | 100% at 1,145 | 52% at 11,601 | **100% at 1,145** |
| 2,000 honest accounts do | the public | 51% at 1,126 | 52% at 11,601 | 51% at 2,336 |

Every run accepted 183,000 to 191,000 in the hour. The posted price looks worse partly because a bound is ten times what our client pays unasked. But it cannot tell the two apart, since a bound is all that it has.

**What the choice costs.** In an honest rush the mean price doubles, and no more are served. An attack on the default client is only 2.2 times as dear as before, and on one that pays 200,000 sat 11 times. Each block frees an eighth of the room, so the price starts again from nothing. In a handover the room is half a block, and by arithmetic the attacker's extra is a sixteenth of these.

## The log's bytes

`overload.py` cannot hold under any rule that keeps order, since its probes and its flood sign the same things. It still shows 19.9 s. [`overload_2.py`](240-scripts.patch) adds probes that sign the priority fee of a quote. The log carries 400 a second, and ten times as many come. One run each, on three processors of a busy host.

| Flood | Paid a second | Median wait with the quote's fee | Without | The flood pays, BTC an hour† |
|---|---|---|---|---|
| one account | 401 | 0.14 s, and the fee is 0 | 0.12 s | 16 |
| 20,000 accounts | 407 | **1.16 s** for 1,000 sat | 19.3 s | 16 |
| the same, with 4,000 sat each | 411 | **1.24 s** for 8,000 sat | 20.6 s | 74 |

† By arithmetic. To keep out a client that pays 16,000 sat takes 250 BTC an hour, where it took 16.

The second that is left is the queue of a full log. One quote in 150 came while a line was short, named no fee, and that request waited 27 s. At `270efe6d` the medians were 1.26 and 1.23 s, and the longest wait with a fee 1.39 s.

`full_backlog.py` waits for a quote to say `overloaded`, which one account can no longer cause, so it never ends. `full_backlog_2.py` waits until that account itself is stopped, probes while it still sends, and judges all three kinds. It holds, before this change and after: the account was stopped at 220,862 withdrawals, and others were then acknowledged within 55 ms.
`starved_sweep.py` retires the key after 31 blocks against 17. It was 28 before, and its one account has the same limit as then. Each is one run.

## Who can steer it

- One account cannot take the backlog into the sixteenth that others pay for, but for its last payout. In line it steps back as before.
- A crowd raises the price only by paying it. An account with refusals gets no priority in line, since it could spoil its own requests.
- A lying gateway can name any fee. So our client signs the lowest, only if all have answered, and up to a tenth of its ceiling.
- A stolen spender can burn its daily limit as priority fees, and no more, since they count toward it.

## Left

- **Replicas know no priority,** so a crowd that writes to them directly still makes requests draw lots ([bug 46](bugs/46-filling-the-log.md)).
- **The outflow limit has no price** ([bug 45](bugs/45-many-accounts-shut-out-a-larger-withdrawal.md)).
- A crowd that keeps the backlog at fifteen sixteenths pays nothing extra, and holds busy accounts to the moments after each block.
- A quote does not know who asks, so it names no fee for a busy account. It names none for a line of transfers.
- The outside checker knows neither priority fees nor payouts above the maximum, and none of its profiles has them. The harness and the audit know both.

## A second reading of the gateways' pace

This is of `270efe6d`, by reading and by the scripts above. **We found no loss, wrong answer or panic.** P4's worst case is still twelve turns and a batch.

| File | Verdict |
|---|---|
| `room.rs`, `turns.rs`, `payout.rs`, `withdrawals.rs` | Sound, and as the protocol says. A member that understates turns switches the bound by time off, and leaves the one by count |
| `pace.rs`, `line.rs` | Sound. We did not judge their constants |
| `places.rs` | A doubtful request had its priority too, which it never pays. So each account could head that line once for nothing |
| `submit.rs` | A request that is turned away unchecked gets a ticket. So while a line is full, 262,144 forgeries make everyone lose their place |
| `providers.rs`, `parts.rs` | As strict. The first has the same length and limit, sooner after the loss |
| `shedding.rs` | As strict, but the test that guarded `chaos full` with seed 42 is gone, and its heir checks only the pace |
| `conformance/deferrals.py` | Stricter for `overloaded` and for rests. **Milder than the rule** for `awaiting_signatures`: it excuses any account at six payouts, and at three once any payout has taken a second |

Its author has since mended the first and the last of these, listed the tickets in SECURITY.md, and says that CI plays seed 42.
