# 270. A pace that confirmed itself

**Problem.** With [the pace](235-a-pace-for-the-gateways.md), 4,000 a second had a p99 of 1,396 and 2,013 ms where it had 835. [Once](220-tables/rate-3.md) it paid only 2,860 a second, and waits reached 22 s.

**The landed setting has not run on real processes.** Its two neighbours have, and their figures are below.

## The cause

A coordinator measures a turn from the last payout's signatures to the last answer for the next. If the signers have no queue, or a needed one sees blocks late, that is just **the gap between payouts.** The pace was seven eighths of what turns carried, so it was seven eighths of itself. It fell until only light accounts were served, since they borrow. They send 70% of that load, or 2,800 a second. Lasting work was discounted, so nothing pushed it up again.

`gateway/src/places/rush.rs` drives five gateways' real places and the real state in virtual time. With the old pace it paid 2,822 of 4,000. On real machines one slow replica did not start the fall. With two robbed replicas and a robbed gateway, one hiccup of 2 s did, and then the signers' queue was empty for good.

| Suspect | Finding |
|---|---|
| The places | Not the cause, by reading: a gateway has up to 10,000, and the load opened at most 3,000 calls |
| The state's bound | **It does harm with a slow log.** Twelve payouts may be unsigned on the log, so at an age of 1.45 s at most 2,330 a second are paid. That bound is P4's worst case, and stays |
| The benchmark's 3,000 open calls | They raise the median and hide the cause. Held calls of eight accounts filled them, and all others then waited in the client. The product's client has a like window of 4,096 |

## The rule

- **Gateways keep to ten payouts in the age of the oldest unsigned one.** That needs no measure of turns, and cannot fall by itself.
- **Beside a flood they keep to six,** or to what turns carry if the signers have almost no work. Busy accounts are a flood if their new requests, less those that come back, are a fifth more than is served. Light accounts' debt lifts it to ten again.
- `Retry-After` for an account that waits counts only its part of the tickets. An honest one with two requests beside bots had been sent away for 8 s.

No rule of the state has changed. **It is not simpler than before:** the average of work is gone, and the test for a flood has come.

## What we tried

These are from [a fluid model](270-trials.patch), as means of eight seeds. Turns carry 4,600 a second, or 2,850 after the loss. Cells give the wait in ms, and beside bots also the later p99. This model is harsher to the old pace than real machines were.

| | A step to 4,000 | A signer 250 ms late | One that stutters, at 3,600 | Storm | The run |
|---|---|---|---|---|---|
| The old pace | 39,788 | 40,155 | 38,871 | 574; 565 | 1,223; 867 |
| Ten payouts alone | 602 | 1,463 | 1,349 | 828; 752 | 1,393; 1,195 |
| 50 ms over the least recent work | 4,355 | 33,716 | 31,811 | 617; 566 | 1,301; 871 |
| 350 ms of work | 602 | 34,794 | 6,089 | 818; 758 | 1,355; 864 |
| Five turns of work | 602 | 20,493 | 2,344 | 803; 752 | 1,325; 1,076 |
| 350 ms of work that stands (`4c01b666`) | 602 | 2,519 | 1,399 | 830; 765 | 1,373; 1,084 |

**No single threshold does both jobs.** A late signer and a queue look alike, so what keeps the queue short beside bots also starves a load that fits. Hence the test for a flood. Four forms of it failed:

| A flood is when busy accounts ask for more than | Why it failed |
|---|---|
| the most that they have lately had | With a signer that is late from the start, they never have it |
| the log carries, by this gateway's weight | The gateways split. One that passes on more sees less of a flood, and passes on still more |
| the same, by a remembered weight | With 30 s they still split in two seeds of three. With 60 s a restart would count for too long |
| the same, by the highest weight while it holds requests | They split in two seeds of three |

We also guessed that the model's signers overstated their work, and took more off it. They had understated it by 70 ms, which is mended.

## Real processes

On one host of 32 cores, without LTO, all runs were correct. The old pace did not run beside these. It had waited 1,124, 942 and 846 ms, and paid 3,808, 3,452 and 4,104.

| The row "storm" | Wait, ms | Paid a second |
|---|---|---|
| 350 ms that stand, and at least six payouts | 1,425; 1,190; 1,273 | 4,032; 4,549; 4,331 |
| 200 ms, and five | 1,044; 1,139; 1,075 | 4,365; 4,450; 4,579 |
| Beside a flood only: 125 ms, and six† | 1,663; 1,033; 894 | 3,453; 4,148; 4,283 |
| Beside a flood only: 60 ms, and five† | **744; 700; 766** | 4,146; 4,167; 3,926 |

† With 30,000 coins and 200,000 depositors, for time. The run of 1,663 lost 102 vCPU-s to other tenants.

With 125 ms and six, `--steady 18 --surge 9000` was accepted at 3,461, 3,833 and 3,706 a second, and waits were normal 0.9 s after it. The old pace had 4,078 in one longer run. **Clients were told `awaiting_signatures` about 25,000 times in each.** With the first two settings, 4,000 a second on 25 signers had a p99 of 496 to 611.

[On real machines](285-the-last-series.md) each cell is one run, and the run has a million coins.

| | 4,000 a second, three nodes robbed: p99 | The run: the wait; calm windows |
|---|---|---|
| The old pace | 3,240, and still rising | |
| 350 ms that stand | 838 | 2,871; 1,100 to 1,700 |
| 125 ms and six | 783 | 6,885, as a needed signer stood still for 3.3 s; 875 to 1,150 |
| 60 ms and five | 2,628, as the leader was deposed. Before that, 690 to 825 | 1,559; 770 to 890 |

**We landed 60 ms and six.** With five, the tests in virtual time pay 76% and 85% of the turns beside bots, and they ask for 90%. By arithmetic the sixth payout costs a turn, or 60 to 110 ms.

## The scripts of overload

Each ran once, with 125 ms and six, on six processors of a busy host. None was altered.

| Script | Result |
|---|---|
| `starved_sweep.py` | Holds: 38 blocks against 17 |
| `event_streams.py` | Holds: a quote takes 3 ms against 3, and the streams follow all of the log |
| `held_dashboards.py` | Holds: 19 ms against 19 |
| `large_withdrawals.py` | Holds: small ones wait 101 ms against 99, with a p99 of 787. Large ones are accepted within 6.2 s |
| `full_backlog.py` | **Cannot be staged:** it waits for a quote to say `overloaded`, which one account cannot cause. [`full_backlog_2.py`](240-scripts.patch) holds |
| `overload.py` | **Fails:** a newcomer waits 18.6 s against 0.10. It pays 395 of 400 a second, and is normal 0.8 s after the end. With the quote's priority fee, in `overload_2.py`, the newcomer waits 0.31 s |

Each of that crowd's 20,000 accounts asks for as little as the newcomer does. So to serve it at once is to serve the younger first.

## Tests

With the pace held at 87% of the turns, five of the seven in `rush.rs` fail. With a flood assumed always, six do, and with none ever, the one of the lost provider does. The step from idle failed with the old pace itself, in an earlier form of the model. The lost provider's test has little margin.

## Left

- **After a stall of 400 ms at 4,000 a second, the log defers thousands,** since the backlog meets the twelve payouts. The p99 is then 1.5 to 3.7 s for one window.
- A flood that repeats each request passes for a backlog, and gets ten payouts. That was not run. Forgeries in the name of an account that is being turned away can make it pass for a flood.
- An honest account that sends several requests at once beside bots still shares with them. On a log of 200 a second its last one waited 9 s, before `Retry-After` was mended.
- Only a member can tell a queue from its own lateness. If answers said whether they had waited for their turn, one threshold would do.
