# 187. A rest after a withdrawal in parts

**Problem.** Payouts are signed in order, so all wait while a withdrawal of 1,200 coins is signed. Two of those a second kept ten signers busy all the time.

**Decision.** Parts that have held another withdrawal up are followed by a rest of twice their age, and 5 s at most, in which no more parts are accepted. So they get a third of the time. Parts that held nobody up get all of it, as before.

| Two a second of 1,200 coins, ten signers, five shared cores, one run each | Before | After |
|---|---|---|
| small withdrawals' median, ms; about 100 without the large ones | 208 | 104 |
| their p99 | 974 | 676 |
| until a large one is accepted: median; longest | 67; 2,854 | **3,934; 17,802** |

Rules 4 had medians of 0.8 to 1.2 s on three cores. **The p99 still holds one whole large withdrawal,** and a steady stream of large ones now waits much longer.

**Merging the coins first** would mend the p99. We did not build it: on Bitcoin a large withdrawal would then wait an hour for its merge to settle, to save the others half a second beside a batch interval of ten.

The outside clause F13 allows the new deferrals, and only for amounts that need parts.

## The other cliffs

- **Five flooding members of 16** made the wait 110 to 113 ms, against 100 to 104 without them, in three runs on 32 quiet cores. Entry 143's code had the same figures. The 1,211 ms that we had seen were on a few shared cores, and we did not repeat that.
- **The overhead** was 18 to 29 vB a withdrawal in those twelve runs.
- [Bugs 770 to 772](142-slow-bitcoin-nodes-and-long-queues.md) stay fixed, in one run each: 11 calls at once and none refused; a p99 of 0.11 s with a tenth of the calls refused; and 1.31 s with nodes that take 0.5 s.
