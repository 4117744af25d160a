# Ten times the coins

**Problem.** 400,000 coins took 106.6 s to sweep, 18 times as long as 40,000, where 11 times are allowed. Nothing in a sweep is
worse than linear. The ratio comes from the small case: its [nonces are made ahead](a-quieter-sweep.md), and the large one's mostly
were not. A profile of 40,000 coins from funding to retirement, on a busy Xeon, put about 35% of all nodes' processor time
in making nonces, and 14% in checking the coordinators' nonce points.

## What we changed

- **The stockpile follows the vault** (`a038223`), up to 524,288 nonces where it was 131,072. A member now makes t for every n coins
  and an eighth more, not one for each coin. That is a quarter less to make. It is enough because [teams are now
  fixed](20-scheduling-sweeps.md#among-liars) and share the work evenly; with n − t members away, the last quarter is made on demand.
- **The window of unsettled sweeps** (`90a1704`) was six ledger blocks. At a depth of six, nearly all of that is mined and waiting
  for confirmations, so by arithmetic a long sweep could fill only about three quarters of each block. It is now six more than the depth.
  We did not measure this by itself.
- Checking nonce points gained from [the faster multiplication](a-cheaper-request.md) that requests needed.

`custody bench handover`, on 32 vCPUs (EPYC, hyperthreads) that ran nothing else. The first two rows ran in turn:

| | Sweep, s | Signers' CPU in the handover, s | Largest signer, MiB |
|---|---|---|---|
| 40,000 coins, `f779fcb` | 4.1, 4.9, 4.3 | 173, 181, 161 | 139, 137, 141 |
| 40,000 coins, `2dc2e86` | 3.4, 4.9, 2.9 | 136, 164, 123 | 138, 135, 138 |
| 400,000 coins, `2dc2e86` | 77.0, 74.8, 66.6 | 2,023, 1,951, 1,805 | 222, 232, 233 |

**Both got faster, and the ratio got worse.** We had expected the larger stockpile to be full by the rotation. But 64 signers need
about a thousand core-seconds for it, half a minute of the whole host, and the benchmark rotates 5 s after the coins have settled.
A federation that has held its coins for a minute is ready, so `--warm-up` now measures that case too.
[docs/performance.md](../docs/performance.md) has both. We did not change the default, which would have hidden the miss.

## Making nonces cheaper: not done

A nonce is two multiplications of the generator by a secret. In µs each, on a Xeon, by a thread's own CPU time:

| `secp256k1` 0.29, which `bitcoin` brings | 0.31 | 0.33, which blinds again after each call | 0.33's C library, called directly |
|---|---|---|---|
| 19.9 | 16.9 | 42.0 | 15.6 |

A second copy of libsecp256k1 in the binary would save 15%, or 22% with `unsafe` code, of work that is normally done before a
handover begins. We did not think that worth an auditor's time. Adding table entries in affine coordinates, many nonces at once,
might halve the cost, as it did for public values. But it would be constant-time code of our own on the very secrets whose leak
gives away a share. Secrets meet points only inside libsecp256k1, and that stays so.
