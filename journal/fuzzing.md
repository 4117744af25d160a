# Fuzzing behind the signatures

**Problem.** Nearly every byte that a node reads is covered by a signature or a hash. A fuzzer that only mutates bytes
fails that check at once, and never reaches the code that a lying member or a damaged disk would.

**Choice.** Each target makes valid inputs when it starts, and signs or hashes a mutated input anew wherever an attacker
could. `signing` replays to a whole signer what three honest peers said to it. `state_machine` reads its input as a list of
things that happen, and reuses the world of the state machine's own tests, with its checks after every block.

It is one program, built by plain cargo, and a wrapper around `rustc` instruments only our crates. `cargo fuzz` would
instrument every dependency, curve arithmetic and consensus included, and link twelve programs. We did not measure it.

## The long run

`lab/fuzz/run 600`: ten minutes of processor time each, on 32 vCPUs (Xeon, 2.3 GHz) at a load average of 100 to 280. Edges are
libFuzzer's count in our crates and the generic code that they instantiate.

| Target | Executions | Edges |
|---|---|---|
| `api` | 16,470,712 | 1,237 |
| `blocks` | 2,945,423 | 3,328 |
| `entries` | 8,344,092 | 4,925 |
| `files` | 9,130,487 | 3,765 |
| `keygen` | 13,793,697 | 610 |
| `ledger_rpc` | 5,611,430 | 6,012 |
| `link` | 1,937,828 | 1,717 |
| `log` | 6,163,692 | 999 |
| `signing` | 129,939 | 3,708 |
| `snapshots` | 3,679,697 | 4,365 |
| `state_machine` | 28,829 | 10,841 |
| `transactions` | 6,838,358 | 2,859 |

`state_machine` is slow, as it signs for real, so we counted the events of 600 of its inputs: 907 activations, 978 aborts,
413 halts, 306 resumes, 321 passed payouts, 276 releases, 239 children and 53 retirements. It makes no true complaint, and
agrees on no checkpoint. It is the target that would gain most from hours instead of minutes.

## What it found

- **A snapshot with a damaged length ended the process**, after 11,556 executions. `imbl` allocates for as many map entries
  as the bytes claim, here a terabyte, and `postcard` caps that claim for lists but not for maps. No outsider could reach
  it, since a node parses only a snapshot whose hash it trusts, but `State::restore` promises an error. Maps now go through
  `decode_map`. The test is `a_huge_length_anywhere_in_a_snapshot_allocates_nothing`.

Nothing else in the system failed. The targets themselves were wrong three times, in ways worth remembering:

- `signing` ran for minutes without ever signing: its payout was two seconds old, so the signer waited for a ledger node
  that the target does not have. Its seeds now assert that they end in a signature, and edges rose from 2,734 to 3,708.
- `ledger_rpc` hung on a request to mine 66,612 blocks. We first blamed the ledger, but a served one stops when its caller
  hangs up. The target had called it outside a task, where it never yields to a timeout. Its row is from after that fix:
  14 minutes, in three processes that shared a corpus.
- `log` died silently in about one start of 24, of SIGPIPE from the replicas that make its seeds. `lab/fuzz/run` now ignores it.
