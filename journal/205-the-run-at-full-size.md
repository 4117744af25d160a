# 205. The run at full size

## The questions

These were written before any machine was borrowed. One host cannot answer them: there 103 signers share 32 vCPUs, and four million coins do not fit in its memory.

1. **Where does the time go in the hard case, with all three redesigns together?** No build of [entry 131](131-the-first-redesigns-at-full-size.md) had them all, and its early members were given by name. Now members measure who is early.
2. **What breaks first in the run?** It has unequal providers, four million coins, 20 million depositors, 2,000 withdrawals a second and a storm, and has never been tried.
3. Once what those two show has been mended: how far is each row of the targets from its figure, and what stands in its way?

The smallest cluster that can answer has 122 machines for each map of providers: 2 vCPUs for each of 103 signers, 7 replicas and 5 gateways, 4 for each of five ledger nodes and the miner, and 8 for the load. The two maps share all but 20 of them.

The second question goes first to 29 machines, with seven signers and all else at full size. What breaks in the funding, the gateways, the log or the benchmark then costs a quarter as much to find.
