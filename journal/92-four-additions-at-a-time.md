# 92. Four additions at a time

**The problem.** Without IFMA a signature at 67-of-100 cost 1.64 ms on the timing host, against a target of 1.4, and that [bounds every sweep](71-the-hard-case.md#the-roofline).
Additions of points were 47% of it, sorting into buckets 8% and inversions 6%. The call to the kernel for each nonce was already gone.

All times here are thread CPU time on another host: an EPYC of family 26, under a load of about 100 on 32 vCPUs, with `CUSTODY_ARITHMETIC=portable`.

## The result

`custody bench signing --signers 100 --batch 165`, five runs of each in turn, in ms:

| | `a412f7b8` | `e98a08ad` |
|---|---|---|
| a signature | 1.36, 1.29, 1.79, 1.35, 1.30 | **0.99, 1.03, 1.01, 1.17, 1.11** |
| key generation, for each member | 45.8, 46.5, 67.3, 47.1, 50.8 | 36.9, 39.5, 39.5, 42.0, 43.9 |

By the medians a signature takes 24% less, and key generation 16%. The worst pair gained 13% and 11%. Three runs of the same loop in a small program gave 1.49, 1.83 and 1.51 before, and 0.94, 1.13 and 1.50 after.

**The timing host was not measured for this entry.** The same ratio would make 1.64 ms into 1.25. But the gain comes more from the kind of instructions than from their number, so it may differ there.

## Each change by itself

Forty runs of each in turn, with three members and requests of 165, weighed as for 67. Each row adds to those above. The time is the median of the forty ratios. Instructions are Callgrind's, for one member and one message.

| Change | Time | Instructions |
|---|---|---|
| none | 1.000 | 211,600 |
| Additions by AVX2, look-ups by `vpshufb`, and buckets without a branch. They were written around one new interface, and not timed apart | 0.753 | 192,800 |
| Our own inversion | 0.725 | 191,200 |
| A point is kept as its checked bytes, and not serialised again for each hash | 0.688 | 183,100 |
| Buckets keep their memory between rounds, which is within the noise | 0.680 | 181,200 |
| Left out: filling the buckets [one place at a time](92-place-by-place.patch), for the cache | 0.692 | 180,000 |

By the same measure, requests of 1 and of 3 messages are unchanged, those of 8 take 0.87 and those of 48 take 0.70. With IFMA a signature takes 0.95, and with `library` 0.96.

- **[Entry 65](65-affine-arithmetic.md) did not build products by AVX2,** since they would take as many instructions as `mulx`. Its count was nearly right, and its conclusion wrong. We guess that chains of carries hold the processor up more than their count says.
- **A look-up** now shuffles one byte of sixteen entries for 32 secrets at once. It takes a third of the operations that `vpermd` did, and still reads every entry.
- **The inversion** is Bernstein and Yang's, with the paper's bound of 741 steps. Public numbers use the same code, and stop early.

## The roofline, and what failed

Four products take about 240 vector operations, which is 60 cycles on four pipes, and the compiler adds 114 moves. They took 33 to 42 ns at best, and 56 to 58 in the median. That is about twice the roofline on a core that is not shared.

- **Columns in assembly,** to spill less, took 53 to 55 ns. That is 2% of a signature, and we did not think it worth more assembly on secrets.
- **Two products with their carries interleaved** took 56 to 59 ns. So the length of that chain was a wrong guess.
- **Not built, by our counts:** secret digits of 9 bits, whose look-ups would cost nearly all that they save, and public digits that use all six symmetries of the curve, for 1.5%.
- **Not built:** checking a session's signatures as a batch. libsecp256k1 verifies each one, and we keep that.

## Safety

Blinds, weights, results and the wire format are as they were. **The inversion of secrets is now ours, and not `k256`'s.** Valgrind reports no branch or address that depends on a secret, and the stopwatch test gave t = 1.8, against 256 for its control.
libsecp256k1 still checks that each result is on the curve. No fault test changed.

Seven faults were planted, and the tests caught each: no last round of carries, a missed second form of x, too small a multiple of p in a difference, no wiping of the stack, 558 division steps,
an input to the inversion that is not reduced, and an inversion of secrets that stops early.

Processors without AVX2 add public points one at a time, and a test compares both ways with `k256`. The tests also pass with the x86 code compiled out. No other processor was run or timed.

## Key generation

Nothing was done for it alone. About half of what is left is in libsecp256k1, mostly its 300 Diffie-Hellman products for each member. A member decrypts each share twice, to inspect it and to derive its own,
so keeping them would save a third of those. That would hold a hundred more secrets in the signer for the length of a ceremony, and was not built.
