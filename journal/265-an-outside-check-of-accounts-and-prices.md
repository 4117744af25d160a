# 265. An outside check of accounts, prices and the pace

A model that wrote none of the code ran release builds as real processes, under load and faults. **It found no loss, no wrong answer about money and no stall that lasted.** One alarm gave the wrong advice ([965](bugs/965-a-liar-shows-as-a-broken-path.md)).

The builds are A (`04deef48`), B (`270efe6d`, able to lie) and C (`dfb3159b`). **The check covers no code after C.** Up to eight federations shared three processors of a busy host, so only the times at 67-of-100 mean anything. All data was on a tmpfs, in the power cuts beneath ext4 on loop devices.

[This patch](265-scripts.patch) has our scripts, and our changes to the earlier testers'. They need those, and [entry 215's](215-scripts.patch). Nobody else has read them.

## The promises

They come from the README, the guide, and the pages on the API and the protocol.

| Promise | Judged by |
|---|---|
| P1 and P4: no coin is signed for twice. What is accepted is paid once, exactly, in order and within two minutes, and nothing else is | `guarded`, `lulls`, `gale`, the benchmark |
| A decision is for good and the same everywhere, and no read denies it | the same |
| Only the present spender pays, within the daily limit. All else takes a quorum, one announcement and the delay | `guarded` |
| A freeze holds until the next policy. A cancelled request is never paid | `guarded` |
| An order is paid once, a second request names the first, and a closed number is never paid | `guarded` |
| A price covers the priority fee and keeps within `max_fee`, also above `max_fee_rate`. Balances and statements add up | `guarded` |
| `expired` never comes early, and such a request is never paid | `guarded` |
| Proofs of decisions and credits check against the genesis file, and agree with the answers. A held deposit has none | `guarded` |
| P3: each deposit is listed once, and the same at every gateway | `guarded`, the upgrades |
| A freeze, a priority and a small account are served in a flood, and no debt of the pace outlasts it | `lulls` |
| `outlasted` is true just if service goes on, and without service the verdict is neither healthy nor a warning | `forecast` |
| Unsynced writes and cuts lose nothing confirmed, and nodes return unaided | `power.py`, `gale`, `guarded` |
| All that an earlier release stored reads as before | the upgrades |

Thirteen kinds of falsified record were each noticed, in runs 9202 and 9211.

**Not judged:** who goes first under overload, since our client was the bottleneck; exact prices; a handover's forecast; whether the verdict names the right slow node; pauses of accounts; a leader that censors; liars above seven signers; and an upgrade from rules 2, whose kept binary our scripts cannot found. CI plays that.

## Every run

`guarded` plays entry 215's rounds of kills, pauses, cut links, and old and empty disks. Six accounts race orders, approvals, cancellations, freezes and changes of spender meanwhile, and over 1,000 deposits are held. Lying signers reorder payouts and make false reports. In `gale` a replica lies to readers, and runs twice.

| Run | Build | Size | Result |
|---|---|---|---|
| `guarded 9201` | A | 1,169 requests | **failed by our script:** it encoded a Cancel wrongly, and read opening balances too late |
| `9202 --market --volumes` | A | 2,814, 2 handovers, 16 segments | held |
| `9205 --thin --margin --market` | A | 2,405 | held. Once a payout took 12.3 s |
| `9208 --liars --seven --market` | B | | **failed in round 2:** 13 nodes missed our 1 s for `/readyz`, and all said `ready` when asked with more patience. Six other federations ran |
| the same, beside two others | B | 1,771, 2 handovers | held, and showed bug 965 |
| `9211 --market --volumes` | C | 2,159, 2 handovers, 13 segments | held. With all replicas emptied, service took 11.9 and 17.2 s |
| `9212 --liars --market` | C, debug | 1,590, 2 handovers | held |
| `lulls` 9206; 9216 | B; C | 3,615; 9,419 | held |
| `forecast` 9204; 9215 | A; C | 12 and 6 losses, 4 not outlasted | held |
| `power.py` 9203; 9214 | A; C | 5 and 3 cuts | held |
| `gale 9207 --with liar,cuts` | B | 462 requests, a cut | **B4 failed** by rules 4's test for early payments. With the protocol's present rule, the same record holds |
| `gale 9213`, the same | C | 850, a cut | **R10 failed,** which expects no liar: in the end `replicas_absent` named the lying replica. All else that had evidence held |
| Upgrade from rules 4; from 3 through 4; from 4 | A; B; C | 1,951, 1,486 and 1,193 requests, and over 1,600 held deposits each | held |

Each upgrade came in a grace window with a replica down. A signer, a replica and a gateway then returned from disks of before that handover. Lists, statements, events, answers and cursors were compared, also after all had restarted.

### 67-of-100

`bench handover` with 40,000 coins and 200,000 depositors ran on a quiet host of 32 cores, once for each row and commit. `8b0b0a7f` has C's production code. Its own checker found all six correct, and none refused a request. The later commit sent more requests, and one run cannot rank the two.

| Faults | The wait at `9ec5af6b`, ms | At `8b0b0a7f` |
|---|---|---|
| Five providers, east lost, bursts of 1,000 | 2,370 | 2,101 |
| Regions, a deaf leader, 33 signers paused, bursts of 1,000 | 2,126 | 2,337 |
| All nodes killed, and one replica waived, bursts of 500 | 5,127 | 5,972 |

## The earlier testers' scripts

Of 93 we played 78, on A and, for second tries, on B. **73 held,** and those of bug 728 and P1 held on C too.

| Scripts | What happened |
|---|---|
| F2, Y6 | **Showed their bugs on the starved host:** 13 blocks for 12, and archives that lagged. Each held once on a calmer one, F2 with 12 blocks. Entry 165 saw the same of F2 |
| 206, 207, G3, G10, O2, O3, O9 | Failed or were not staged as they are, and held with the changes of entries 116 and 215 |
| O5, O7; S3 | Were not staged until `$PROVIDER` was set; `$CUSTODY_LIARS` |
| C3, C4 | Were not staged on the starved host, and held later |
| O6 | Failed as it is, and our first copy was not staged. With the guide's `replace-signer`, five of its six commands work. `init --sponsor` refuses, since the card has the old port and key |
| M1 with one vote | **Not staged** in two tries, whose set-up ran out of time |
| G2, G8; G6 | **Not staged:** they drive the old example bridge; it needs the lab's build of rules 2 |
| W2, W3, W18, P2, F12 to F17, 10, 45, 52, 94, 287 | **Not played.** All showed their bugs at `3cf1f59e` |

## A second reading of `await_mid_sweep`

Up to 500,000 coins it is as strict as at `3cf1f59e`: the same condition, within the same 180 s from its start. Only its last call to the ledger can overrun that. Above, it is milder by design, with 180 s for each further 500,000 or part of it. No step of CI has so many.
