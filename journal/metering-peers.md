# What a peer may ask is earned from the log

**Problem.** Two members could stall payouts. A job of up to 16 signatures runs on the thread that pays, because that is quicker than
waking another, and nothing limited how many of those a peer could ask for. The old bounds were on calls *in progress*, and a call that
is served at once is never in progress. An expelled operator could do it too: a deposit of 1,500 sat to its old address put its committee
back among those that signers link to.

The second half was simple: a retired member's calls are refused. The first needed a limit on rate, and the difficulty is that honest
demand has no usual rate. A lead needs about 40 signatures' worth a second, then 3,000 for one large payout. In a small committee one
coordinator needs 20,000 for its part of a sweep.

| Option | Why not |
|---|---|
| run no peer's job on the thread that pays | reading, decoding and stepping stay there, and the flood moves to the urgent threads, which payouts also need |
| a fixed rate for each peer | a burst that lets one large payout through gives 21 members about 3 s of that thread |
| fair queues, with no limit | a flood still takes every idle processor and the uplink, for ever. It needs a scheduler in the duties and does nothing about replies |
| a rule for each kind of call | nonces can be burnt by refused requests, and true requests can be repeated. Each new call would need its own rule |
| **one account for each peer, which the log's plans pay into, charged where the link is read** | chosen |

Only the last was built; the figures in the others are arithmetic. An honest coordinator only ever works on what the log has planned,
so the log already says how much work is legitimate. Charging in the link's reader covers calls, replies, pings and new links in one place, and
TCP does the queueing. [docs/signer.md](../docs/signer.md#what-a-peer-may-ask) has the prices.

**The spare account** came from thinking about a paused signer. When it wakes, a minute of honest messages waits in its sockets, and their
transactions have settled, so they earn nothing. It would have looked slow for most of a minute. So peers that have run out share one
further account. With no flood, an honest peer has all of it, and a price that is too high does no harm.

**What the first version missed.** An independent review found two holes, and each now has a test. A message was charged after it was
decoded, so one that did not decode was free, and every new link bought 512 kB of decoding. Frames are now paid for by their length before they are
read. And a call was priced by its own size, while a call for one input of a sweep hashes all 200. On the urgent lane, where a message is cheap,
that bought work ahead of payouts. A mandate is now served only in its own lane.

## Measurements

`custody bench handover --signers 7 --replace 1 --coins 4000 --depositors 5000 --seed 1`, one run each of a development build, on 32 vCPUs of AMD EPYC
that builds kept at a load average of 80 to 140. They show the size of the effect and no more.

| | Worst 5 s p99, ms | Sweep, s | Signers' CPU, s |
|---|---|---|---|
| no flood | 133 | 6.0 | 5 |
| `--flood 2`, before the meter (`923ba94`) | 790 | 22.4 | 409 |
| `--flood 2`, with it | 126 | 7.2 | 17 |

**At full size on one host, the first runs did not end.** The target is that 21 flooders at most double the worst 5 s p99. We ran `custody bench handover --seed 1` at
`8d022f7` on 32 vCPUs of AMD EPYC that ran nothing else, three times in each form, with a limit of 80 s on a run.

| | Worst 5 s p99, ms | Handover, s | Processors in use |
|---|---|---|---|
| no flood | 155, 213, 245 | 16 to 19 | 10 to 11 |
| `--flood 21`; and with only `small-orders` and `requests` | not known | activated, but not over after 60 s, in all six runs | 26 to 28 |

The benchmark reports waits only at its end, so those runs gave none. We have not found the cause, and have two guesses. On one host the 46 victims share
the processors, and what their flooders may ask adds up to more than the host has, so the sweep's idle-class threads starve. The sweep then stays unsigned and is
earned again every 4 s, which feeds the flood. A machine for each node would bear that far better, and a longer `renewal_s` should help. The second guess
would matter on any machine: a flood keeps a member's background threads busy, and a busy member is slow to take over the sweeps of others, the flooders' among them.

Arithmetic bears out the first guess, and shows that it is not only a matter of one host. A sweep of 40,000 coins earns each peer 8,300 units. Renewed every 4 s,
that lets 21 flooders order 43,000 nonces a second from each member, which is 1.7 cores for as long as the sweep is unsigned. It is now renewed every 30 s. An
honest coordinator needs about 1,500 of those units, so it still has room for several failed sessions.

**On one host the runs now end, but miss the target by far.** These are on 32 vCPUs of AMD EPYC without AVX-512 IFMA, which ran nothing else.

| Commit | | Worst 5 s p99, ms | Sweep, s |
|---|---|---|---|
| `794ab90` | no flood | 147, 177, 168 | 4.6, 5.7, 5.6 |
| `794ab90` | `--flood 21` | 1,495, 1,759, 2,647 | 42, 51, 58 |
| `a2cc236` | no flood | 170, 190, 175 | 3.4, 3.3, 3.3 |
| `a2cc236` | `--flood 21`, one run | 2,801 | 49 |

That last run kept every promise and refused nothing. Its median wait was 146 ms against 77, and its nodes used 1,636 s of processor time against 380.

**With a machine for each node the target is met.** These are three pairs of runs at `a2cc236`, with that longer renewal, on
[74 machines in four regions](../docs/performance.md#a-machine-for-each-node). Each kept every promise and refused nothing.

| | Median wait, ms | Worst 5 s p99, ms | Worst wait, ms | Sweep, s | Handover, s |
|---|---|---|---|---|---|
| no flood | 361, 364, 356 | 465, 475, 454 | 482, 485, 458 | 3.8, 3.8, 3.8 | 20, 21, 20 |
| `--flood 21` | 368, 365, 366 | 800, 822, 740 | 1,165, 1,068, 841 | 21.1, 23.2, 22.0 | 30, 33, 33 |

The worst 5 s grew 1.6 to 1.7 times, and the flooders got 1.7 to 1.9 million calls through. Waits rose only in the first few seconds of the sweep. All the flooders'
calls came from the benchmark's machine, in the east. The base of the ratio is mostly the regions' delays, so the same 300 ms or so would miss the target on one site, which we did not run.

## What stays

- A flood makes the sweep take about six times as long. The flooders' own signers share their allowance, so their parts of the sweep may be what is late. We did not check that.
- Each flooder can cause twice an honest coordinator's work, so 21 can cause 42 times one lead's. That is small for ordinary payouts. It is not for
  a payout of a thousand inputs, or a long backlog, which a flood can make some seconds slower. We have not measured that.
- The background prices assume that a committee shares that work out. One member that had to coordinate a whole sweep would be held to the spare
  account and to what unsigned transactions earn again.
- The simulator has no links, so it does not see the meter. The tests with real processes do.
