# 65. Arithmetic without IFMA

**The problem.** Without AVX-512 IFMA, a signature at 67-of-100 in requests of 165 took 4.78 ms of CPU on a host with 2.45 GHz, and the target is 1.4. Nonces were
68% of it, answering 28% and coordinating 4%.

The times below are thread CPU time for `custody bench signing`'s loop, on another host: an EPYC at 3.6 GHz with IFMA turned off, under a load of 200 to 400. Like runs differ by 40%.

## The roofline

For each signature a member makes two nonce points, at 33 additions each, and checks a hint with about 62. The coordinator adds 2 for it. An affine addition takes six products in the field,
and a product 21 multiplications of words. At one of those in a cycle, that is 16,400 cycles for each member, or 0.31 ms for 67 here and 0.45 at 2.45 GHz. The coordinator's two
multiplications in libsecp256k1 add under 0.1 ms.

## The result

Five runs of each, in turn, in ms:

| | Before | After |
|---|---|---|
| without IFMA | 3.58, 4.36, 3.96, 4.69, 4.71 | **1.12, 1.34, 1.37, 1.61, 1.58** |
| the same, with secrets in libsecp256k1 only | as above | 3.43, 3.46, 3.33, 4.26, 3.92 |
| with IFMA | 0.63, 0.70, 0.78, 0.79, 0.76 | 0.63, 0.70, 0.69, 0.77, 0.74 |

That is 2.9 to 3.3 times as fast. The same ratio would make 4.78 ms into 1.5 to 1.7, **just short of the target**. That host was not measured.
Requests of one or two messages stay with the libraries, and take 1 to 2% fewer instructions. Checking the log's signatures without IFMA gained too, in one run: from 23.5 to 15.4 µs each
for 16, and from 9.2 to 4.6 for 2,048.

We are three times above the roofline. An addition takes about 210 cycles and not 126, and additions are only 45% of the time. Sorting points into buckets is 10%, look-ups 7%, inversions 5%
and hashing 3%. The rest is scalars, conversions between libraries and the coordinator.

## The steps

These were not all timed in turn, so compare only within a row.

| Step | Before, ms | After, ms |
|---|---|---|
| Four words in plain Rust, digits of 6 bits, and public scalars halved by the endomorphism. Not timed apart | 3.75 | 1.96 |
| The product and the difference in assembly, and look-ups by AVX2 | 1.96 | 1.65 |
| Two sums for each secret, which halves the inversions, and masks made in vectors | 1.69, 1.54, 1.72 | 1.46, 1.43, 1.86 |
| Eight look-ups at once by `vpermd`, which makes digits of 8 bits pay | 1.36, 1.36, 1.33 | 1.12, 1.08, 1.23 |

- **Compiling plain Rust for AVX2 and BMI2 was a wrong guess.** The compiler moved carries into vectors, and an addition took about 2,900 instructions. It now takes about 700.
- **These gained nothing that we could measure:** two chains of carries by ADX ([the patch](65-two-carry-chains.patch)), leaving out the test for BMI2 in each product, 1,024 pairs to an
  inversion, and public digits of 7 bits. Nor did hashing the nonces' tags only once, which stays.
- **Not built:** products by AVX2, which by a count of instructions would only match `mulx`, and shorter weights for hints, which would weaken their check.
- **Hints now pay from 6 messages,** where answering falls from 2.19 to 1.61 ms, and at 16 from 1.99 to 1.14. They still start at 48. Whether a request has them depends on the processor,
  and the simulator can charge for a message's bytes, so more seeds might play differently from one machine to the next.

## Safety

`library` meant two things: no IFMA, and no secret in our code. An operator may have chosen it for the second, so it keeps both, and `portable` is new for the first alone.

Secrets go through the new code only with AVX2 and BMI2, which is what Valgrind checks in CI. Other processors keep libsecp256k1 for them.

The chord rule fails for two points with the same x, and constant time forbids asking. A blind at the start alone would not do: the last addition has the fixed result `k·G`, so for a few
values of `k` it would be a doubling whenever the last digit fitted. Ending with two blinded sums leaves only `k` = 0.

CI no longer has `k256` check the magnitudes of field elements, since ours have none. A test of extreme words takes its place. No fault test changed.

Four faults were planted: an inversion in variable time, no wiping, a lost last borrow and a lost last carry. The tests caught the first three. The fourth passed 590,000 extreme products, and is caught now that −2^32 is among their factors.
