# 117. Thin margins and overload

*Measured from outside, at `3cf1f59e`, by testers who wrote none of the code. This is their report. Its tracer, scripts and raw results are not in this repository.*

Traced at `3cf1f59e` on 12 slow vCPUs of a busy host, so trust the mechanisms and not the last digit. **Each figure is one run** unless it says otherwise. "The wait" is the p99 in the worst 5 s.

| | Limit | With a machine for each node? |
|---|---|---|
| 1 | One payout for each turn: 750 to 1,700 withdrawals a second across regions | **Yes.** Distance sets it |
| 2 | An overload gets no final answer, so it outlasts its cause, and ordinary requests wait in it | **Yes** |
| 3 | A queue of payouts calls up every stand-by | It happens, but costs only where processors are short |
| 4 | A full queue of slow turns stops all acceptance for over 10 s | Only if a turn takes 0.8 s |
| 5 | A large committee at one site pays few withdrawals | No. That is the shared host |
| 6 | Nothing is accepted while fees are above `max_fee_rate` | **Yes,** by design |

**A thin margin was not the cause of any collapse.** It only makes the farthest members needed, which lengthens the turn.

The patch has a tracer and two trials, and is not for merging. Run with `HOPS=/an/empty/folder`, and then `python3 hops.py /that/folder/*.log`. `TRY=no_turns` and `TRY=credit` turn the trials on.
The runs at five providers, and the sweep over three regions, used a rig of ours that delays real packets. Every command below is `custody bench handover --coins 6000 --depositors 20000 --addresses 0 --on-503 insist`, with the options shown.

## 1. One payout for each turn

A payout has at most 10,000 vB: 229 payments to taproot addresses, or 281 of the benchmark's mix. A member signs the next only when its own node has this one (`Relayer::is_turn_of`).
So **the most that is paid is one payout in a round trip to the quorum, and another from there to the ledger.** Nothing that the log, the gateways or more processors do can raise it.

| `--signers 13 --network regions --steady 12 --rate 2500 --seed 71` | Turn, ms | Paid a second | Wait, ms | Order |
|---|---|---|---|---|
| As it is | 164 | 1,650 | 11,648 | kept |
| `TRY=no_turns`, which signs all queued payouts at once | | 2,500 | 669 | **broken,** even with honest members |

At five providers with one shared ledger node, round trips of up to 260 ms and the far members needed, a turn took 305 ms. That is **750 a second.**
17-of-25 then had three members cut off, three that withhold their partial signatures, and one killed in mid-sweep, which left one to spare. Under 500 to 760 requests a second it waited 3.2 s, over half of it in the queue of payouts. The three liars and the thin margin added no stall that we could see.

At a low rate a request still waits for about two turns. In a sweep over three regions, with 9-of-13, the median was 575 ms, and 368 with `TRY=no_turns`.

Near the ceiling, anything that slows a turn tips the federation over, and 2 to 4 then make it worse. The ways out, of which none is built:

- Let a turn hold several payouts, as the parts of one withdrawal do. That gives up the order within a turn, so it changes P4.
- Let a payout be larger than version 3 allows, which gives up its protection against pins.
- Shorten the turn, for which each member needs a ledger node beside it. By argument, order needs an honest member to see each verdict, so one trip for each payout stays.
- Accept the ceiling, which is at least 20 times what Bitcoin can mine, and turn the excess away well, as in 2.

## 2. An overload gets no final answer

What cannot be paid now is told 503, and never refused. So every request of a surge stays alive until it is paid or `request_lifetime_s` has passed, which is two hours or more off regtest.
The surge drains at the ceiling, and meanwhile **a new request draws lots with all the old ones.** It gets 1.5 s to find a place (`take_a_place`), and each retry starts at the back again.

| `--signers 13 --network regions --steady 27 --rate 40 --surge 6000 --seed 73` | Sent 0 to 3 s after the surge: median, longest | 3 to 6 s after | 6 to 9 s after |
|---|---|---|---|
| As it is. The surge lasts 9 s, and its backlog 32 | 9.5 s, 22 s | 7.9 s, 20 s | 5.9 s, 17 s |
| `--set request_lifetime_s=6` (and `TRY=credit`), so 32,885 of 55,000 are refused | 2.3 s, and some expired | 0.54 s, 1.2 s | 0.44 s, 0.58 s |

A backlog of 120 s at the ceiling leaves requests without an answer for longer than any accepted one may wait. Expiry is a final answer that needs no entry on the log, so the likeliest cure is **a deadline that the request itself signs,** with a short default in the client. A share of the places for accounts that have not been waiting would protect the rest. Neither is built.

Retries also cost, when there is least to spare:

- A gateway checks the signature before it finds that there is no place, on every retry. Its time for each request went from 200 or 250 µs to between 330 and 620.
- A request that has waited for a turn goes to the log "whatever the view says", and is often deferred there. The log then took 310 to 400 bytes for each request, against 230, and every signer checks those copies.

## 3. A queue of payouts calls up every stand-by

The stand-bys' waves run for a payout while it queues, and a signed payout gives back only 8 ms for each input (`Urgent::reconcile`). A full payout mostly has one input.
So after a few seconds in the queue every wave has come, and **each member coordinates each payout, though the leads have never faltered.** That is n sessions of t signers, and n² messages.

`TRY=credit` sets the waves back by at least one for each payout that is signed. We have not run the tests of lying coordinators against it.

| | Sessions for each payout | Turn, ms | Paid a second |
|---|---|---|---|
| The surge of 2, with processors to spare | 9, and 4 with the trial | 165 and 166 | 1,700 with either |
| 27-of-40 at five providers with one to spare, in a sweep, on a saturated host | 21, and up to 43 | 923 | about 230 |
| The same with the trial | 4 | 579 | about 340 |

## 4. A full queue of slow turns stops all acceptance

Twelve payouts may queue, however long a turn takes (`MAX_UNSIGNED_PAYOUTS`). Once the oldest is older than `max_backlog_ms`, every request is deferred as `overloaded` (`measure_backlog`).
The twelve were planned close together, so the oldest stays too old until nearly all are out. With turns of 0.9 s, in the second row above, **nothing was accepted for 12 s, while the log grew and payouts went out.** Then the queue filled at once, and it began again.
To see it with ordinary turns, shorten the limit: `--signers 7 --network regions --steady 10 --rate 2200 --seed 76 --set max_backlog_ms=1000`. Hardly anything is planned for 3 s at a time, and 1,100 a second are paid where turns allow 1,700.

With the default limit this costs little throughput, since the signers have work for most of the gap. But each accepted request waits for twelve turns, and the service looks dead. Bounding the queue by its time would cure both. That is not tried.
With `TRY=no_turns` that run had no such gap, paid every request, and waited 17 s. What remained was the host: gateways answered `catching_up` to thousands, which we did not trace.

## 5. A large committee on one host

| `--steady 24 --rate 40 --seed 72`, one site | Host busy | Turn, ms | Paid a second | Wait, s |
|---|---|---|---|---|
| `--signers 10 --surge 7000` | 75% | 12 | 7,000 | 0.27 |
| `--signers 46 --surge 4000`, two runs | 88%, 93% | 73, 122 | 3,700, **1,700** | 2.5, 12.7 |
| The same with `TRY=credit`, two runs | 89% | 67, 68 | 3,900 | 0.8, 0.9 |
| `--signers 46 --surge 7000` | 95% | 78 | 2,800 | 17.7 |
| The same with `TRY=credit` | 97% | 93 | 2,700 | 19.8 |
| The same with `TRY=no_turns` | 95% | | 2,300 | 23.3 |

At rest those 46 sign a payout in 3 ms. **Neither trial helps a saturated host, so this limit is the host's.** Each signer spends 40 to 90 µs on a request, and one host pays that n times.
But it falls over a cliff: once retries begin, their cost in 2 comes on top, and as little as half as much is paid. With a machine for each node, the gateways would meet that cliff first.

## 6. Fees above the maximum

While the members' estimate is above `max_fee_rate`, every request is deferred as `fees_too_high`, whatever `max_fee` it has signed. On Bitcoin such a spike can last for hours.

| With 3,000 coins and 5,000 depositors, `--signers 4 --steady 64 --rate 30 --seed 75 --fee-peak 1200` | p99 of those paid, s |
|---|---|
| As it is | 21.3, the length of the spike |
| `--set max_fee_rate=1300 --set min_deposit=100000` | 1.1 |

That cure triples the least deposit. Another would be to accept a request whose `max_fee` covers the market, or to pay it at the maximum and leave the rest to sponsors. Neither is tried.
