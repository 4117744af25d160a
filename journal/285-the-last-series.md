# 285. The last series

## The questions

These were written before the machines were borrowed. One host cannot answer them: its 32 vCPUs are full as a sweep begins, and the run needs 180 GB.

**The first loan** has 143 machines and 328 vCPUs, the fewest that hold both maps of providers.

1. Do the mends of the pace, the log and the sweep hold on real machines?
2. [Entry 220](220-the-run-measured.md) had two runs over 16 s, each with a replica that lost 60% of its time. Does robbing one on purpose do the same, and by what way?
3. Why do gateways answer `catching_up` at a loss?

**The last loan** has 256 machines and 590 vCPUs, since the run and the other rows must go side by side.

4. How far is each row of the targets from its figure, and what stands in the way?
5. What does `payouts_per_turn` gain in the run?
