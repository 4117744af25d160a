# Reading the tree as a newcomer

Someone who had written none of it read the code, and changed what made it hard to follow. Behaviour was to stay as it was.
The reading found no bug.

## Found and changed

**Crates already depended only downward. Files inside them did not.** A file that imports `crate::X` hides where `X` lives, so
most circles showed only once re-exports were resolved. Nearly all had one cause: an error or a shared type lay in the
file that also put the parts together. It now has a file of its own, below its users.

| Crate | Files in circles | What moved |
|---|---|---|
| `gateway` | 13 | `error.rs`, `view.rs` and `shared.rs` came out of `node.rs`; `views/` is `answers/` |
| `ledger` | 11 | the coin set and a view of it are two files; errors lie with `rejection.rs` |
| `simulator` | 9 | `scenario/` is what a seed draws, `world/` is the data, and `play/` is what happens |
| `signer` | 7 | `link.rs`, `time.rs` and `step.rs` came out of `io.rs`; the relayer and the watcher no longer import the coordinator |
| `follower` | 6 | `config.rs` was a configuration, a loaded genesis, a recovery and an update |
| `keys`, `bulletin`, `threshold`, `federation`, `lab` | 2 to 4 each | one type or function each, such as `Coin` |

**Written twice.** Four node commands were one module four times, and `--json` was declared ten times. Two benchmarks lay in
the command line's crate and two in `lab`; all four are now in `lab/harness/src/bench`. `State::unretired_epochs` replaces a filter that
four crates repeated.

**Dead.** The compiler does not report unused `pub` items. Marking each `#[deprecated]` in a copy of the tree, and listing those
that never warn, does. That found 17 fields of RPC answers, about ten functions and constants, and with them two
dependencies. Five more dependencies are now for tests only.

**Words.** [architecture.md](../docs/architecture.md#words) now defines them. Names that needed their comment to be understood
were changed, for example:

| Was | Is |
|---|---|
| `Committee::quorum`, `slack` | `threshold`, `max_faulty` |
| `Books::balance` | `is_balanced` |
| `is_forlorn`, `stranded`, `majority_at` | `awaits_a_retired_key`, `to_move`, `agreed_summary_at` |
| `Patience`, in a replica | `SlowClock` |
| `to_the_end`, `sized`, `turns` | `uncancellable`, `block_if_long`, `txid_locks` |

## How we know that nothing else changed

The simulator's fingerprint covers a whole run. For 100 seeds (`cargo simulate --count 100`) it was the same before and
after the changes to `simulator`, `federation` and `signer`. Every `--help` page was compared: only the lines that describe
`--json` and `--config` differ. No fault test's limits, timing, workload or seeds were touched.

## Left, and why

- **`State`'s methods lie in 19 files that all import `State`,** and the stand-in's `Ledger` and the simulator's `World` are
  alike. One transition touches several concerns. Passing each its own part would make signatures longer and nothing clearer.
- **Four test worlds.** `federation` has ideal members and an ideal ledger, `signer` exact virtual time, `follower` a real
  replica, and `simulator` seeded faults. They share only about 15 lines that build a genesis file. Sharing those would change
  the federation's id, and with it what every seed does.
- **Several helpers named `eventually`,** and two proxies for lying replicas. Their pauses and limits differ, and are part of
  fault tests.
- **`lab::check`, `lab/outside` and the tests' own frame parsers repeat the product's logic.** That is their purpose.
- **`hex` beside `const-hex`.** The second also takes a leading `0x`, so either change would alter what is accepted.
- **`keys` writes files durably by itself,** so that it needs nothing from `service`, and `threshold` and `ledger` each have a
  small bounded decoder, since neither depends on the other.
- **Words that are part of a format:** `Planned.signer` is an epoch, the bulletin calls a position a height, and hash tags begin
  with both `ledgerline/` and `custody/`.
- **`Fault`** is a gateway's problem, and also something that a test inflicts.

## Not read

Some of `deploy/`, and part of what others landed during the reading.
