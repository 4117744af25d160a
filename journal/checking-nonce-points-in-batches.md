# Signers check nonce points in batches

## The problem

The first version (`94e8b0a`) cost 3.24 ms a signature at 43-of-64, and `custody bench signing` put 1.41 of that in the
signers' answers. Nearly all of it is one multiplication, `R = R1 + b·R2`, which all 43 signers repeat after the
coordinator has done it. They cannot take its word: a coordinator that chooses `R` can forge signatures from concurrent
sessions. But checking many such equations at once can be cheaper than solving each.

## Options

The coordinator sends each `R` along, and the signer checks one random combination of all the equations. Time for one
signer to answer one message, in µs, from `custody bench signing --signers 16 --batch N` (32 vCPUs, Xeon at 2.3 GHz; load
average 9, so single figures are a few µs off):

| Messages in a request | 4 | 16 | 32 | 64 | 100 | 200 | 400 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| Check with `k256`'s `lincomb_vartime` (`2903777`) | 47 | 36 | 38 | 36 | 36 | 36 | 37 | 46 |
| Check with Pippenger's method (`c1fe2f8`) | 78 | 44 | 34 | 27 | 25 | 23 | 19 | 18 |

Computing each point with libsecp256k1 takes 33 µs at any of these sizes but the smallest. (Both commits check only from
48 messages on; set `MIN_BATCH` to 1 to repeat the table.)

We wanted the first row to win, since it is one library call. It never beats computing the points: it builds a table for
each point, so only the doublings are shared. Neither library offers the bucket method to Rust, so the second row is about
50 lines of ours, on `k256`'s group law. We tried digit widths of 3 to 8 bits at each size; the rule in `multiscalar.rs`
is the best or next to it.

The preliminary study's prototype had promised 15 µs, but that was for 1,000 messages, and a sweep asks for about 200.

## Decision

Pippenger's method, from 48 messages on. At 200 messages the answers fall from 1.41 to 0.90 ms, and a signature from 3.24
to 2.74 (15%). Traffic rises from 12.7 to 15.5 kB a signature. Payouts are smaller, and do not change.

This puts code of ours on the path that guards the key, so we kept its reach small:

- It sees only public values.
- A hint cannot change an answer. If the check fails, the signer computes the points itself, so its partial signatures are
  BIP 445's either way. That also covers a nonce at infinity with no special case. A lying coordinator makes a request cost
  a signer about 1.6 times what it did without hints.
- The weights are hashed from everything that they test, as in BIP 340's batch verification, so signing needs no
  randomness. A test makes two errors cancel under the honest weights; it fails if the hints are left out of that hash.
- The sum is tested against the library's at every digit width.

## Later

[Eight at a time](eight-at-a-time.md), computing a nonce point costs less than checking it. Hints are now sent and checked only on processors that cannot do that.
