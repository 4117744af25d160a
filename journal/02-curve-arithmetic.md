# Curve arithmetic: eight at a time where the processor can, and in batches where it cannot

## The problem

Two costs set the federation's speed. A sweep needs 40,000 [signatures](01-signing-scheme.md), and each cost 3.24 ms of CPU at 43-of-64 in
our first version (`94e8b0a`). And every follower checks the signature on [every request](24-cost-of-a-request.md). Nearly all of both is
many independent multiplications on the curve, and our libraries do them one at a time. But any arithmetic of our own is unaudited code on
the path that guards the key. We took three steps, each only after the libraries had lost.

## First step: check nonce points in a batch

The signers' answers were 1.41 of the 3.24 ms. Nearly all of that is one multiplication, `R = R1 + b·R2`, which all 43 signers repeat after
the coordinator has done it. They cannot take its word, because a coordinator that chooses `R` can forge signatures. But it can send each
`R` as a *hint*, and a signer can check one random combination of all the equations. This is one signer's time for one message, in µs, from
`custody bench signing --signers 16 --batch N` on a Xeon at 2.3 GHz. Computing each point with libsecp256k1 takes 33 µs.

| Messages in a request | 4 | 16 | 32 | 64 | 100 | 200 | 400 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| Check with `k256`'s `lincomb_vartime` (`2903777`) | 47 | 36 | 38 | 36 | 36 | 36 | 37 | 46 |
| Check with Pippenger's method (`c1fe2f8`) | 78 | 44 | 34 | 27 | 25 | 23 | 19 | 18 |

We wanted the first row to win, since it is one library call. It never beats computing the points, because it builds a table for each. So
the second row is about 50 lines of ours, used from 48 messages on. Our prototype had promised 15 µs, but that was for 1,000 messages, and a
sweep asks for about 200. There a signature fell from 3.24 to 2.74 ms, and its traffic rose from 12.7 to 15.5 kB.

This code sees only public values. If the check fails, the signer computes the points itself, so a hint cannot change an answer, and a lying
coordinator only makes a request cost 1.6 times as much. The weights are hashed from everything that they test, so signing needs no
randomness.

## Second step: check requests in a batch

libsecp256k1 has no batch verification, so we used the same method for requests (`e2f18ef`). A follower that is behind takes all the blocks
that have arrived as one batch, so it gets cheaper just when its host runs out. Three quarters of a signer's cost for a request was still
this check: 22 µs of point additions and 9 of square roots. So `4d3fd2d` made two more changes. The gateway works out the two y coordinates
once, and the entry carries them as hints, in 64 more bytes. And points are added in affine coordinates, where 256 divisions share one
inversion. These are µs for each signature, from `cargo run --release -p threshold --example batch` on the Xeon.

| At once | 1 (libsecp256k1) | 16 | 32 | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|---|---|
| the first batch check | 38 | 48 | 41 | 33 | 28 | 24 | 22 | 20 |
| affine additions, first version | 38 | 38 | 31 | 27 | 24 | 22 | 21 | 20 |
| as landed, with hints | 38 | 27 | 21 | 17 | 14 | 11 | 9.7 | 8.7 |

We expected affine additions to halve the cost of the sum. The first version gained a fifth at 128 signatures and nothing at 1,024, and a
better way to add up the buckets brought that to a third. We did not build the endomorphism, which by our count would save a sixth at most.

At first these hints were only advice, and a follower took the root itself if one was wrong. A test that no changed byte opens an entry
failed, and it was right to. Anyone could have altered an entry, and made every follower do the slow work. Since `b507df7` an entry with
wrong hints is junk.

## Third step: eight at a time

Making nonces was now two thirds of a signature, at two multiplications of the generator for each signer. No library did much better. This
is their share of a signature in our prototype, in ms.

| | ms |
|---|---|
| `secp256k1` 0.29, which `bitcoin` brings: our choice | 1.73 |
| `k256`, normalised in batches | 1.79 |
| `secp256k1` 0.31 | 1.51 |
| `secp256k1` 0.33, which blinds afresh at each call | 3.63 |
| `secp256k1` 0.33, through its C interface | 1.37 |

A second copy of libsecp256k1 would have saved 8% of a signature, or 13% with `unsafe`, which is not worth an auditor's time. We twice ruled
out code of our own as well, since it would handle the very secrets whose leak gives away a share. We made nonces
[ahead of time](21-nonces-and-priorities.md) instead. That hid the cost without removing it, and a sweep with no nonces ready took 6 to 13
s. The way out was AVX-512 IFMA, which multiplies eight 52-bit numbers at once, and which neither library uses.

We built `eightfold` on it (`1017c5b`). These figures are from a host with 32 vCPUs of AMD EPYC, shared with builds and other tests. They
are CPU time in ms, from three alternating runs of `custody bench signing`. Single runs are up to a fifth apart.

| | Signature | Nonces | Answers | Coordinator | Key generation, a member |
|---|---|---|---|---|---|
| before (`c780bb3`) | 2.08, 2.07, 2.38 | 1.43 to 1.61 | 0.54 to 0.66 | 0.09 to 0.11 | 21 to 22 |
| `eightfold` for everything (`auto`) | **0.57, 0.48, 0.52** | 0.15 to 0.19 | 0.25 to 0.29 | 0.07 to 0.09 | 15 to 16 |
| for public values only (`public`) | 1.99, 2.35, 1.84 | 1.51 to 1.98 | 0.26 to 0.28 | 0.07 to 0.09 | 22 to 26 |
| the libraries, with hints deleted (`1017c5b`) | 3.40, 2.89, 2.78 | 1.49 to 1.85 | 1.19 to 1.43 | 0.10 to 0.12 | 28 to 38 |

We compared it with `schnorr_fun`, by `cargo run --release --manifest-path lab/peers/Cargo.toml`, with one run of each. The target for the
ratio was 0.08.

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

## The choice

[`eightfold`](../crates/eightfold/src/lib.rs) does all that it can by default, secrets included. Keeping secrets out of it gives up most of
the gain, since nonces are most of the cost. That is a custodian's choice, so it is [one setting](../docs/architecture.md#arithmetic), and
members need not agree on it.

- **A job is a list of independent sums,** one in each slot, and not one random combination. So each entry gets an exact verdict, and a
  forged one does not slow its block. Large blocks [now try a combination first](#fourth-step-a-random-combination-eight-buckets-at-a-time).
- **The formulas are complete.** They take more multiplications than Jacobian ones, but an attacker who chooses points finds no special
  case.
- **Blinding** doubles the cost of a secret times a point (90 µs for eight, against 44), which only key generation pays. With the generator
  it adds one vector to each call. Blinds come from the thread's generator and change no result, so seeded tests replay as before.
- **All working values are on the stack,** so that one wipe finds them. For that, an inversion is shared by 128 points at most.
- **A single product stays in libsecp256k1,** since a whole vector costs more.

## A wrong guess: that the first two steps could go

We meant to delete the hints, the batch check and the multi-scalar multiplication. None of them runs where `eightfold` does. But a processor
without it, which includes every ARM, would check entries two to three times slower, and escrows 2.4 times.

We did delete the hints in `1017c5b`, guessing from the first step's figures that a signature would cost a fifth more. It cost a third more,
and the answers, which a sweep waits for even when its nonces are ready, took twice as long. They are back (`42b0255`). Only a coordinator
without `eightfold` sends them, so other requests are a third smaller. In a mixed federation, a signer without it pays the higher price when
its coordinator has it.

Whole handovers showed the loss too, on 32 idle vCPUs without IFMA. At `794ab90`, which had no hints, the sweep took 4.6, 5.7 and 5.6 s,
against 2.8, 3.0 and 3.8 s for `c780bb3` in turn with it. The worst 5 s were 147, 177 and 168 ms against 125, 139 and 177. With hints back,
`a2cc236` sweeps as fast as `c780bb3`, in 3.3 to 3.4 s, though its worst 5 s is still about 30 ms longer.

So our curve code grew from 241 lines to 827, of which about 570 run on a processor with IFMA. Another 120 choose between the two paths. If
processors without IFMA stop mattering, about 260 lines can go.

## Fourth step: a random combination, eight buckets at a time

At 20,000 requests a second, each entry's own equation was still a third of what [a request costs](24-cost-of-a-request.md#third-attempt) a signer. So from
192 entries on, `eightfold` adds up the buckets of the second step's batch check (`2efd936`). That needed no new job and no new formula, since a bucket is a list of points to
sum. A batch that fails is checked again entry by entry, so a forged entry makes its block cost about 1.6 times what it did. These are µs for each signature, by the same example, on a busy host.

| At once | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|
| each entry's own equation | 5.9 | 5.9 | 5.9 | 5.9 | 5.9 |
| combined, first version | 9.4 | 6.7 | 4.9 | 4.1 | 3.8 |
| combined, once points were read without closures | | | | | 3.4 |

By counting additions we had expected 2.2. The additions are under a third of the time. The rest is turning bytes into limbs for each addition, sorting into buckets, and hashing.

## What we checked

- The sums and both batch checks agreed with libsecp256k1 in 20,000 rounds each of awkward inputs. `eightfold` has differential tests, a
  fuzz target, and [chaos runs with mixed nodes](verification.md#reviews-and-runs).
- For timing, Welch's t for a fixed secret against random ones was 0.6 with the generator, 1.3 with a point, and 1.4 with a point and no
  blinding. A control that differs by a few additions gave 19.7, and 10 counts as a leak. That is one processor and one compiler. Valgrind
  cannot run these instructions.
- One of us who had not written it single-stepped the release build, and found the same path and addresses for every secret tried.
  That review found that a fault which zeroes a value gives infinity, and that making an escrow then skipped that point, shifted every later
  pad, and so revealed a share. `47cb265` stops the node instead. It also found that the compiler turns one table's choice into masked
  loads, and that no node said which arithmetic it used.

## Does it still stand?

Yes. It has run on only one model of processor. We built the other architectures' branch by inverting its `cfg`, and ran the tests on that.
