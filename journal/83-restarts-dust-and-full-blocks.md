# 83. Restarts, dust and full blocks

**The problem.** With 20 million depositors a restart took 4.0 s, and 19 s with an address each, against a target of 2. A million deposits of dust cost 25 MiB against 20. No scan of a full block had been seen beside payouts.
Every figure here is from a single run of `bench growth`, with all nodes on three cores of a busy host.

## The restart

Two runs of the old code with addresses took 27.4 and 6.0 s. We profiled only the second, so **the first is unexplained.**

| Step | Processor seconds | Threads before | Now |
|---|---|---|---|
| reading and hashing pages | 1.2 | 8 | 8 |
| the accounts' index | 0.5 | 1 | 8 |
| replaying half an interval | 0.85 | several for signatures | the same |
| the addresses' table | 1.5 | 1 | 8 |

The table also reads a row's slots before it fills them, so that their cache misses overlap. **The restart has not been timed at this size since, nor each change by itself.**
A table that grows only as scans need it was not built. It would shorten the benchmark's restart, whose blocks are small, and not one on Bitcoin.

## Dust

With 600,000 depositors, signers grew by 23 MiB in the flood's first seconds and then no further. One later fell back to 5 MiB by itself. So most of it was free memory that the allocator kept.
Nodes now ask it each second to return what has long been unused, and a settled block's outputs and events are allocated once. `dust_kept_mib` is what remains after the listing.
That fell from about 23 MiB to 14.6. But **`dust_rss_mib`, which is read as the flood ends, was 28.9 after 23.5, and still misses its target.** The two changes were not measured apart.

## Full blocks

The benchmark now mines blocks of 22,727 strangers' outputs under load. This run had 20 million watched addresses, 41 keys, ten such blocks and 50 withdrawals a second.

| Waits, ms | p99 | Longest |
|---|---|---|
| before | 105 | 110 |
| during the scans | 115 | 163 |

The slowest block took **3.6 s** from its mining until the last member had scanned it, where the target for a scan is 3. All signers scanned at once on those three cores. No run without addresses has shown how much of the added wait is the ledger's own.

## Not measured

The proof at 100 signers. With four it is 2.7 kB after forty rotations, and 67 kB from the genesis file.
