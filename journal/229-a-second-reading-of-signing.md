# 229. A second reading of signing

A model that wrote none of it read these changes, and ran nothing. **It found no fault of safety.**

| Files | Verdict |
|---|---|
| `sessions/attempt.rs`, `sessions/team.rs` | A team may name members that await a poll, but each member still decides for itself. A stall makes every missing member of every open team a suspect, and that doubles with each relapse in ten minutes. No test plays a long time on noisy machines |
| `peers.rs`, `roles.rs`, `pace.rs`, `urgent.rs`, `watcher/mod.rs` | They decide only who asks, whom, and when |
| `held.rs`, `signing.rs` | No answer leaves sooner than before. A refusal comes later |
| `links/secure.rs`, `links/mod.rs` | Frames and their counters are as before |
| `shell/gate.rs` | After an idle spell, a sweep's first 250 ms count as having room |
| `planner/turns.rs`, `conformance/batches.py` | They agree |
| `tests/duties/providers.rs` | Stricter. The turns that one test times have moved from the fifth to the third, and are still four |
| `tests/duties/signing.rs` | It follows the longer wait, and now checks both sides of it |

The same check of entries 225 and 226 found no fault. It noted that a liar can say that it gives way, and then keep the term. It did not cover the tables of entry 228, `outbox.rs` or `peer_port.rs`.
