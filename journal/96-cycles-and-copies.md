# 96. Cycles among modules, and copies

**The problem.** [Entry 81](81-three-crates.md) left twelve cycles among modules, and several things that seemed to exist twice.

**The decision.** Move each item that closes a cycle down to where it is needed. Join only what is the same logic. No rule, stored byte, message or route changes.

## The cycles

| Where | What closed it | Where that is now |
|---|---|---|
| `bulletin`: doorbell, peer port | `answer_only_rings` | `peer_port.rs` |
| `bulletin`: marshal, proposer | `digested`, with the engine's traits for a block | `engine_block.rs` |
| `bulletin`: node, rest | The two functions that take a `Node` | `resting.rs` |
| `eightfold`: field, plain | `FOLD`, `Words` | `plain.rs` |
| `federation`: 14 files | `Dust`, and a wrapper of `convert` in `rules.rs` | `motion.rs`; the wrapper is gone |
| `federation`: moves, reshape | `MOVE_WORTH` | `reshape.rs` |
| `federation`: published, vault | `Published` | `vault.rs` |
| `follower`: 6 files | `blocking`, `stamp`, `make_durable`, and `Federation::claim` | `files.rs`, `data_folder.rs` |
| `follower`: pages, store | `replace`, `names_in` | `files.rs` |
| `follower`: poller, progress | `STARTING_POLL` | `progress.rs` |
| `signer`: confirmation, step | `Confirmed` | `step.rs` |
| The checker: amendments, keys | `Terms` | `terms.rs` |

**The count sees only imports that name a module.** It misses those through a crate's root, such as `crate::State`. `State` holds its parts, and 47 files add methods to it, so these still depend on each other. The same holds for the 12 files that add to the follower's `Federation`. To end that, each part would need its own arguments in place of `&mut self`, which is a rewrite of the state machine.

## The copies

| Candidate | Verdict |
|---|---|
| Fair queues | Two stay. The gateway's hands out permits to tasks that wait, alternates between rank and age, and evicts nobody. The replica's has no tasks: it orders entries by rounds or bytes, and evicts by lot. They share one rule, that an author's waiting entries count as refused, which is a line in each. |
| Pollers | Signers and gateways already share `follower/src/poller.rs`. The gateway's `present.rs` only waits for it. A starting replica polls in `bulletin/src/replica/members.rs`, over the same `Asker`. That asks another question: it compares no hashes, and it lies below the state machine. It stays. |
| Transfers and withdrawals | They and addresses already had one handler, `decide`. It now has a module, `http/requests.rs`. Each route keeps a line that carries its schema. The reads differ: a transfer is final at once, while a settled withdrawal can be orphaned, and only withdrawals are listed backwards or with refusals. |
| `eventually` | The gateway's and the operators' tests use the harness's loop, through an adapter of one line each. They paused 25 and 100 ms where the harness pauses 50, so `poll_every` takes the pause. The limit stays 180 s. In the operators' tests it now also ends a look that is under way, which is stricter. The tests of `bulletin` and `follower` keep theirs: their limits are 120 and 90 s, and the harness depends on both crates. |
| A missing file | Three more places in the follower use `if_there`. |
| Writing a file whole | Three ways stay. Keys keep their owner under a lock, public files accept the same bytes again, and snapshots are not synced on purpose. |
| `lift` in `threshold` | The same three lines stand in `offsets.rs` and `batch/mod.rs`. Not joined, since that crate was being changed. |

## Comments

45 comments on switches said that a gain was not measured. That is still true: where such a comment gives no number, there is none. Each still says what the switch is for and when to turn it on.

## The size

Production code **grew by 25 lines**: each new module repeats some imports, which outweighs the 9 lines that `if_there` saved. The guess of entry 81, that tidying would gain a few hundred, was not borne out.

A search by name found no public item without a user, and one dependency that no test used. About 25 public items serve only the lab and tests, and 14 of them are in `chain`. Moving those to the lab would lower the count and remove nothing. The longest literal repeats in production are lists of fields, such as the commands' arguments and the frozen structs of rules 2.
