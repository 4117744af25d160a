# The shorter guides

The manual had grown to 84,000 words, because each fix added its sentence to a page. Founding a federation took five pages, and the README had 2,049 words.

We rewrote each page for one reader, since trimming would have kept facts in several homes. Routine work is in `operating.md`, alarms in `runbook.md`, clients' rules in `api.md`, and the lab in `testing.md`. Upgrading, leaving, renewing keys and archiving moved out of the runbook, since no alarm starts them. The runbook's table of alarms went: each entry names its codes. All 84 command blocks that tests run are unchanged, byte for byte.

We dropped what `--help`, a configuration's comments, the API's schema or an error message already says. The old pages are at commit `52375878`. What follows had no other home.

## Operating

- Replicas in four regions gave worst waits of about 0.5 s, and up to 1 s as a leader failed. Within 20 ms of one another they gave about 0.3 s, with a third more overhead in payouts.
- A signer needs 20 kB/s to its Bitcoin node, and 4 kB/s for each submission under way.
- A payment to the reserve that could cost more to spend than it brings, under 36,250 sat by default, adds nothing.
- In `peers` and `follower.replicas`, an entry lapses when an amendment replaces that card.
- These leftovers may be deleted: `unproven-…` once a replica is ready, `log-N.disputed`, the archive's `drafts-…`, and `index-5.damaged-…`.
- A trusted snapshot that a cut leaves makes a rebuilding gateway start there. Delete it where a gateway has the whole archive and should keep the whole past.
- An audit whose `--progress` has passed a cut on the dropped branch must begin afresh.
- A block that an audit has `not_compared` need not be innocent: a threshold can invent a block and have custodians rewind it, and its credits stand.

## Clients

- A gateway that gives no quote counts, for `custody account`, as asking for 200,000 sat, since it may be the only honest one.
- At a gateway that started from a snapshot, `deposits` begins with those that were held then. A cursor among those works only at gateways that started from the same one.
- After the upgrade from rules 2, statements and searches have their own `history_after`, which falls as the gateway works back through its events.

## Figures

With greedy parties on 16 idle vCPUs, seeds 1 to 3 of `d9ec6fa` had a worst p99 of 1,784, 2,541 and 1,797 ms, and their controls 395 to 424. One control of older code had 12,050, which we cannot explain.

`custody bench recovery --replicas 1` (3-of-4, five million withdrawals, a busy host of 32 vCPUs) had a killed signer sign again in 3.2, 2.9 and 2.3 s, and a wiped one in 5.8, 5.7 and 4.3 s. That read 1.6 GiB of log over loopback, which would take 14 s at 1 Gbit/s.

## Further figures of the benchmarks

| Figure | Is |
|---|---|
| `slowest.*` | when the longest-waiting request reached each stage; and the longest gap in the log, disk sync and pause of the host during its wait |
| `log_bytes`, `log_bytes_per_s` | the log's entries; and its growth under load, with headers and certificates |
| `signer_received_bytes` | what the average signer received over the span, without TCP and HTTP headers |
| `replica_received_per_log_byte` | the most that a replica received, divided by `log_bytes` |
| `refusals`, `retries` | the 422s, and the times that requests were left undecided, by reason |
| `surge.sent`, `.turned_away`, `.accepted_p99_ms` | of the requests due during the surge: how many, how many were never told 200, and the waits of the others |
| `surge.backlog_served_s` | from the surge's end until less than one second's work is still waiting to be accepted |
| `surge.accepted_each_second`, `.accepted_per_s`, `.accepted_least_per_s` | the requests that the log accepted in each second, from the surge's start until the backlog was served; their mean; and their least |
| `surge.accepted_best_per_s` | the best rate of acceptance over any five seconds |
| `surge.accepted_unpaid` | requests of the whole run that were told 200 and not paid. Any makes the run incorrect |
| `surge.normal_ms`, `.recovery_s` | twice the p99 before the surge; and from when the backlog was served to the last request that was turned away or waited longer than that. It is `null` if waits never became normal |
| `signers_unmeasured` | signers that did not answer at the end of the span, and so are missing from the signers' figures |
| `schedule_lag_p99_ms`, `send_lag_*_ms` | how late the benchmark signed a request, and sent it. Both are part of the waits |

## Profiles

| `cargo simulate --profile` | `lab/chaos` | Plays |
|---|---|---|
| `thin-links` | `thin` | links of little capacity. Give new simulated seeds `--real-deadline` |
| `hostile-ledger` | `hostile` | fee rises, evictions, pins, dust and slow blocks. Payouts must be mined within `fee_patience_blocks` of the last upset, handovers must end, and the reserve must last |
| `greedy` | `greedy` | a member, replica, gateway, account and outsider that take all they can. No honest request may be refused. Waits grow over fourfold, against a target of two |
| `braked` | `braked` | transfers, the outflow limit and pauses |
| `amendments` | `amend` | faults around amendments |
| `heirs` | `heirs` | a payment to the first key after all its holders have left |
| `cut` | `cut` | the loss of the log |

## What the checks cannot see

The history checker misses a signature that was never submitted, unless a liar asked for it. The scan for secrets finds one only where it lies whole. Configurations and a Bitcoin node's JSON are not fuzzed.

## Constant time

These compare our arithmetic with the libraries, time it, and run it under Valgrind. `CUSTODY_MIX_ARITHMETIC=1` gives a devnet's nodes each kind of arithmetic in turn. The quick tests run the vectors of BIPs 340, 341, 374 and 445.

```sh
DIFFERENTIAL_ROUNDS=20000 cargo test --release -p threshold --lib -- differential hostile_hints
cargo test --release -p threshold --lib -- --ignored --nocapture --test-threads 1 stopwatch
cargo test --release -p threshold --lib --config "target.'cfg(all())'.runner='valgrind -q'" -- --ignored --test-threads 1 valgrind
```

```sh
custody bench signing [--signers 64 --threshold 43 --batch 200]
cargo run --release --manifest-path lab/peers/Cargo.toml     # beside two other libraries
```

## What went wrong for others

Each case has a test whose name begins as shown, so `cargo test --workspace hashi_890` runs one.

| Where | What happened | Test | In `crates/` |
|---|---|---|---|
| Hashi #890 | a stale refill reused nonces, and leaked shares | `hashi_890` | `signer/tests/duties/signing.rs` |
| Hashi #380 | an output could be credited twice once its record expired | `hashi_380` | `federation/tests/federation/deposits.rs` |
| Chainflip #3248 | the check on a commitment's length was dropped | `chainflip_3248` | `federation/tests/federation/ceremony.rs` |
| Chainflip #3222 | an empty vault stalled a rotation | `chainflip_3222` | `federation/tests/federation/planner.rs` |
| Chainflip #5211 | rotations overlapped | `chainflip_5211` | `federation/tests/federation/governance.rs` |
| Chainflip #6063 | only a transaction's largest output was credited | `chainflip_6063` | `federation/tests/federation/deposits.rs` |
| Chainflip #5291 | coins two keys old are discarded | `chainflip_5291` | `federation/tests/federation/deposits.rs` |
| sBTC #1285 | a key rotated in that some signers lacked | `sbtc_1285` | `federation/tests/federation/ceremony.rs` |
| sBTC #1114 | a coordinator could start key generation at will | `sbtc_1114` | `federation/tests/federation/governance.rs` |
| sBTC #1374 | a withdrawal could be both refunded and paid | `sbtc_1374` | `federation/tests/federation/withdrawals.rs` |
| Serai's specification | a copied ephemeral key turns a complaint into a leak | `serai` | `threshold/tests/threshold/keygen_attacks.rs` |
| THORChain, vault q00t | members left during a migration, and the vault froze | `thorchain_q00t` | `lab/custody/tests/cluster/scenarios/absences.rs` |
| THORChain, vault mca3 | stuck for 35 hours, probably on halted chain daemons | `thorchain_mca3` | `lab/custody/tests/cluster/scenarios/absences.rs` |
| keep-core #3812 | funds moved into a wallet that was itself retiring | `keep_core_3812` | `federation/tests/federation/planner.rs` |
| Fedimint #5453 | a "replacement" chose other inputs, so both could confirm | `fedimint_5453` | `federation/tests/federation/planner.rs` |
| Fedimint #233 | withdrawals were accepted against unconfirmed change | `fedimint_233` | `federation/tests/federation/withdrawals.rs` |
| Fedimint #5274 | a fee-bumped deposit was missed | `fedimint_5274` | `federation/tests/federation/deposits.rs` |
| ckBTC | a low fee, and later an oversized batch, stuck withdrawals | `ckbtc` | `lab/custody/tests/cluster/scenarios/ledger.rs`, `federation/tests/federation/withdrawals.rs` |
