# What a peer may ask of a signer is earned from the log

## The problem

Two members could stall payouts. A job of up to 16 signatures runs on the thread that pays, because that is quicker than waking another, and
nothing limited how many such jobs a peer could ask for. An expelled operator could do it too: a deposit of 1,500 sat to its old address put
its committee back among those that signers link to.

The second half was simple to mend, by refusing a retired member's calls. The first needs a limit on rate, and the difficulty is that honest
demand has no usual rate. A lead needs about 40 signatures' worth a second, and then 3,000 for one large payout. In a small committee one
coordinator needs 20,000 for its part of a sweep.

## What came first: bounds on work in progress

The first signer (`78aef43`) bounded only the calls that a link had in progress. Our review of the nodes got round that in three ways, which
`c74f089` and `57fc50e` mended.

| Attack | Result | Fix |
|---|---|---|
| Order nonces, hang up, and dial again | 100 links got past a bound of four orders | The bound is a peer's, and a closed link counts until its jobs end |
| Let a light job end while a heavy one is queued | 20,480 nonces were queued, against a bound of 8,192 | The lightest job is struck off the account |
| Send nonces at infinity, which take 2 bytes to send and 130 to hold | A request of 512 KiB unfolded to 250,000 nonces and 32 MB | Decoding stops at 2,048 |

Even mended, such bounds cannot limit a rate, because a call that is served at once is never in progress.

## Options

| Option | Why not |
|---|---|
| run no peer's job on the thread that pays | reading, decoding and stepping stay there, and the flood moves to the urgent threads, which payouts also need |
| a fixed rate for each peer | a burst that lets one large payout through gives 21 members about 3 s of that thread |
| fair queues, with no limit | a flood still takes every idle processor and the uplink, for ever. It needs a scheduler in the duties and does nothing about replies |
| a rule for each kind of call | nonces can be burnt by refused requests, and true requests can be repeated. Each new call would need its own rule |
| **one account for each peer, which the log's plans pay into, charged where the link is read** | chosen |

Only the last was built (`0f4299a`), and we call it the *meter*; the figures in the others are arithmetic. An honest coordinator only ever
works on what the log has planned, so the log already says how much work is legitimate. Charging in the link's reader covers calls, replies,
pings and new links in one place, and TCP does the queueing. [docs/architecture.md](../docs/architecture.md#links) has the prices.

There is also a **spare account**, for a signer that was paused. When it wakes, a minute of honest messages waits in its sockets. Their
transactions have settled, so they earn nothing, and the signer would have looked slow for most of a minute. So peers that have run out
share one further account. With no flood an honest peer has all of it, and a price that is too high does no harm.

## Measurements

We ran `custody bench handover --signers 7 --replace 1 --coins 4000 --depositors 5000 --seed 1`, one run each of a development build, on 32
vCPUs of AMD EPYC that builds kept at a load average of 80 to 140. They show the size of the effect and no more. At full size, the target is
that 21 flooders at most double the p99 of the worst 5 s.

| | Worst 5 s p99, ms | Sweep, s | Signers' CPU, s |
|---|---|---|---|
| no flood | 133 | 6.0 | 5 |
| `--flood 2`, before the meter (`923ba94`) | 790 | 22.4 | 409 |
| `--flood 2`, with it | 126 | 7.2 | 17 |

On one host at full size, the meter misses that target by far. These runs are on 32 idle vCPUs of AMD EPYC, the last four rows without
AVX-512 IFMA.

| Commit | | Worst 5 s p99, ms | Sweep, s |
|---|---|---|---|
| `8d022f7` | no flood | 155, 213, 245 | the whole handover took 16 to 19 |
| `8d022f7` | `--flood 21`, six runs | not known | not over after 60 s, with 26 to 28 processors in use |
| `794ab90` | no flood | 147, 177, 168 | 4.6, 5.7, 5.6 |
| `794ab90` | `--flood 21` | 1,495, 1,759, 2,647 | 42, 51, 58 |
| `a2cc236` | no flood | 170, 190, 175 | 3.4, 3.3, 3.3 |
| `a2cc236` | `--flood 21`, one run | 2,801 | 49 |

That last run kept every promise and refused nothing. Its median wait was 146 ms against 77, and its nodes used 1,636 s of processor time
against 380.

**With a machine for each node the target is met.** These are three pairs of runs at `a2cc236`, on
[74 machines in four regions](27-real-machines.md#the-machines). Each kept every promise and refused nothing.

| | Median wait, ms | Worst 5 s p99, ms | Worst wait, ms | Sweep, s | Handover, s |
|---|---|---|---|---|---|
| no flood | 361, 364, 356 | 465, 475, 454 | 482, 485, 458 | 3.8, 3.8, 3.8 | 20, 21, 20 |
| `--flood 21` | 368, 365, 366 | 800, 822, 740 | 1,165, 1,068, 841 | 21.1, 23.2, 22.0 | 30, 33, 33 |

The worst 5 s grew 1.6 to 1.7 times, and the flooders got 1.7 to 1.9 million calls through. Waits rose only in the first few seconds of the
sweep. All the flooders' calls came from the benchmark's machine, in the east. The base of the ratio is mostly the regions' delays, so the
same 300 ms or so would miss the target on one site, which we did not run. [At `fe0fad2`](77-earlier-series.md#a-machine-for-each-node) the flooded sweep takes 7.3 to 8.8 s, about twice as long as without.

## What failed

**The flood was fed by the sweep that it held up.** That is why the six runs at `8d022f7` did not end. A sweep of 40,000 coins earns each
peer 8,300 units, and an unsigned transaction earned them again every 4 s. That let 21 flooders order 43,000 nonces a second from each
member, or 1.7 cores for as long as the sweep was unsigned. Since `794ab90` the allowance is renewed every 30 s. An honest coordinator needs
about 1,500 of those units, so it still has room for several failed sessions. The sweep still took six times as long, until the changes in the
next section.

**Our review found two ways round the first meter** (`8d022f7` mends both). A message was charged after it was decoded, so one that did not
decode was free, and every new link bought 512 kB of decoding. Frames are now paid for by their length before they are read. And a call was
priced by its own size, although a call for one input of a sweep hashes all 200. On the urgent lane that bought work ahead of payouts, so a
transaction is now served only in its own lane.

## One call at a time

The meter bounds what a peer spends, and says nothing of when. Three holes were left, and one rule closes the first two: **a peer's calls in
a lane are served in order, one at a time** (`df91877`). It replaced the list of each link's running jobs, and the closed links that were
kept for it.

- **A call that waited for the log was paid for once, and looked at in every step.** With 21 liars sending 950 such calls a second, the lead's
  paying thread was 79% busy. Now only the first of each queue is looked at. The same attack takes 11% of that thread, against 8% for as many pings
  (64 signers on one busy host, one run each; the first figure is from a release build of `7ebe2eb`, the others from a development build). We thought of
  indexing the calls by what they wait for, but that needs a case for each reason to wait. An honest coordinator loses nothing by the order, since
  its calls follow the log.
- **The threads served jobs in their order of arrival,** and a flooder could queue 8,192 nonces where an honest coordinator asks for 200. With
  one job out for each peer, the same queue goes round the peers. An order in the background lane is limited to 200, so that the jobs are alike.
- **A request for one input of a large payout hashed all its inputs,** for three units, while the payout earned each peer thousands. We found
  this by reading. No honest coordinator signs a payout in parts, so such a request is refused.

The same commit changed [when a sweep is taken over](20-scheduling-sweeps.md#when-to-take-over). That probably mattered more, since the flooders own
a third of the sweep and spend its allowance on the flood, but we did not measure the two apart. These are single runs on the 74 machines, at `cf7df24`.

| | Worst 5 s p99, ms | Sweep, s |
|---|---|---|
| no flood | 449 | 4.0 |
| `--flood 21` | 505 | 6.9 |

## Strangers

A stranger's handshake was also served on the thread that pays. Eight processes opened handshakes at all four signers of a devnet as fast as
they could, beside `custody bench handover --attach DIR --steady 12`. This was a debug build on 32 vCPUs (Xeon) at a load average of 66 to
220, so trust the processor time more than the waits. Each side ran twice.

| | Handshakes answered | CPU of one signer's paying thread, calm → flood | Median wait, calm → flood | p99 |
|---|---|---|---|---|
| before | 174,500; 452,000 | 0.14 → 5.45 s; 0.15 → 12.8 s | 118 → 874 ms; 84 → 175 ms | 590 → 3,091 ms; 218 → 275 ms |
| after | 330,200; 501,300 | 0.16 → 0.15 s; 0.16 → 0.14 s | 86 → 86 ms; 80 → 85 ms | 159 → 163 ms; 174 → 609 ms |

Since `1d4a7d8`, handshakes and checkups have a thread of their own at nice 10, and only a member's finished link is handed over. We did not
trace the last p99. We rejected a limit on the rate of handshakes, because a stranger would use it up, and so keep members out more cheaply
than before.

A stranger with more addresses than the port has places could still end every handshake, and so keep a new committee from linking up. Our
peers' addresses now have places of their own (`df91877`). We learn them by dialling, and from each peer's last link, so there is no list to keep.

## Does it still stand?

Yes, with these limits.

- A flood makes the sweep take nearly twice as long. Flooders can also empty the stockpile, so that nonces are made on demand.
- Each flooder can cause twice an honest coordinator's work, so 21 can cause 42 times one lead's. That is small for ordinary payouts. It is
  not for a payout of a thousand inputs, or a long backlog, which a flood can make some seconds slower. We have not measured that.
- The background prices assume that a committee shares that work out. One member that had to coordinate a whole sweep would be held to the
  spare account and to what unsigned transactions earn again.
- The simulator has no links, so it does not see the meter. The tests with real processes do.
