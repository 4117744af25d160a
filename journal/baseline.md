# The baseline

Speed work is measured against **`0d1fd4a`**, the first commit at which `custody bench handover` passed at full size:
43-of-64 with three members replaced, 40,000 coins, 2 million depositors, 50 withdrawals a second. It is the commit that
added the benchmark, and it passed at the first attempt.

One run, `custody bench handover --seed 2115370065`, on 32 vCPUs (Xeon at 2.3 GHz). The machine was busy with builds, at a
load average of 140 to 200, so these are not figures to compare with: run the two commits alternately instead.

| | |
|---|---|
| correct, sent, refused | yes, 1,616, 0 |
| wait p50, p99, max | 102, 238, 339 ms |
| p99 in the worst 5 s | 263 ms |
| p99 until mined | 2 blocks |
| overhead | 12.2 vB a withdrawal |
| key generation, sweep, handover | 0.60, 8.71, 18.6 s |
| coins swept | 40,079 |
| signers' CPU, largest signer | 180 s, 142 MiB |

Two things to know when comparing.

- **The baseline's own benchmark flatters a saturated run**: see [measuring-waits.md](measuring-waits.md). That does not
  touch 50 withdrawals a second. At thousands, check that `sent` is the rate times the duration.
- **`sweep_s` has a floor that is not arithmetic.** The old key keeps a float of 300 coins until the new key's first
  coins have settled, which takes about seven blocks, and its payouts' change is in flight for as long. Of 40,000 coins
  those are just under the 1% that the figure ignores. Of 10,000 they are not: runs at that size gave 7.0 and 8.0 s with
  16 signers, and a vault of 1,158 coins with 4 signers gave 7.9 s.
