# Curve arithmetic, eight at a time

## The problem

A signature at 43-of-64 cost 2.1 to 2.4 ms of CPU, and a sweep needs 40,000. Two thirds of that was making nonces, and a quarter was the
signers' check of each nonce point. Making nonces ahead of time hid the cost, but did not remove it: a cold sweep took 6 to 13 s.

Nearly all of this work is many independent multiplications. AVX-512 IFMA multiplies eight 52-bit numbers at once, and neither of our libraries uses it.

## Options

Figures are from a host with 32 vCPUs of AMD EPYC, shared with builds and other tests. They are CPU time in ms, from three alternating runs of
`custody bench signing`. Single runs are up to a fifth apart.

| | Signature | Nonces | Answers | Coordinator | Key generation, a member |
|---|---|---|---|---|---|
| before (`c780bb3`) | 2.08, 2.07, 2.38 | 1.43 to 1.61 | 0.54 to 0.66 | 0.09 to 0.11 | 21 to 22 |
| `eightfold` for everything (`auto`) | **0.57, 0.48, 0.52** | 0.15 to 0.19 | 0.25 to 0.29 | 0.07 to 0.09 | 15 to 16 |
| for public values only (`public`) | 1.99, 2.35, 1.84 | 1.51 to 1.98 | 0.26 to 0.28 | 0.07 to 0.09 | 22 to 26 |
| the libraries, with hints deleted (`1017c5b`) | 3.40, 2.89, 2.78 | 1.49 to 1.85 | 1.19 to 1.43 | 0.10 to 0.12 | 28 to 38 |

Beside `schnorr_fun`, by `cargo run --release --manifest-path lab/peers/Cargo.toml`, with one run of each. The target was 0.08.

| `CUSTODY_ARITHMETIC` | Signature | `schnorr_fun`'s | Ratio | Key generation, a member |
|---|---|---|---|---|
| `auto` | 0.45 | 8.55 | **0.05** | 16.9 |
| `public` | 1.74 | 8.55 | 0.20 | 18.6 |
| `library`, as it is now | 2.17 | 8.78 | 0.25 | 27.0 |
| `library`, with hints deleted | 3.36 | 9.51 | 0.35 | 22.3 |

Key generation's figures are too noisy to say more than that `auto` is the fastest. Checking an entry's signature takes, in µs, by
`cargo run --release -p threshold --example batch` (the median of three runs):

| At once | 1 | 2 | 8 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|---|
| `eightfold` | 34 | 24 | 6.7 | 6.3 | 5.9 | 5.9 | 5.9 |
| the libraries, and our batch check from 16 on | 34 | 34 | 35 | 29 | 19 | 12 | 10 |

## Decision

[`eightfold`](../crates/eightfold/src/lib.rs) does all that it can by default, secrets included. Keeping secrets out of it gives up most of the gain, since
nonces are most of the cost. That is a custodian's choice, so it is [one setting](../docs/cryptography.md#arithmetic), and members need not agree on it.

- **A job is a list of independent sums,** one in each slot, and not one random combination. So each entry gets an exact verdict, and a forged one does not slow its block.
- **The formulas are complete.** They take more multiplications than Jacobian ones, but an attacker who chooses points finds no special case.
- **Blinding** doubles the cost of a secret times a point (90 µs for eight, against 44), which only key generation pays. With the generator it adds
  one vector to each call. Blinds come from the thread's generator and change no result, so seeded tests replay as before.
- **All working values are on the stack,** so that one wipe finds them. For that, an inversion is shared by 128 points at most.
- **A single product stays in libsecp256k1,** since a whole vector costs more.

## We have more curve code than before, not less

We meant to delete the [hints](checking-nonce-points-in-batches.md), the batch check and the multi-scalar multiplication. None of them runs where `eightfold`
does. But a processor without it, which includes every ARM, would check entries two to three times slower, and escrows 2.4 times.

We did delete the hints in `1017c5b`, guessing from their old entry that a signature would cost a fifth more. It cost a third more, and the answers, which a sweep
waits for even when its nonces are ready, took twice as long. They are back. Only a coordinator without `eightfold` sends them, so other requests are a third
smaller. In a mixed federation, a signer without it pays the higher price when its coordinator has it.

Whole handovers showed the loss too, on 32 idle vCPUs without IFMA. At `794ab90`, which had no hints, the sweep took 4.6, 5.7 and 5.6 s, against 2.8, 3.0 and 3.8 s for `c780bb3` in turn
with it. The worst 5 s were 147, 177 and 168 ms against 125, 139 and 177. With hints back, [`a2cc236` sweeps as fast as `c780bb3`](../docs/performance.md#on-one-host-without-ifma), in 3.3 to 3.4 s, though its worst 5 s is still about 30 ms longer.

| Lines, without comments, attributes and tests | `c780bb3` | Now | Of those, run with IFMA |
|---|---|---|---|
| `eightfold` | | 502 | 502 |
| `multiscalar` (33 lines are the escrows' tables) | 137 | 170 | 0 |
| `hints.rs` and `batch` | 104 | 155 | about 65 |
| total | 241 | 827 | about 570 |

Another 120 lines, in `arithmetic.rs`, choose between the two. If processors without IFMA stop mattering, about 260 lines can go.

## What was checked

- Differential tests, a fuzz target and chaos with mixed nodes: [verification](verification.md) has the runs.
- **Timing.** Welch's t for a fixed secret against random ones was 0.6 with the generator, 1.3 with a point, and 1.4 with a point and no blinding. A control
  that differs by a few additions gave 19.7, and 10 counts as a leak. That is one processor and one compiler. Valgrind cannot run these instructions.
- **An independent review** single-stepped the release build, and found the same path and addresses for every secret that it tried. It found that a fault
  which zeroes a value gives infinity, and that making an escrow then skipped that point, shifted every later pad, and so revealed a share. `47cb265` stops the node instead.
  It also found that the compiler turns one table's choice into masked loads, and that no node said which arithmetic it used.
- **Not run:** any processor but this one. We built the other architectures' branch by inverting its `cfg`, and ran `threshold`'s tests on that.
