# 323. The simulator counts a wait that P4 excludes

**Status:** open, as a fault of the check

**Found by:** `simulate --profile hostile-ledger --leavers --seed 9500382` at `11eec7d0`, as one of 1,500 new seeds. That seed passes at `a412f7b8`.

**How it showed.** "P4 is broken": three withdrawals waited 623 to 625 s for the ledger. All were then paid, in order.

**Cause.** A deep reorganisation undid a settled split. The ledger refused their payout with `TRUC-violation` for ten minutes, and took it a second after the split was mined again. From that we infer that it spends one of the split's coins.
The two minutes do not count time in which a deep reorganisation has undone a payout's coin, but the simulator's limit knows no such case. The split's own wait looks like [bug 94](94-spends-that-a-reorganisation-returns.md).

**Left.** The check is stricter than the promise, and is unchanged. A change of timing can bring this into CI's seeds.

**Test.** None but that seed.
