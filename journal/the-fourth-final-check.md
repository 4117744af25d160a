# The fourth check after the last fixes

More fixes followed [the third check](the-third-final-check.md), so someone who had written none of the system repeated it. The last
change to a node is **`88af1ab`**. The programs were built at `bf6e260`, which differs from it only in documents and `lab/gateway-checks`.

Each test ran once, with the same limits, workloads and seeds as before, on virtual hosts with 8 vCPUs (AMD EPYC) that did nothing
else. Chaos, the outside check and the simulator are unchanged since then. Four seeds are new: 205 for the outside check, and 9241,
9377 and 9613 for full chaos.

**No run failed, and none broke P1 to P5. But again no host was slow, and on 4 vCPUs a full run
[still fails now and then](20-scheduling-sweeps.md#on-a-starved-host).**

## Results

| Command | Seeds | Result |
|---|---|---|
| `lab/outside/run --signers 64 --replace 3 --coins 40000 --rate 50 --block-ms 1000 --depth 6 --phase-ms 10000 --seconds 60` | 201–205 | all 52 clauses hold five times; 153 faults, 13,775 paid, longest wait 9.7 s |
| `lab/outside/run` | 31 with `--tamper`; 32 | all hold, and all 52 falsifications are noticed |
| the same with `--signers 16 --replicas 7 --rotations 3` | 33 | all hold |
| with `--rate 400 --gateways 2` | 34 | all hold; 10,522 paid |
| with `--signers 4 --replace 1 --rotations 5 --depth 2` | 35 | all hold |
| with `--signers 10 --replace 10 --coins 30` | 36 | all hold |
| `lab/outside/run --interface` | | 122 of 122 |
| `lab/chaos small`, five at a time | 2, 3, 3001–3043 | 45 of 45; 1,260 faults, longest wait 28 s |
| `lab/chaos medium`, two at a time | 103, 501–507 | 8 of 8; 224 faults, 27 s |
| `lab/chaos full`, one to a host | below | 24 of 24; 336 faults, 30 s |
| `cargo simulate --count 2500` | from 0, 2500, 5000, 7500 | none of 10,000 failed; 15.7 s with at most n − t faulty |
| `cargo simulate --siege 64 --count 16` | 0–15 | none failed; 4.7 s |
| `--test misbehave`, each test with 64 signers alone on its host | | 6 of 6. With 21 silent or lying dealers the key activated within 20.6 s. With 21 lying signers the old one retired 68 s after activation, and no wait passed 4.0 s |
| `lab/fuzz/run 600` | | 12 targets, no failure in 83 million inputs, of which 39,296 were whole histories |

The outside check's waits run from acceptance, and those of chaos from the scheduled send. In chaos, each of the 16 kinds of fault hit
each of the 7 phases, and all 19 lies were told. Liars got 310,480 answers to requests without a mandate, and all were refusals.

## How much of the 180 s was left

The 180 s start when the last fault ends, which we reckon from its planned length. *Host* is the time that eight
`custody bench signing` took at once, in the same build, just after the run. Less is faster.

| Full seed | Left now | Left on `470990f` | Grace to retirement | Host |
|---|---|---|---|---|
| 39 | 132 s | 121 s | 63 s | 4.1 s |
| 42 | 135 s | 111 s | 63 s | 4.7 s |
| 206 | 136 s | 120 s | 60 s | 3.8 s |
| 401 | 143 s | 137 s | 51 s | 3.7 s |
| 402 | 114 s | 95 s | 83 s | 5.9 s |
| 403 | 128 s | 112 s | 70 s | 3.6 s |
| 404 | 129 s | 121 s | 76 s | 4.4 s |
| 405 | 158 s | 128 s | 48 s | 5.4 s |
| 406 | 124 s | 122 s | 77 s | 4.6 s |
| 407 | 143 s | 148 s | 62 s | 4.9 s |
| 408 | 136 s | 136 s | 67 s | 4.9 s |
| 409 | 144 s | 140 s | 54 s | 3.6 s |
| 410 | 131 s | 142 s | 67 s | 5.3 s |
| 411 | 147 s | 155 s | 69 s | 5.0 s |
| 605 | 127 s | 134 s | 72 s | 5.5 s |
| 701 | 136 s | 122 s | 61 s | 3.5 s |
| 702 | 152 s | 149 s | 54 s | 4.1 s |
| 703 | 159 s | 154 s | 46 s | 3.8 s |
| 8117 | 154 s | 156 s | 44 s | 4.9 s |
| 8263 | 155 s | 150 s | 43 s | 4.4 s |
| 8549 | 156 s | 153 s | 38 s | 5.0 s |
| 9241 | 140 s | | 58 s | 5.1 s |
| 9377 | 116 s | | 80 s | 5.7 s |
| 9613 | 123 s | | 82 s | 5.2 s |

The least is 114 s. Over the 21 seeds that both rounds share, the median left is 136 s in both, on hosts of about the same speed
(medians of 4.6 and 4.8 s). So this round's changes show neither gain nor loss here. The host on which seed 407 once failed took 11.1 s.

## Promises that are new

P1 to P5 are worded as before, and neither checker has a clause for any of these. Tests that are named below were read here, and not run.

| Promise | What checks it |
|---|---|
| a node waits for a dying predecessor, and is refused in one line by a live one | unit tests in `service/src/predecessor.rs`, on made-up statuses; `operating/mistakes.rs` for the refusal. **No test has a real dying process;** that was [tried by hand](a-dying-predecessor.md). Every restart here succeeded, but the wait is silent, so we cannot say that one needed it |
| a signer that has stopped keeps its folder until its process ends | `signer/tests/stopping.rs` |
| a gulping reader stays caught up | `a_gulping_reader_takes_every_waiting_answer_before_it_pauses`, which tests the one step and not the loop that calls it. No run here reads whether a starved signer is caught up |
| `missing` and `shortfall` say what a deep reorganisation has lost, and paying in the shortfall covers it | `federation/tests/federation/missing.rs`, against a sum taken from the ledger. **Nothing while nodes fail:** chaos and the outside check reorganise only above the settled height, and the simulator, which goes deeper, reads neither |
| the API, `status`, the audit and the dashboard show those two, a `stranded` transaction and an `orphaned` withdrawal | [by hand only](what-is-missing.md#left-open). The API's fuzzer holds answers to the schema, but meets no deep reorganisation |

In the eight runs whose seeds are new in this check or the last, we read `signer_starved` from five or six signers every 3 s. Some were
starved in 51 of 373 readings, and in every run but 8263. So gulps did happen in runs that both checkers passed.

## The API fuzzer's check

The fuzzer's `not_a_server_error` failed on the `503 catching_up` that a gateway owes while the log stands still. Its first replacement
[could pass vacuously](review-of-the-fourth-round.md#the-tests-that-changed). Since `bf6e260`, `lab/gateway-checks/hooks.py` sends the request
again for up to 60 s. We ran Schemathesis 4.32.5 with that hook and the options of `lab/gateway-checks/main.py` against a stand-in server.

| The stand-in answers | The run |
|---|---|
| 200 | passes |
| 500: always, once, with the code `catching_up`, or after one `catching_up` | fails |
| `503 busy`, or a 503 with no code or no JSON | fails |
| `503 catching_up` for ever, to every input or only to some | fails, in about 128 s |
| `503 catching_up` six times, and then 200 | passes; the original fails |
| `503 catching_up` to every first try | passes; all 128 second tries had the same method, path and body |
| a 200 that breaks the schema | fails |
| **`503 catching_up`, and then a 200 that breaks the schema** | **passes** |

So it can no longer pass vacuously: every input must get an answer below 500, as before. It excuses only a `catching_up` that ends within
60 s, whatever caused it. One gap is left. The three checks against the schema see the first answer, so that to a request which was sent
again is judged by its status alone.

## Promised, but not checked

All that [the last list](the-third-final-check.md#promised-but-not-checked) has. No chaos run drew `busy` this time either. The planted
bugs, the power cuts, the benchmarks and `lab/gateway-checks` itself were not repeated here. And no test checks:

- the wait for a real dying process;
- that a starved signer stays caught up, on real processes;
- `missing`, `shortfall`, `stranded` or `orphaned` as a client sees them, or while nodes fail.
