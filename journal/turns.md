# Overload: a gateway tells each client when to come back

## The benchmark was wrong first

With `--surge 20000 --on-503 retry`, it had three faults.

- `accepted_per_s` counted the surge's requests that were accepted *at any time*, so with retries it was the offered rate: 19,998 in a run that accepted
  far fewer. It now counts acceptances by their time on the log, in each second, until the backlog is served.
- Its load ended while the backlog remained, so it could not see a recovery, and printed 10¹⁵. The load now goes on, and "never" is `null`.
- A request kept one of 7,500 slots while it paused between tries. The backlog therefore queued inside the benchmark, where no gateway felt it.

## The problem behind it

Mending the last fault shows the real one. A backlog of N clients who each come back every second makes N calls a second, and N reaches 200,000.

| Option | Verdict |
|---|---|
| `Retry-After: 1` for everyone, as before | the calls grow with the backlog |
| exponential backoff alone | the calls level off, but the federation stands idle while the last clients sleep. Kept, up to 8 s, for calls that get no answer |
| a queue inside the client | helps an exchange, but not a million depositors with a client each |
| a queue of requests inside the gateway | a connection and memory for each, and forgers fill it |
| **turns:** `Retry-After` names the end of a queue that is only one number | chosen. Returns come at a fixed rate, from any client that reads the header |

## Results

`custody bench handover --steady 60 --rate 1000 --surge 20000 --on-503 retry --seed 1`, at 43-of-64, just after `515385c`, on 32 vCPUs of AMD EPYC that ran nothing
else. One run each. In all four, every request was accepted and paid in the end.

| Returns a second, at each of two gateways | Accepted a second: mean | least | best five seconds | Seconds under 80% of the best | Normal waits, s after the backlog | The benchmark's own lag, p99, s |
|---|---|---|---|---|---|---|
| no turns | 8,875 | 6,055 | 9,969 | 9 of 47 | 1.4 | 16.6 |
| 5,000 | 8,648 | 5,321 | 9,657 | 11 of 48 | 1.1 | 6.8 |
| 5,000, with a client for each request | 7,382 | 4,560 | 9,701 | 36 of 58 | 0.8 | 3.2 |
| **10,000** | 8,949 | 5,823 | 9,941 | 6 of 46 | 2.8 | 4.3 |

**Recovery and payment meet their targets. The rate misses its own:** the mean is 90% of the best, but single seconds fall to 59%, where the target is 80% in each.

- Turns did not raise the rate. Without them the benchmark's limit on open calls does the same job, at the price of its lag. Real clients have no common limit.
- 5,000 was too few. Separate clients take a turn at both gateways and keep one, so the rate fell to about 6,000 once the surge had ended.
- The benchmark's lag was still seconds. Since these runs its new requests go ahead of its repeats, which we have not measured at this size.

**A wrong guess.** The backlog's limit is a window that members' reports open, and these come with the ledger's blocks. So we took the weak seconds for those
without a report, and had members report as soon as an eighth of the limit was paid (`a13a99b`). With the window as the only limit (`--signers 16 --set max_backlog=1500 --steady 30
--rate 100 --surge 3000`, on a busy host), the mean went from 1,335 to 1,400 a second, the seconds were no more even, and both had one with none. Most members learn
of a payout only by looking at their mempool once a second. We reverted it. **The cause of the weak seconds is not known.**

## Retries that kept a gateway from catching up

At first only `busy` and `overloaded` had turns. Then `lab/chaos thin 3 3` failed, on links of 5 Mbit/s. Its faults stopped the log for 50 s, and
5,000 clients gathered, each calling every 2 to 3 s. By our estimate that is 9 Mbit/s at each gateway. Their readers of the log got one connection's share of a full link, so they stayed
behind, said `catching_up`, and kept the clients calling. The faults ended, and three minutes later nothing had changed.

Now every 503 that a depositor cannot provoke at will gets a turn, at 500 a second while the gateway can decide nothing, and the client's own pauses grow to 8 s instead of 2. That seed then passed, with a longest wait of 107 s, which is near
the limit of 120. The price is that after an outage the last of 5,000 clients returns 10 s later than it could. Clients that ignore `Retry-After` can still fill a link; only a proxy in front can stop them.
