# Reviews and test runs

Each review, and each run of the fault tests that a decision or a claim rests on, has a row here, failures included. All of them are
the project's own work: nobody outside has audited this code. *Independent* means done by someone who did not write the code in question.

| Date | Commit | What was done | Result |
|---|---|---|---|
| 2027-01-05 | `db7eec5` | Independent hostile review of the planner, dust, seasoning, settlement, children and the relayer, by reading and with tests on the state machine | No panic and no breach of P1 found. Five ways for a depositor to get withdrawals refused or deferred, or a handover or payout stuck, each mended with a test that failed before ([giants](07-planner.md), [dust](11-dust.md)). Left open: [oversized withdrawals drain the reserve](08-raising-a-fee.md). The review missed [a bug in the relayer](19-coordinating-payouts.md) that the outside client found. With all six mended (`5478414`), 500 seeds each of `classic` and `hostile-ledger` passed, and all 24 planted bugs were caught |
| 2027-01-05 | `ecc9dcf` | One signer of five upgraded, under load, to a build with another fee rate; both builds' audits; `lab/gateway-checks/run`. By the author | The signer was named and stopped, its audit failed, and every withdrawal was paid ([details](rules-and-attestations.md#the-same-upgrade-now)). The gateway's checks passed |
| 2027-01-05 | `42e66cb` | The tests of `follower`, twice, at a load average of about 260 on 32 vCPUs | 9 of 22 failed in the first run, which took 38 s and whose output was not kept. All passed in the second, in 2 s, after a rebase. The cause is not known; a replica's flush of the whole file system at start is suspected |
| 2027-01-05 | `f6a4078` to `8d022f7` | Independent hostile review of the key handling: escrow and the early close, with their documents; checkpoints; the meter; attestations; key age, renewal, passphrases and salted nonces. All by reading, but for a throwaway test of 2,000 random 5-of-7 ceremonies on the state machine, with two liars, slow members, and up to two absentees that return. The cited papers were not at hand, and no real processes were run | No way to freeze, steal or veto a key was found. In the random ceremonies every honest member got its share of every key, none aborted without an absentee, and no abort named an honest member that was present. **Mended, each with a test:** (1) a frame was read before it was paid for, so each new link bought 512 kB of work on the thread that pays, and (2) a call of two units on the urgent lane bought the hashing of a whole sweep (`8d022f7`); (3) a generator that repeated itself let anyone compute an absentee's part of a dealing from two escrows, and (4) the time for checking escrows did not grow with the work, which was argued and not shown (`be2caf7`). **Mended in the documents:** a robbed operator was told to renew its keys on the same machine; spare cards do not age; the argument for several recipients is ours and not the paper's. **Left:** an honest dealer that a ceremony did not wait for is listed as `silent` (4 of the 2,000); a member that never confirms its shares keeps that ceremony's escrows in every snapshot |
| 2027-01-05 | `8ec32e3` to `789142a` | `simulate --profile hostile-ledger`, 300 or 600 seeds after each change to the children. By their author | Payouts were late or stuck in 18 of 300, then 7 of 300, then 1 of 600, and at last none of 600. The harness changed too in between, and now lets fees fall when an orphan has no output left for a child ([details](08-raising-a-fee.md)) |
| 2027-01-05 | `f6a4078`, `be2caf7` | Independent hostile review of the escrow and the ceremony's rules, with 2,000 random hostile ceremonies at 5-of-7 | Two findings, both mended and checked again ([details](03-key-generation.md)) |
| 2027-01-05 | before `6ab0c7e` | `cargo simulate --siege 10 --absentees`, by the author | 1 of 60 seeds aborted: the new scenario had three liars without share proofs under a `min_ready` that needed one, which is a known limit. With such lies kept to `min_ready` = t, 200 seeds passed |
| 2027-01-05 | before `e625762` | `misbehave/absentees.rs` at a load average of 200 on 32 vCPUs, by the author | One of the two failed: three "slow" members still had the previous ceremony to read, and missed the full dealing deadline. The test now lets them catch up between its two ceremonies, and then passed |
| 2027-01-05 | `fa41f45` | The ceremony tests of `misbehave/liars.rs` at a load average of 250; two minutes each of the fuzz targets `escrows`, `keygen` and `state_machine` | With 21 silent members key generation took 38.5 s, and the test allows 30. Checking was then made 2.4 times cheaper. The fuzzers found nothing (74,585 inputs for `escrows`) |
| 2027-01-05 | `bb73293` | `cargo simulate --profile thin-links --count 800`. By the author | All passed. A first version of its check had failed on liars' own links in 2 of 400 ([details](27-real-machines.md)). |
| 2027-01-05 | `09093a5`, and then `6946dc3` | `lab/chaos thin`, in a build without liars: seeds 1 to 3, and after the fix 3 to 7. By the author | Seed 3 **failed**: retries filled the gateways' links ([details](23-client-and-overload.md)). After the fix all five passed. |
| 2027-01-05 | `453ec3f` to `8b38746` | The hostile ledger's profile, on the planner before and after its rework. By the profile's author | 30 of 60 simulated seeds and 3 of 3 runs on real processes failed before. Afterwards it found seven more bugs and five faults of its own ([details](a-hostile-ledger.md)) |
| 2027-01-05 | `6947647` | `cargo simulate --profile hostile-ledger --count 1500`, `lab/chaos hostile 1 8 4`, `lab/simulator/plant-bugs` and `lab/outside/run`, with debug builds on a shared host. By the profile's author | All passed, and all 24 planted bugs were caught. Shortly before, `P4-no-stand-by-replaces-an-idle-lead` had gone unnoticed, since it no longer planted anything once several members could lead |
| 2027-01-05 | `789142a` | `lab/outside/run --tamper`, once, by the author of the children | 52 of 53 clauses passed. One of P2's failed: which dealers are counted or blamed, for one dealer of ceremony 1. The run ended there, before the tampering |
| 2027-01-05 | `789142a` | Five mechanisms of the children switched off at once, under `signer/tests/duties/rescues.rs`: the padding, the coins kept for top-ups, the coin taken along, the prepaid large payout, and publishing a child | The six tests that are there for them failed |
| 2027-01-05 | `99cf3d6` | Every scenario of `custody bench vault`, five seeds. By the author. `lab/outside/run` once, shortly before that commit | All correct, and nothing refused ([figures](../docs/performance.md#slow-ledgers-and-runs-on-the-bridge)). `fee-market` had 3,514 late withdrawals of 2.5 million, and `fee-market-climb` 58,210; a second run, after `789142a` and with the smaller pool, had none. The outside client's 53 checks passed |
| 2027-01-05 | `663ed2a` | The test with 21 silent members again, and the one that cheats 15 absent members, at a load average of about 100; the planted bugs in key generation; `lab/gateway-checks/run`. By the author | All passed, with key generation in 9.4 s among the silent |
| 2027-01-05 | `789142a` | `lab/outside/run --tamper` | One clause of P2 failed. The checker was wrong: it took a dealing that had missed the full deadline as timely. Mended in `663ed2a`, and the same record passes |
| 2027-01-05 | `662f148` | Independent review of the meter and of expiring keys | Two ways round the meter, mended in `8d022f7`, and two gaps in the documents ([details](18-what-a-peer-may-ask.md)) |
| 2027-01-05 | `8d022f7` | `bench handover --flood 21`, six runs on a quiet host. By the author | None had ended its handover at the limit of 80 s, so neither the waits nor the promises were checked ([details](18-what-a-peer-may-ask.md#measurements)) |
| 2027-01-05 | `a1e6e5d`, `1017c5b`, `42b0255` | Independent hostile review of `eightfold`, of every use of it, and of the escrow's tables. Limb bounds, formulas and digits by hand. Both secret jobs single-stepped in a small release program, comparing 0 with a random secret, and −1 with another. The stopwatch tests and 5,000 differential rounds on a busy host. The tests of `threshold` under each setting. No other architecture was built, only the code that its `cfg` selects | No wrong result and no difference of verdict was found. The instructions and their addresses were the same for the secrets compared. The largest t was 2.2, and 14.1 for `eightfold`'s control. A trap in both secret jobs was never reached under `public`. **Mended in `47cb265`:** one injected fault that gave infinity shifted an escrow's pads, and anyone could then compute a share from it; the dealer now stops. The test was a throwaway. **Also mended:** no test failed if a key off the curve was read as infinity (`8b749c3`), and no node said which arithmetic it used (`42b0255`, which was only read and tested). **Left, and documented:** one table is read by masked loads, and a fault that stays on the curve is not noticed |
| 2027-01-05 | `c780bb3` to `658259b` | Every change to a test, harness, checker or script, and the corrections to the new profiles, read by one who wrote none of them. Tests were compared by name; seeds' scripts by reading, not by running | Classic seeds of chaos and the simulator draw the same faults, liars and requests, under the same limits. Their deposits are larger, and their pool smaller, by the new defaults. **Looser, and restored:** the load's client had come to obey turns and to pause for 8 s, which eased every outage in classic chaos and the cluster tests. They have the old one back (`--on-503 insist`). **Looser, and not restored:** thin-link chaos keeps the gentler client, since seed 3 failed with one that retried every 2 s; SECURITY.md states that limit. The hostile ledger's profile stops its three-block clock while an orphan is off the chain, and lowers fees for one that P1 leaves no way to bump. It also strikes only a funded vault, and takes `liquidity_patience_ms` from the pace. The simulator's thin-link check exempts liars' own links. `--on-503 give-up` tries every gateway before it counts a refusal. **Looser, as the new rules demand:** the random histories pay into the reserve before dust is swept, and `one_vote_passes_every_payout_…` pays in the shortfall. The outside `dealers` clause lets a valid but unconfirmed dealing be left out, and `apart` lets a child add a top-up. The checker hears complaints only until the dealers are fixed. `a_stalled_ceremony_…` and the dashboard's rotation must need their absent member. **Gone with their mechanisms:** three tests of late complaints, five of hints, and eight of starvation, gulps, the ledger's fallback, taking turns, the early hedge and slowing pings; among them were the quick versions of chaos seeds 403 and 407. The rest are as strict or stricter |
| 2027-01-05 | `c29ddb4` | Independent hostile review of the bulletin's window, receipts and enquiries, of backoff, the gateway's turns and client, and the racing leads | Six faults, each mended with a test. A lying leader could keep all large entries out, lying sources could keep a reader for ever, and readers could hold the uplink ([details](14-log-flow-control.md)). With members all far apart, all 28 led, and each payout was submitted 28 times. A depositor could put every client's turn off by a minute, and the client outran its caller's patience. No wrong answer or unbounded memory was found. Still more is sent when things are slow, each within a bound: members ping every 300 ms while a payout is overdue, stand-bys join, and a client tries every gateway. The limits that stay are in SECURITY.md |
| 2027-01-05 | `75dc6b0` | The tests of `bulletin`, by their author, at a load average of about 235 on 32 vCPUs | `readers_on_a_thin_link_take_each_block_once…` failed once, and its output was not kept. The test is unchanged. A reader that had itself been held up could blame its source, which `8465836` mends; that this was the cause is a guess. It has passed in every run since |
| 2027-01-05 | `1017c5b` | With `CUSTODY_MIX_ARITHMETIC=1`, at load averages of 100 to 275: chaos small 1 to 3, medium 103 and full 42. `threshold`'s tests under all three settings. The stopwatch tests. A minute each of the fuzz targets `arithmetic` (50,392 inputs), `entries`, `escrows` and `signing`. By the author | All passed, and the stopwatch noticed only its controls ([details](eight-at-a-time.md#what-was-checked)) |
| 2027-01-05 | `42b0255` | Mixed chaos again, now that hints are back: small 1 and full 403. By the author | Both passed |
| 2027-01-05 | `c007487` | `cargo simulate --profile thin-links --count 1000`, and `custody chaos --seed 1` with the restored client and no liars. By that reviewer | Chaos passed. Seeds 26 and 830 **failed** just before the review's changes, and 26 after them: a member with a full link heard nobody, took itself for the lead, and ordered nonces from everyone. It now waits until a quorum answers. With that, all 1,000 pass, as do 600 classic seeds and 300 hostile ones. Seed 26, at 250 kbit/s with phases of 2 s, still aborts 22 ceremonies before it finishes |
| 2027-01-05 | `8641c47` | The outside checker's changes for its new profiles, read by one who did not write them | `backed` and `retired` now pass over coins that the log says are left, which is looser, but `retired` checks in exchange that those were not worth a sweep. `apart` is as strict |
| 2027-01-05 | `c326060` to `658259b` | `cargo test --workspace` on the main branch, eight times as the work landed, on 32 vCPUs at load averages of 50 to 370 | Four passed and four failed. Four tests failed because a commit had changed what they relied on, and a new one because it depended on the kernel's buffers; all were mended. One, `thorchain_q00t…`, failed once when a gateway answered a read with `catching_up` on the overloaded host; it is unchanged, and its cause was not looked into further |
| 2027-01-05 | `658259b` | Independent: the first runs of the extended `lab/outside`, seed 1 of each profile, at a load average of about 185 on 32 vCPUs | `faults` kept its 55 clauses and `lean` its 37, but one falsification of `lean` was too mild to be noticed, and was sharpened. `hostile` ended early on a call that the checker got wrong |
| 2027-01-05 | `658259b` | Independent: `lab/outside/run --profile hostile`, seeds 1 and 2 | Both **failed**: across a split, 51 and 39 payouts missed the three-block rule, and requests were turned away. That was a bug, mended in `5478414` ([details](independent-check.md#a-hostile-ledger-and-partitions)). One older clause was wrong about a move's child |
| 2027-01-05 | `658259b` with that fix | Independent: the same two seeds | The new clauses held. Two older ones **failed**, as the checker did not know of coins that are left. Once it did, the same records kept all 71 |
| 2027-01-05 | `da77d05` | Independent: `hostile` seeds 1 and 3 to 7 (6 at 40 requests a second), `lean` seeds 2 and 3, `faults` seed 1, and `--interface` | `lean` seed 3 **failed**: fees took the money that covered a lost deposit, and withdrawals stopped. That was a bug, mended in `c23fc24`. The other nine runs passed, and four of them were tampered with, every clause noticing |
| 2027-01-05 | `ce82b2c` | Independent: `hostile` seed 64 at 43-of-64 | **Not judged**: it was stopped after four minutes, to leave the machine to CI. Hardly anything was accepted in its last 130 s, and the log stood still for 58 s with one replica wiped. The likely cause is the checker's own relays, which then shared a saturated event loop with its clients (calls took up to 0.9 s). They now have a process of their own |
| 2027-01-05 | `c23fc24` | Independent, after the last fixes, once each: `lean` seed 3, `hostile` seed 2 and `faults` seed 1, all with `--tamper`; and `--interface` | All passed: 37, 71 and 55 clauses, every falsification noticed, and 122 checks of the interface |
| 2027-01-05 | `0f34967` | The restored client of the fault tests, read against that of `c780bb3` by one who wrote neither | As strict: the same loop, pauses and patience. A pausing request no longer holds one of the 20,000 slots, which can only add load. The thin-link profile of chaos and `bench handover` still use the client that obeys its turns, so nothing tests a thin link under clients that do not |
| 2027-01-05 | `c23fc24` | Independent: `hostile` seed 64 at 43-of-64, with 40,000 coins, 50 requests a second and 81 faults | **Incomplete**: it was stopped after five minutes, to leave the machine to CI, just after its second rotation (the faults had aborted two attempts). The log and the ledger were then read from the nodes' disks by hand. P1 (45,634 coins), P2, the clauses on a hostile ledger (1,146 payouts, 15 absent members), solvency and alarms held. No request got two different decisions. 10,510 withdrawals were paid in order, and the longest wait was 56 s. Ten clauses did not hold on the cut record: the last round of questions was never asked, and transactions planned in the last seconds were unsent or unsettled. Healing, the lists and the search of the disks were not checked at this size |
| 2027-01-05 | `a2cc236` | Full chaos, seeds 42, 403 and 407, with liars, once each on machines of their own (AMD EPYC): with 4 vCPUs and IFMA, and with 8 and `CUSTODY_ARITHMETIC=library` | All six passed, in 398, 253 and 324 s, and in 346, 174 and 342 s. Every request was accepted. The longest waits were 51, 72 and 36 s, and 33, 18 and 32 s |
| 2027-01-05 | `a2cc236` | `bench handover --attach` on 74 machines in four regions, 21 runs: delays only, capped links, a burst of deposits, loss, slow disks, regions cut off, a power loss at all replicas, paused nodes, and 21 flooders | No promise was broken, and nothing was refused. Eight runs missed their target for the wait, two of them at 20 Mbit/s by about 2 s ([figures](../docs/performance.md#a-machine-for-each-node)) |
| 2027-01-05 | `a2cc236` | `.ci/run`, from a clone, on 32 vCPUs of AMD EPYC with IFMA | Passed, in 1,422 s, with most builds cached |
| 2027-01-05 | `75b6bd0` | The independent outside check at 43-of-64, to its end this time: `lab/outside/run --profile hostile --seed 64 --signers 64 --replace 3 --coins 40000 --rate 50 --block-ms 1000 --depth 6 --phase-ms 10000 --seconds 60`, unchanged, beside a run of CI | All 71 clauses held. The longest wait from acceptance to the ledger was 40.7 s |
| 2027-01-05 | `c23fc24` | `cargo test --workspace` on two vCPUs, built beforehand | All 640 tests passed, in 11.5 minutes |
| 2027-01-05 | `f0a6483` | `.ci/run` again, after the last fix, on 30 of those vCPUs | Passed, in 1,426 s |
