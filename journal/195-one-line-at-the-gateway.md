# 195. One line at the gateway

**Problem.** Beyond capacity, service was a lottery. At 2,000 a second with the east lost, the median wait was 0.9 s and the worst 11 s ([entry 131](131-the-first-redesigns-at-full-size.md)). Gateways passed on more than twelve payouts could hold, the log deferred the rest whoever had sent it, and a retry began again. While the queue was full, replicas also took sound requests for doubtful ones, which get a sixteenth of the log. By reading, that was the 2.3 s "to the leader".

**It is not finished.** It has no alternating timed runs, a crowd still makes a newcomer wait, and admission has more lines than before: 1,150 for 796, with [block space](196-half-of-the-blocks.md). It has as many timers.

## Where can the line stand?

| Option | For | Against |
|---|---|---|
| In the state: the log keeps what it cannot accept, and decides it in a later block | Exact, with no delay in the feedback. The log proves age, at every gateway | **It breaks a promise.** The frozen judge demands that sequence numbers follow the log's order, and that a request is in the block that accepts it. We designed it first, and found that before building it |
| In the leader's pool | One point, which knows what it has proposed | Voters demand waiting entries, so they would need the same credit. Not built, and the likeliest way to do better |
| **At the gateways** | No rule changes, and the log's bytes need a line there anyway | Each sees the queue half a second late, and does not know the others |

## The rule

`gateway/src/line.rs`: the oldest ticket goes first, but an account that was served lets 1,024 others pass. A ticket is the order in which a gateway first saw a well-signed request. It also spares a repeat its second check. A request whose turn is over 2 s away is told at once when to come back.

| Lost, by arithmetic | Why |
|---|---|
| Plain rounds of accounts, as before | In a crowd's backlog of 3 s, an account with two requests a second gets one in 3 s. Eight such accounts are nearly 1% of the benchmark |
| A step counted in tickets | Bots that are turned away hold tickets further apart than the step, so it decays to order by age |
| A step at each gateway alone | A crowd sends each request to all five, and a bot sends each another. 100 bots would have had 1,600 of 2,900 a second. So what the log shows of other gateways counts too |
| A step of 512 | It leaves 100 bots a fifth, and 2,050 honest ones a second then do not fit in 2,400 |
| A line of their own for accounts with a refusal, as before | Bots that mix in overdrafts would pass the line for turns. They now need a place in both |

## How many places

`State::room` gives a trip's worth of turns, corrected by the forecast queue. Each gateway takes the part of it that its own requests have lately had of the log. We tuned it on [a model in virtual time](195-model.patch), with five gateways and a trip of 450 ms. Its line is ideal: honest requests always go first. The p99 is that of the worst 2.5 s, beside 625 ms in the calm. One seed each.

| 550 honest a second, 5,000 from bots; turns of 75 ms carry 3,760 | Paid a second | Deferred by the log | p99, ms |
|---|---|---|---|
| places by the count of payouts, as before | 3,694 | 60,860 | 3,234 |
| by time, and the whole error made up at once | 3,086 | 17,457 | 1,320 |
| **by time, and two fifths of it** | 3,666 | 195 | 1,035 |
| the same with turns of 120 ms; before | 2,238; 2,256 | 42; 75,798 | 1,567; 6,526 |
| with turns of 900 ms and 20 honest a second; before | 310; 282 | 0; 205,723 | 5,187; never paid |

- **We first made up the whole error,** and the queue swung between empty and full each second.
- Pacing the places within a trip, and a slower memory of turns, gained nothing clear.
- A floor of six payouts keeps a member that overstates turns from closing the gateways. At first it went by the oldest unsigned payout alone, and with turns of 900 ms it let twelve in at once. It now needs the usual age to be short too.
- **The model misses the target of 900 ms,** and a crowd of 4,000 a second is paid 2% slower than before.

## On real processes

One run each, on four processors of a host that was compiling, so only the counts mean much.

| | Result |
|---|---|
| 4 signers at five providers, turns of 380 ms, `--run 100 --storm 2400` | Correct. 781 paid a second, in full payouts. **No request was deferred.** The median wait was 2.1 s, and the worst p99 5.8 s. There is no control |
| `overload.py`, one account floods | a fresh request waits 88 ms |
| the same from 20,000 accounts, with 8,000 waiting | 420 paid a second, and normal 2.3 s after the flood. **A fresh request waits 19.5 s, where the lottery's median was 6.5.** The longest is 28 s in both. The script still fails |
| `chaos greedy`, the outside checker's `calm` and `interface`, the schema, 320 seeds of the simulator | passed |

Three more runs of the storm, two with this code and one without, had blocks of 4,000 vB each 60 or 100 ms. None ended within our patience, and one never funded. We did not find out why.

On real machines, with [all of that day's changes](205-the-run-at-full-size.md), two runs at 2,000 a second with a provider lost waited 960 and 1,123 ms, and their slowest 1% spent no time deferred. They stayed within capacity, so they show little of the line. At 4,000 a second all were paid, but in the first 5 s the p99 was 1,047 ms, and the slowest 1% spent 374 ms in a gateway. So places may be too few when a load begins.

**A test caught a mistake.** We first dropped the gateway's wait for the next signatures, and a withdrawal in parts then went to the log only to be deferred. The wait is back, for up to 3 s where it was 1.5.

**So did `chaos full` with seed 42.** After an outage among eight liars, the backlog never drained: 727 requests stayed undecided, and gateways said `busy` 189,578 times while the log was healthy. By reading, turns of seconds made two nearly empty payouts look like a long queue. Each gateway fell to eight places, which carry about the 50 a second that came, so the payouts stayed nearly empty. Now the batch behind two unsigned payouts may always fill. In the model that costs 2 s with turns of 900 ms. The run's folder was gone, so **this cause is not confirmed.**

**Changed tests.** The eight of `places.rs` are replaced by those of `line.rs` and `places.rs`. An account may now have fifteen sixteenths of the places, where it had a quarter. `the_room_is_about_what_is_accepted_while_nothing_is_signed` follows the new `room`. We have not seen each new test fail without its fix. [Entry 194](194-a-second-reading-of-admission.md) is the second reading.

## Left

- A crowd is served in order, so a newcomer waits for all of it. Only [a price or deadlines](198-prices-and-deadlines.md) can help.
- A ticket is given before the check for a deferral, so over 1,024 funded accounts can age requests with future ids for nothing. Give none for `future_id`.
- Nothing tests that an account with many refusals is served in the end. By reading, 16,384 tickets bound its wait.
- The state still bounds the queue only by its count. Whoever floods the log past the gateways fills twelve payouts, and leaves each gateway an eighth of the turns' places.
- `overloaded` gives no ticket, so busy accounts race for block space.
- A withdrawal in parts that meets a rest is held until the next signatures or for 3 s, though the rest may end sooner.
