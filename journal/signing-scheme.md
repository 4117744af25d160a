# Signing: our own FROST3, on library arithmetic

## The problem

A handover moves 40,000 coins, and each needs a signature from 43 of 64 signers, who must go on paying withdrawals
meanwhile. Whatever one signature costs, summed over all signers, the sweep costs 40,000 times.

## Options

CPU time for one verified signature at 43-of-64, over all signers and the coordinator, encoding included. 32 vCPUs, Xeon
at 2.3 GHz, shared with other builds (load average 19). The last three rows are one run of
`cargo run --release --manifest-path lab/peers/Cargo.toml`.

| | ms | Ours ÷ theirs | A sweep, in core-seconds |
|---|---|---|---|
| `wsts` 14.0.2 (preliminary study; not run again) | 459 | | 18,400 |
| `frost-secp256k1-tr` 3.0.0 | 124.9 | 0.02 | 5,000 |
| `schnorr_fun` 0.13.0 | 9.17 | 0.31 | 367 |
| ours, in requests of 200 | **2.86** | | **114** |

`frost-secp256k1-tr` is the best known, and we would rather have used it. But it gives each signer its own binding
factor, so every signer decodes and multiplies all 43 nonces: the total grows with t². In FROST3 the coordinator adds the
nonces up, and a signer does one multiplication. `schnorr_fun` works that way too, but does not follow BIP 445, works out
the Lagrange coefficient for every signature, and sends compressed points. We gave it its fastest path, which skips
checking partial signatures, and did not charge it for encoding the set of signers.

So the protocol layer is ours, follows BIP 445, and is held to its vectors. The cost is that nobody has audited it.

## Where the time goes

`custody bench signing --batch N`, in ms for each signature, at about the same load:

| Messages in a request | Nonces | Answers | Coordinator | Total | Bytes |
|---|---|---|---|---|---|
| 1 | 1.75 | 1.78 | 0.11 | 3.64 | 14,749 |
| 3 | 1.74 | 1.51 | 0.11 | 3.35 | 13,373 |
| 47 | 1.74 | 1.40 | 0.11 | 3.25 | 12,728 |
| 100 | 1.74 | 1.07 | 0.11 | 2.91 | 15,500 |
| 200 | 1.73 | 0.90 | 0.11 | 2.74 | 15,491 |
| 1,000 | 1.73 | 0.69 | 0.11 | 2.54 | 15,482 |

In requests of 200 it is 0.76 ms at 11-of-16, 1.14 at 17-of-25 and 9.8 at 86-of-128. The fall from 48 messages on is
[the batch check of nonce points](checking-nonce-points-in-batches.md).

## Smaller choices

- **No cache of Lagrange coefficients.** The preliminary study said that we would need one for each signer set. But sets
  change from one request to the next, and a signer needs only its own coefficient, once for each request. All that a
  signer does once for each request comes to 9 µs (the first row against the third). A cache would need a bound and an
  eviction rule, to save part of that.
- **Uncompressed points on the wire.** In the study's prototype, run again here, compressed points make a signature cost
  3.54 ms against 2.80, because each needs a square root to read. They would save 40% of the bytes.
- **Verify the sum, blame only on failure.** Checking 43 partial signatures takes 3.8 ms, more than the whole signature.
  Blame looks only at the first message that fails, so a liar costs the coordinator that once for each request.
- **Nonces know neither key nor message**, so they can be stocked before a payout exists, and a payout takes one round
  trip, in which a signer spends 41 µs. We give up the BIP's optional mixing of the share into the nonce, which softens a
  weak generator. A restored memory image would repeat nonces with or without it.
- **The nonce's type is the rule.** `SecretNonce` has no constructor but the random one, no `Clone` and no serde, and its
  one reader takes it by value. Two compile-fail tests keep it so.

## What we left

Nonces are now 63% of the cost: two constant-time multiplications of the generator, 20 µs each. In the study's prototype,
run again here (load average 2), their share of a signature was:

| | ms |
|---|---|
| `secp256k1` 0.29, which `bitcoin` brings: our choice | 1.73 |
| `k256`, normalised in batches | 1.79 |
| `secp256k1` 0.31 | 1.51 |
| `secp256k1` 0.33, which blinds afresh at each call | 3.63 |
| `secp256k1` 0.33, through its C interface | 1.37 |

Sharing one inversion across a batch is not enough to let `k256` win. The newer libsecp256k1 would
save 8% of a signature, or 13% with `unsafe`, for a second copy of the library that handles secrets. That is 9 to 14
core-seconds a sweep, and the 8% comes free when `bitcoin` moves to that version. We did not try a multiplication table of
our own: constant-time code for nonces is the last thing to write by hand.

## Later: nonces are salted, and timing was measured

Nonces rested on the system's generator alone. BIP 445 mixes in the share, but ours are made before their key is known: a new key's proof uses nonces that were
ordered before it existed. Stocks for each key would have undone that, and the stockpile too. The member's encryption key opens all its shares, so it is as secret as any of
them, and goes in instead. A secret alone does nothing against a generator that is stuck, so a counter, the log's position and the clock go in as well. A restored memory image
restores nonces that are already made, so it stays forbidden.

Our own sums of products, batch check and check of nonce points agreed with libsecp256k1 in 20,000 rounds each of awkward inputs. Timing, from one run on AMD EPYC
under heavy load, where a t above 10 is a leak:

| | Runs | Largest t |
|---|---|---|
| partial signature | 3,000,000 | 0.3 |
| secret times the generator | 200,000 | 1.8 |
| secret times a point | 100,000 | 2.4 |
| a multiplication in variable time, as a control | 20,000 | 2,301 |

A busy host hides small leaks, so Valgrind's answer is worth more: no branch or address in `sign` depends on the share or a nonce.
[docs/cryptography.md](../docs/cryptography.md#our-curve-code-and-timing) has the commands.
