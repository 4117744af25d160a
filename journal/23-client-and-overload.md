# A client that trusts no gateway, and a gateway that no client can keep

A withdrawal's wait starts at the client, and the adversary may control any gateway and any depositor. This entry covers which gateways a
client calls, how a gateway shares its room, and what happens under overload.

## Which gateways a client calls

At `7ebe2eb` the client probed its gateways, called the nearest, and tried a second only if the first failed. We put a liar beside an honest
gateway, and had it answer every request with `overloaded` and `Retry-After: 60`. Of 3,001 requests, 529 were never accepted, while the honest
gateway stood idle. The client also believed the first 400, 409 or 422 that it heard.

Our first plan was a better ranking. It cannot work, because a liar can also say 200 and drop the request. No answer shows that, so **every
request must reach every gateway in the end**, and the only question is when.

| When the other gateways are called | Verdict |
|---|---|
| after a fixed 750 ms, starting at any gateway (before `515385c`) | with a gateway paused, those 750 ms were most of the worst wait: 1,312 ms |
| when the nearest fails a probe or a call, within a budget (`515385c` to `7ebe2eb`) | 654 ms in the same test (`eec7814`, one run each). But a liar could steer the probes, the ranking, the budget and the pauses |
| for a random sample of the requests | not built. A liar that drops one request would mostly get away with it |
| when the first has answered, or after 250 ms (`97add97`) | lost. It [accepted no more under overload](#with-the-window), where answers take over 250 ms anyway, and a paused gateway costs those 250 ms. We did not compare the two just below capacity, where it might save work |
| **at once, and each on a schedule of its own** (`e8c5b06`) | chosen. Nothing that one gateway does changes what another is sent, so there is nothing to steer |
| never, because the answer carries a proof | not built yet. It would spare the second call, and would help a client that knows only liars |

The same rule settles refusals: one counts only if all gateways refuse, and [a 400 is none](bugs/22-one-liar-beats-an-honest-gateway.md). `account withdraw` also asks them all for the terms that it signs
(`21dc7bb`), since a false quote or federation id would have the request refused everywhere. The probes, the ranking and the budget are gone. Replicas know
a copy by its bytes before they check its signature, so the log carries a request once.

With the same liar, all 3,001 requests are now accepted, and the longest waits 232 ms. `custody chaos --profile greedy --handovers 1 --seed 1 --only gateway` has a liar
that also hangs, dawdles, and forges 200, 400, 409 and 422. All 1,457 were accepted, with a worst 5 s p99 of 472 ms against 503 with no liar.

A paused gateway costs no time either. With `custody bench handover --network regions --signers 7 --coins 2000 --depositors 10000 --seed 2 --victim g1 --fault
pause-gateway`, the worst 5 s p99 was 551 ms at `7ebe2eb`, 632 with the head start, and 472 with all called at once. All these are single runs on four vCPUs of a busy
host, and show only a direction.

## How a gateway shares its room

A gateway's places went to whoever came first. An account with one satoshi sent requests that expired on their way to the log, each of which
held a place for 3 s, and 61% of honest calls got `busy`. Looking for the general case, we found four more ways to keep a gateway.

| What could be taken | By | Now |
|---|---|---|
| all its places | one account | an account holds a quarter at most, and those that wait are served round robin. A place is freed when the log has dealt with its request, and not when the client hangs up |
| its ration at each replica | one account. An append that replicas put off lingered for 30 s | an append ends with its place, and the places are at most a second of the log's budget (`6c560ae`). We found this by reading |
| all its connections | anyone | the address with the most gives way, on every HTTP port |
| everyone's time to come back | anyone, with forged requests | [that mechanism](#when-to-come-back) is gone |
| its threads | anyone. Forged requests on 8,000 connections starved the task that reads the log, and five of six honest calls got `catching_up` | calls have threads of their own, and a connection yields after each call (`a77fb3e`). With the gateway on one vCPU, six of six were then accepted, in 1.3 to 3.4 s |

We considered evicting the busiest account's request instead of queueing. But that request has already been sent, so evicting it would not
bound what the replicas get. With the expiring requests, 100 of 100 honest calls are now accepted. Many accounts could still take all the places, until [those that do not pay were set apart](33-free-places.md#at-the-gateway).

## Shedding load

Beyond its capacity the federation should answer 503, pay every request that it accepted, and have normal waits within 10 s of the
overload's end. At `8cb87b4` nothing shed load in a surge of 15,000 a second. Gateways said `catching_up` or nothing, sends were 41 s late,
and waits stayed above 30 s to the end. The state machine did defer requests when payouts fell behind. But a deferred request still costs
every signer a signature check, its bound of 40,000 was eight seconds of work, and each gateway let 10,000 more on to the log.

Since `3f888c9` a gateway turns a request away before it checks the signature. It does so when it is itself behind, or when its
undecided requests and the unpaid backlog come to more than `max_backlog`. That is a window, as in TCP: the log gets new requests
only as fast as the signers report old ones paid. `max_backlog` was set to 15,000, because reports can be 1.2 s apart, so at 5,000 a second the
backlog seems to be 10,000 when all is well.

| Undecided requests allowed | Result |
|---|---|
| 2,000 | A run on a starved host collapsed. 75,000 requests drew 408,000 `busy` answers, because our clients came back after 50 ms |
| 4,000 | Two gateways held more requests than the load generator had descriptors for, so the queue moved into the generator and nothing was shed in time |
| 2,500 (`e0d5407`) | Chosen then. It is now 10,000, since every gateway gets every request and the queue in front of the places is fair |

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
| `Retry-After: 1` for everyone, and nothing else | the calls grow with the backlog |
| exponential backoff alone | the calls level off, but the federation stands idle while the last clients sleep |
| *appointments* (`515385c` to `7ebe2eb`): `Retry-After` names the end of a queue that is only one number | returns came at a fixed rate, but in herds, since the backoff overrode them. Forgers could put everyone off by a minute, and a liar could keep a client with them |
| **a fixed window in the client, a short queue in the gateway, and backoff** (`e8c5b06`) | chosen. An exchange's backlog waits in its own client, in order, and causes no calls. We had rejected the gateway's queue because forgers would fill it, but it now comes after the signature check. Separate clients have only the backoff |

### With the window

We ran `custody bench handover --steady 60 --rate 1000 --surge 24000 --on-503 retry --set max_backlog=60000` at 43-of-64, on 32 idle vCPUs of AMD EPYC
without IFMA. The two commits ran alternately, three times each. Every request was accepted and paid.

| | A head start (`97add97`) | All gateways at once (`7204c0d`) |
|---|---|---|
| accepted a second, mean | 6,481, 7,154, 6,828 | 6,987, 7,250, 7,359 |
| the worst second over the best five (target 80%) | 38%, 45%, 44% | **36%, 38%, 32%** |
| seconds until waits are normal (target 10) | 2.1, 19.8, 2.2 | 2.2, 1.8, 2.6 |
| calls that failed | 0, 0, 0 | 0, 0, 103 |

We expected the herds to be the cause of the weak seconds, but they were gone: no gateway said 503 at all. That surge was three times the host's steady rate.

### Why the seconds are uneven

These runs offer twice the steady rate, by `custody bench handover --steady 60 --rate 1000 --surge 16000 --on-503 retry`, with seeds 1 to 3. They are of the code just before `04a4b9d`, on such a host, and the
three settings ran in turn. Every request was accepted and paid.

| | A window of 8,192 | **A window of 4,096** | 8,192, and `--set log_bytes_per_s=2048000` |
|---|---|---|---|
| the worst second over the best five (target 80%) | 54%, 66%, 68% | **59%, 82%, 78%** | 74%, 77%, 80% |
| the same without the surge's first second | 54%, 66%, 68% | 59%, 82%, 78% | 93%, 95%, 95% |
| accepted a second, mean | 9,170, 10,327, 10,819 | 9,710, 10,304, 10,398 | 7,889, 7,901, 7,899 |
| seconds until waits are normal (target 10) | 1.6, 5.2, 1.5 | 1.3, 1.2, 1.7 | 1.4, 1.3, 1.4 |
| the generator's own lateness, p99, ms | 326, 121, 132 | 96, 47, 61 | 104, 40, 30 |

**The seconds are uneven because nothing holds the rate below what the host can do.** A devnet's budget is 31,000 requests a second, and this host manages a third of that. So the client's window is the only limit, and we take it that its
requests travel in lumps: a block frees thousands of slots at once, and 70 followers then take the processors from the gateways. With a budget that the host can bear, every second but the first is within 7% of the best. By arithmetic that first one loses
about 0.15 s, because a leader spends only what it has earned since its last block, and the blocks before the surge came three times as often. We did not let requests spend a leader's savings, which large entries need.

We halved the window, which was better in each pair at the same mean. **The target is still missed in two runs of three.** The price is that one client needs answers within 0.2 s to send 20,000 a second. With
`--signers 4 --steady 12 --rate 20000` the p99 was 945, 3,006 and 490 ms, against 1,171, 853 and 913 with the larger window. Other tenants took 71 s of processor time from the run with 3,006, and at most 18 from the others.

We did not give the devnet a smaller budget. It would have to guess its host's capacity, and a low guess caps the steady rate. Real founders do set one, and should keep it below what their slowest node can follow.

These lost, in one shorter run each (`--steady 24 --surge 18000`), beside 74% and a mean of 10,246 with nothing changed.

| Option | Worst second | Mean | Verdict |
|---|---|---|---|
| `max_in_flight` at 0.3 s of the rate | 79% | 9,792 | 18,527 calls got `busy`, and the p99 rose from 6.9 to 9.0 s |
| the same with a budget of 7,200 a second | 78% | 7,051 | no better than that budget alone, which gave 78% and 7,061 |
| a window of 2,700; of 1,800, with one thread for each follower's checks | 79%; 75% | 9,582; 9,286 | too small to keep the host busy |
| one such thread, and an allocator that never returns memory | 75% | 10,442 | no clear gain, for 20 MiB more |

Under a full budget, accounts [take turns](33-free-places.md), so the eight busy ones bear most of the wait. About 45,000 to 53,000 of 640,000 calls were answered `undecided` and repeated, and we believe that they were theirs.

### With appointments

We ran `custody bench handover --steady 60 --rate 1000 --surge 20000 --on-503 retry --seed 1`, at 43-of-64, just after `515385c`, on 32
vCPUs of AMD EPYC that ran nothing else. One run each. In all four, every request was accepted and paid in the end.

| Returns a second, at each of two gateways | Accepted a second: mean | least | best five seconds | Seconds under 80% of the best | Normal waits, s after the backlog | The benchmark's own lag, p99, s |
|---|---|---|---|---|---|---|
| no appointments | 8,875 | 6,055 | 9,969 | 9 of 47 | 1.4 | 16.6 |
| 5,000 | 8,648 | 5,321 | 9,657 | 11 of 48 | 1.1 | 6.8 |
| 5,000, with a client for each request | 7,382 | 4,560 | 9,701 | 36 of 58 | 0.8 | 3.2 |
| **10,000** | 8,949 | 5,823 | 9,941 | 6 of 46 | 2.8 | 4.3 |

Recovery and payment met their targets. The rate missed its own: the mean was 90% of the best, but single seconds fell to 59%, where the
target is 80% in each. At `7ebe2eb` they fell to between 28% and 64%.

Appointments did not raise the rate. Without them the benchmark's limit on open calls does the same job, at the price of its lag, but real clients
have no common limit. A rate of 5,000 returns a second was too low, because separate clients take an appointment at both gateways and keep only one.
Acceptances then fell to about 6,000 a second once the surge had ended.

**A wrong guess.** The backlog's limit is a window that members' reports open, and these come with the ledger's blocks. So we took the weak
seconds for those without a report, and had members report as soon as an eighth of the limit was paid (`a13a99b`). With the window as the
only limit (`--signers 16 --set max_backlog=1500 --steady 30 --rate 100 --surge 3000`, on a busy host), the mean went from 1,335 to 1,400 a
second, the seconds were no more even, and both had one with none. Most members learn of a payout only by looking at their mempool once a
second. We reverted it (`530326e`).

## Retries that kept a gateway from catching up

At first only `busy` and `overloaded` had appointments. Then `lab/chaos thin 3 3` failed, on links of 5 Mbit/s. Its faults stopped the log for 50
s, and 5,000 clients gathered, each calling every 2 to 3 s. By our estimate that is 9 Mbit/s at each gateway. Their readers of the log got
one connection's share of a full link, so they stayed behind, said `catching_up`, and kept the clients calling. The faults ended, and three
minutes later nothing had changed.

We then gave an appointment to every 503 that a depositor could not provoke at will (`6946dc3`), at 500 a second, and let the
client's own pauses grow to 8 s instead of 2. That seed passed, with a longest wait of 107 s. We credited the appointments, but the pauses alone
hold 5,000 clients to 500 calls a second. Without appointments (`026f6e5`) the seed passes too, with a longest wait of 76 s.

## Does it still stand?

Yes. Clients that hardly back off can still fill a thin link, as any flood can. We had let chaos on thin links keep the gentler
client that made its seed 3 pass, which was wrong: that changed the test and not the system. It has its insistent client back. On the log's fixed budget, seeds 1 to 18 pass with it,
and the longest wait in seed 3 is 33 s. We have not shown which change cured it. A seed does not fix the timing, so this run may also have gathered fewer clients than the one that failed.
