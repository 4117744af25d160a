# 210. Escrows are checked with tables on every processor

**A check for 21 absent members takes 27 ms, where it took 60.** A member's first takes 70, since it makes the tables.

## The problem

`a_ceremony_with_21_silent_dealers_activates_within_three_deadlines` failed twice, at 30.6 and 34.9 s of the 30 allowed. All 43 escrows are needed there, and each needs 21 checks beside its dealer's word. Two such federations share 16 processors, and other work disturbed both runs.

By thread, one federation spent about 140 s of processor time on escrows, beside 3 processors for following the log. In a profile, 58% of the checks' time was in multiplying absent members' keys. With IFMA those had no table, so each of 156 multiples took 128 doublings.

## The change

The generator's kind of table, with 43 additions and no doubling, is now made for each absent member's key, and kept for all checks of that ceremony. It takes 110 kB. All that it multiplies is public.

The sealed rounds' sums now share one inversion, and the pads' hashes their prefix. We did not time those apart.

| ms for each of eight checks, in a test build on a busy Xeon | First | The others |
|---|---|---|
| before, three runs | 56 to 61 | 50 to 71 |
| after, in turn with those | 68 to 73 | 24 to 38 |

The differential test holds the new job against the library's arithmetic. The failing test is unchanged.

## Wrong guesses, and what we did not do

- We blamed the new log's blocks first. At 64 signers its nodes use less processor time than the old one's ([entry 170](170-the-pace-of-the-log.md)). We did not run the old code on this processor, so **we do not know that it was a regression.**
- A first profile caught the founding, and pointed to maps and conversions. Those were a tenth.
- More processors for the step, or a more optimised test build, would have passed it and mended nothing.

**Left.** 900 checks at 60 ms are 54 s, so most of the 140 is unexplained: contention for caches, or more checks than are needed. A hurried member also makes its escrow a second time.
