# One client, and a gateway that tells it when to come back

A withdrawal's wait starts at the client. This entry covers when a client tries a second gateway, how a gateway sheds load, and when a
client that was turned away comes back.

## When to try a second gateway

There used to be two clients. The library's, which `custody account` used, waited 5 s for a stalled gateway and ignored `Retry-After`. The
benchmark had a better one of its own, so its figures were not a user's. Even that one sent every other request to a far or dead gateway,
and gave it 750 ms. With a gateway paused or cut off, those 750 ms were most of the worst wait. Since `515385c` there is one client.

| When to send a request to a second gateway | Verdict |
|---|---|
| after a fixed 750 ms | kept only as the last resort, against a gateway that answers probes and sits on requests |
| after the usual time of an answer | not built. In regions that is about 400 ms, so a hedged wait is near 1 s. And when the log is slow every request is late, so all would be sent twice |
| always, to two at once | not built. It doubles what replicas receive |
| **when the gateway fails a probe that needs nothing of the log** | chosen. It tells a dead gateway from a slow log in about 150 ms, and the same probes find the nearest |

A budget holds these second sends, or *hedges*, to a tenth of the answers, after the first 500. The price is 20 small probes a second from a
client that has requests open, and up to 15 for a client that sends only one. [docs/api.md](../docs/api.md#a-good-client) has the rules.

We ran `custody bench handover --network regions --signers 7 --coins 2000 --depositors 10000 --seed 2 --victim g1`, with `--gateway-choice
in-turn` (the old habits) and `nearest` side by side, at `eec7814`. One run each, on 32 vCPUs of AMD EPYC that were shared with builds and
other tests, at a load average of 70 to 100. So they show a direction, and are no claim for the full size.

| Worst 5 s p99, ms (median wait) | In turn | Nearest |
|---|---|---|
| no fault | 636 (445) | 602 (436) |
| `--fault pause-gateway`, the near one | 1,312 (475) | **654** (433) |
| `--fault kill-gateway`, the near one | 607 (425) | 602 (418) |
| `--fault cut-west`, with the far one | 1,482 (697) | 1,458 (631) |

An earlier set, at a load average of 140 to 360, had 2,052 against 1,388 for the pause, and 1,724 against 1,278 for the cut.

We expected a large gain when the west is cut off, since no request goes there any more. In the second set there was none in the worst 5 s.
The west also holds a replica and two of the seven signers, and we did not find out which of them costs the time.

Chaos and the tests still start each request at the next gateway, dead or not, since that is the harder case.

## Shedding load

Beyond its capacity the federation should answer 503, pay every request that it accepted, and have normal waits within 10 s of the
overload's end. At `8cb87b4` nothing shed load in a surge of 15,000 a second. Gateways said `catching_up` or nothing, sends were 41 s late,
and waits stayed above 30 s to the end. The state machine did defer requests when payouts fell behind. But a deferred request still costs
every signer a signature check, its bound of 40,000 was eight seconds of work, and each gateway let 10,000 more on to the log.

Since `3f888c9` a gateway turns a request away before it checks the signature. It does so when it is itself behind, when too many requests
are undecided, or when those and the unpaid backlog come to more than `max_backlog`. That is a window, as in TCP: the log gets new requests
only as fast as the signers report old ones paid. `max_backlog` is 15,000, because reports can be 1.2 s apart, so at 5,000 a second the
backlog seems to be 10,000 when all is well.

| Undecided requests allowed | Result |
|---|---|
| 2,000 | A run on a starved host collapsed. 75,000 requests drew 408,000 `busy` answers, because our clients came back after 50 ms |
| 4,000 | Two gateways held more requests than the load generator had descriptors for, so the queue moved into the generator and nothing was shed in time |
| **2,500** (`e0d5407`) | Chosen |

These are runs of `custody bench handover --steady 36 --rate 1000 --surge 15000` at 43-of-64, on 32 idle vCPUs of AMD EPYC, with clients
that give up at a 503. The two commits did not run alternately.

| | `2930368` | `1ce9ffc`, after [requests became cheaper](24-cost-of-a-request.md) |
|---|---|---|
| turned away, of 180,000 | 137,588, 150,472, 142,328 | 58,607, 52,094, 49,651 |
| accepted a second | 3,551, 2,461, 3,140 | 10,115, 10,657, 10,861 |
| accepted and not paid | 0, 0, 0 | 0, 0, 0 |
| p99 of the accepted, ms | 4,575, 4,038, 2,097 | 644, 574, 760 |
| the generator's own lag, p99, ms | 2,890, 2,100, 508 | |
| seconds until waits are normal (target 10) | 4.7, 3.1, 0.9 | 0.07, 0, 0 |

At `2930368` the federation accepted less while it shed than a steady load of 5,000 a second, so once it fell behind, clients that retried
kept it there. That collapse went away with the cheaper requests, and we did not touch the shedding. Every 503 in the first three runs was
`busy`, so only a test with paused signers exercised the backlog's window.

## When to come back

**Our benchmark hid this problem.** With `--surge 20000 --on-503 retry` it had three faults. It counted requests that were accepted at any
time, and so reported 19,998 a second in a run that accepted far fewer. Its load ended while the backlog remained, so it could not see a
recovery. And a request kept one of 7,500 slots while it paused, so the backlog queued inside the benchmark, where no gateway felt it.

Mending the last fault showed the real one. N clients who each come back every second make N calls a second, and N reaches 200,000.

| Option | Verdict |
|---|---|
| `Retry-After: 1` for everyone, as before | the calls grow with the backlog |
| exponential backoff alone | the calls level off, but the federation stands idle while the last clients sleep. Kept, up to 8 s, for calls that get no answer |
| a queue inside the client | helps an exchange, but not a million depositors with a client each |
| a queue of requests inside the gateway | a connection and memory for each, and forgers fill it |
| **turns:** `Retry-After` names the end of a queue that is only one number | chosen. Returns come at a fixed rate, from any client that reads the header |

We ran `custody bench handover --steady 60 --rate 1000 --surge 20000 --on-503 retry --seed 1`, at 43-of-64, just after `515385c`, on 32
vCPUs of AMD EPYC that ran nothing else. One run each. In all four, every request was accepted and paid in the end.

| Returns a second, at each of two gateways | Accepted a second: mean | least | best five seconds | Seconds under 80% of the best | Normal waits, s after the backlog | The benchmark's own lag, p99, s |
|---|---|---|---|---|---|---|
| no turns | 8,875 | 6,055 | 9,969 | 9 of 47 | 1.4 | 16.6 |
| 5,000 | 8,648 | 5,321 | 9,657 | 11 of 48 | 1.1 | 6.8 |
| 5,000, with a client for each request | 7,382 | 4,560 | 9,701 | 36 of 58 | 0.8 | 3.2 |
| **10,000** | 8,949 | 5,823 | 9,941 | 6 of 46 | 2.8 | 4.3 |

Recovery and payment meet their targets. The rate misses its own: the mean is 90% of the best, but single seconds fall to 59%, where the
target is 80% in each.

Turns did not raise the rate. Without them the benchmark's limit on open calls does the same job, at the price of its lag, but real clients
have no common limit. A rate of 5,000 returns a second was too low, because separate clients take a turn at both gateways and keep only one.
Acceptances then fell to about 6,000 a second once the surge had ended.

**A wrong guess.** The backlog's limit is a window that members' reports open, and these come with the ledger's blocks. So we took the weak
seconds for those without a report, and had members report as soon as an eighth of the limit was paid (`a13a99b`). With the window as the
only limit (`--signers 16 --set max_backlog=1500 --steady 30 --rate 100 --surge 3000`, on a busy host), the mean went from 1,335 to 1,400 a
second, the seconds were no more even, and both had one with none. Most members learn of a payout only by looking at their mempool once a
second. We reverted it (`530326e`). **The cause of the weak seconds is not known.**

## Retries that kept a gateway from catching up

At first only `busy` and `overloaded` had turns. Then `lab/chaos thin 3 3` failed, on links of 5 Mbit/s. Its faults stopped the log for 50
s, and 5,000 clients gathered, each calling every 2 to 3 s. By our estimate that is 9 Mbit/s at each gateway. Their readers of the log got
one connection's share of a full link, so they stayed behind, said `catching_up`, and kept the clients calling. The faults ended, and three
minutes later nothing had changed.

Now every 503 that a depositor cannot provoke at will gets a turn (`6946dc3`), at 500 a second while the gateway can decide nothing, and the
client's own pauses grow to 8 s instead of 2. That seed then passed, with a longest wait of 107 s, which is near the limit of 120. The price
is that after an outage the last of 5,000 clients returns 10 s later than it could. Clients that ignore `Retry-After` can still fill a link;
only a proxy in front can stop them.

Our review then found that a depositor could put every client's turn off by a minute, and that the client outran its caller's time limit.
`6764693` mends both.

## Does it still stand?

Yes, but the weak seconds are not explained. Nothing tests a thin link under clients that ignore their turns: the other fault tests have
such clients, but chaos on thin links and `bench handover` use the one that obeys.
