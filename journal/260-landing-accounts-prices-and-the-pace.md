# 260. Landing accounts, prices and the pace

## Less compiling in CI

**The aim of 30 minutes on a new machine is not shown.** The last landing took 2,162 s there, and tests have been added since. CI is bound by processors: we saw 4% idle in mid-run. These builds took this much processor time from nothing, on a crowded host:

| Build | s |
|---|---|
| the liars, with the planted bugs | 4,170 |
| the release; the production binary | 2,810; 2,400 |
| the fuzzers; the lints; the simulator | 2,900; 1,220; 780 |

None of these changes was timed by itself:

- The production binary is built once, as the guide installs it, and every test of operating gets that one. Only `.ci/release` and the earlier releases still call `cargo production`.
- Earlier releases start from that build's dependencies, and `cargo-deny` is built without optimizing.
- Builds that few steps need run in idle time, and only those steps wait for them. **They are slow there:** two earlier releases took 1,433 s.

The largest lever left is that the liars' build compiles every dependency again.

## What failed

| Step | Cause | Mend |
|---|---|---|
| `lints` | an unformatted line in a workspace of its own | formatted |
| `recorded_rules` | the rules had changed | recorded |
| `seeds`, 84413 | stocks of nonces filled thin links after each aborted ceremony | [entry 230](230-fewer-sessions.md). The test is unchanged |
| `gateway`, pruning | it demanded `archived` where a gateway now proves the expiry | [entry 241](241-the-maximum-deadlines-and-sponsors.md) |
| the dashboard, in the second run | a death just after a restart marked survivors | [bug 960](bugs/960-a-death-after-a-restart-marked-survivors.md) |

## Second readings

These are by reading alone, by a model that wrote none of them.

- `check/mod.rs` and `check/deposits.rs` run the same checks side by side. `false_snapshots.rs` forges the same fault in the new encoding. `limits.rs` follows a deleted rule, and has two more tests.
- The outside clause on deferrals is **milder:** it allows one at 11 unsigned payouts, where it was 12, or beyond five full ones, whatever the account and the queue's time. It is stricter on the rest after parts and on the backlog. It restates the planner, and is no frozen judge.
- We found no fault in `outbox.rs`, `codec.rs` or the wire's tables. Nobody has read `peer_port.rs`.
