# One client, which hedges when a gateway is silent and not when the log is slow

## The problem

There were two clients. The library's, which `custody account` used, waited 5 s for a stalled gateway and ignored `Retry-After`. The
benchmark had a better one of its own, so its figures were not a user's. That one still sent every other request to a far or dead gateway,
and gave it 750 ms. With a gateway paused or cut off, those 750 ms were most of the worst wait.

## Options

| When to send a request to a second gateway | Verdict |
|---|---|
| after a fixed 750 ms | kept only as the last resort, against a gateway that answers probes and sits on requests |
| after the usual time of an answer | not built. In regions that is about 400 ms, so a hedged wait is near 1 s. And when the log is slow every request is late, so all would be sent twice |
| always, to two at once | not built. It doubles what replicas receive |
| **when the gateway fails a probe that needs nothing of the log** | chosen. It tells a dead gateway from a slow log in about 150 ms, and the same probes find the nearest |

A budget holds hedges to a tenth of the answers, after the first 500. The price is 20 small probes a second from a client that has
requests open, and up to 15 for a client that sends only one. [docs/api.md](../docs/api.md#a-good-client) has the rules.

## Results

`custody bench handover --network regions --signers 7 --coins 2000 --depositors 10000 --seed 2 --victim g1`, with `--gateway-choice in-turn` (the old habits) and
`nearest` side by side, at `eec7814`. One run each, on 32 vCPUs of AMD EPYC that were shared with builds and other tests, at a load average of 70 to 100.
So they show a direction, and are no claim for the full size.

| Worst 5 s p99, ms (median wait) | In turn | Nearest |
|---|---|---|
| no fault | 636 (445) | 602 (436) |
| `--fault pause-gateway`, the near one | 1,312 (475) | **654** (433) |
| `--fault kill-gateway`, the near one | 607 (425) | 602 (418) |
| `--fault cut-west`, with the far one | 1,482 (697) | 1,458 (631) |

An earlier set, at a load average of 140 to 360, had 2,052 against 1,388 for the pause, and 1,724 against 1,278 for the cut.

We expected a large gain when the west is cut off, since no request goes there any more. In the second set there was none in the worst 5 s.
The west also holds a replica and two of the seven signers, and we did not find out which of them costs the time.

The benchmark's one client stands for an exchange that keeps its client. A depositor who sends a single request learns the nearest gateway during the call for the
status that comes first. Chaos and the tests still start each request at the next gateway, dead or not, since that is the harder case.
