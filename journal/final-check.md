# The check after the last fixes

Someone who had written none of the system repeated the fault tests on **`423d709`**. Each ran once, with its limits and
workload as committed, on hosts with 8 vCPUs (AMD EPYC) that did nothing else.

**No run broke P1 to P5. One chaos run of 65 failed:** full seed 42 again did not retire its old key in time. It is open.

## Results

| Command | Seeds | Result |
|---|---|---|
| `lab/outside/run --signers 64 --replace 3 --coins 40000 --rate 50 --block-ms 1000 --depth 6 --phase-ms 10000 --seconds 60` | 101, 102, 103 | all 38 clauses hold; 96 faults, 9,617 paid, longest wait 11.1 s |
| `lab/outside/run` | 11 with `--tamper`; 12 | all hold, and all 38 falsifications are noticed |
| the same with `--signers 16 --replicas 7 --rotations 3` | 13 | all hold |
| the same with `--rate 400 --gateways 2` | 14 | all hold; 10,817 paid |
| `lab/outside/run --interface` | | 115 of 115 |
| `lab/chaos small`, five at a time | 2001–2045 | 45 of 45; 1,260 faults, longest wait 25 s |
| `lab/chaos medium`, two at a time | 103–106, 301–304 | 8 of 8; 224 faults, 26 s |
| `lab/chaos full`, one to a host | 3, 15, 39, 42, 201–208 | **11 of 12**; 166 faults, 43 s |
| `cargo simulate --count 5000` | from 0, and from 5000 | none failed (`b9990001bfbfb339`, `d2fdf07be3ede0fc`); 17.9 s with at most n − t faulty |
| `cargo simulate --siege 64 --count 16` | 0–15 | none failed (`527071f6e2dc8078`); 5.5 s |

The outside check's waits run from acceptance, and those of chaos from the scheduled send. All 298,351 requests of the
chaos runs were accepted.

## The failure: `lab/chaos full 42 42`

It says `waited 180 s for the phase Retired`, as it did [before](chaos.md). The checker and the audit found nothing, no
node stopped, all 13,491 requests were accepted, and none that was paid waited more than 34 s. The run was not repeated.

| Full seed | Liars | Partial signatures (the sweep needs 1.7 million) | Grace to retirement |
|---|---|---|---|
| 202, 207 | 2, 3 | 2.4, 2.1 million | 66, 77 s |
| 3, 15, 203, 204, 205, 208 | 6 to 13 | 2.3 to 2.9 million | 59 to 95 s |
| 39 | 13 | 3.3 million | 93 s |
| 201 | 10 | 2.6 million | 137 s |
| 206 | 13 | 3.7 million | 188 s, about 20 s inside its limit |
| **42** | 8 | **5.3 million** | **not after 200 s** |

What the run's report and logs show:

- **The signers were working, and most of the work was wasted.** They made some 26,000 partial signatures a second, like
  the runs that passed. The load average, read once in mid-sweep, was 246.
- **It was probably still moving.** Snapshots shrank from 2.99 to 2.43 MB in the last minute that has them, as they would
  while sweeps settle. Nobody has seen this seed end on such a host, so "slow, not stuck" remains an inference.
- **Wrong answers are not the main waste.** Coordinators logged 74 after the grace phase began. At 43 signers and 200 inputs
  each, that is at most 0.64 million of the 3.6 million in excess.

The rest must be sessions that were abandoned or duplicated, which the logs do not record. Two guesses, neither tested:

1. One liar gives out nonces and never signs, and one signs late. A coordinator suspects such a member only after 120 s, or when it drops
   a sixth session (`coordinator/peers.rs`, `attempt.rs`). Until then its debt ranks below having nonces in stock.
2. This seed restarts up to 66 signers as the sweep begins, which forget whom they had caught and what they had signed. On a
   starved host honest owners then look silent, and heirs sign the same sweeps again.

Counting sessions by how they end would tell these apart. This is a debug build with 74 nodes on 8 vCPUs; the same seed has
passed on 32.

## Tests that their authors changed

| Change | Was the test wrong? | As strict? |
|---|---|---|
| `56c3cb1`: starting a node waits for its command line | Yes. It took a live node for dead | Yes. The wait ends if the child exits, so a real crash is still seen |
| `8e2d193`: killing a node waits for its last thread | Yes. It started a node while the old process still existed, which a supervisor does not do | Yes, but chaos no longer meets the node's own wait for the lock, which the same commit raised to 5 s, and no test has a lock that is let go meanwhile. By hand: a node starts when it is held for 3 s, and exits with 1 when it is held for 8 |
| `8e2d193`: chaos keeps 500 requests open, where it kept 7,500 | Yes. The test ran out of its own descriptors | **No, a little weaker.** See below |
| `c57483b`: the outside checker accepts a report made before its epoch was active | Yes. protocol.md takes reports from the running ceremony's members | Yes. It still takes a threshold of one committee that had been activated, and votes after that committee's end no longer count. The falsified record is still caught |
| `2e4dae0`, with `3f888c9`: clients pause 1 s after `busy` or `overloaded` | Yes. They ignored the API's `Retry-After`. It followed a benchmark's collapse, not a failed fault test | As strict in what it judges: fault tests never give up, and no limit moved. The first five pauses are longer, so a client that ignores `Retry-After` is now left to the outside check |

**The cap of 500** (5% of `ulimit -n`, over two gateways) is reached after 10 s of outage, and 50 of the 65 runs had a longer
wait. It has two effects:

- A queued request's time is reported but not judged: P4's two minutes run from acceptance, and the client's 180 s from its
  leaving the queue. So we judged it here. From the scheduled send, no wait in any run passed 44 s.
- Gateways come back from an outage to 500 open requests, not to all that fell due. Chaos cannot reach their bound of 2,500.
  The outside check has no cap, but it has no partitions either, and even at 400 a second it drew no `busy`.

To be as strict again, chaos needs its clients' relays in a process of their own, and should fail on `wait_max_ms`. ([Done since](chaos.md#clients-without-a-cap).)

No other fault test has been weakened since the first check; `c74f089` and `f399bba` only add cases or follow the code.

## Promised, but not checked from outside

The outside check's clauses still match SECURITY.md and `docs/`, and every test that SECURITY.md names in full exists.

| Promise | What checks it |
|---|---|
| 503 `busy` beyond 2,500 undecided requests or 512 streams, and `Retry-After` (api.md) | no test; the surge benchmark meets the first |
| no core dumps (SECURITY.md) | no test |
| a final block, and the anchor, survive a power cut | nothing that ran here; the tests only tear files |
| `overloaded`, and the bounds on connections | the project's own tests |
| liars, partitions, rolled-back disks, twins, wrong clocks | chaos and the simulator, which share the project's checker |
| P1 and P5 under a forked bulletin; `trust` naming a key or checkpoint | the simulator and the follower's tests |
| a *lying* replica or gateway, which SECURITY.md's adversary includes | nothing that ran here: in chaos they crash, lag and lose disks, but only signers lie |
| the votes to release a deposit and to pass a payout; fee-paying children | the project's scenarios |
| no secret in memory or on a link | `misbehave/secrets.rs`, not repeated here |
| anything against Bitcoin Core's daemon | nothing, as SECURITY.md says |
