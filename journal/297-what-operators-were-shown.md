# 297. What operators were shown

All runs had real processes at 5-of-7 and 20 withdrawals a second, on a host that compiled. Each is one run.

## Slow cases

`lab/gateway-checks/slow.py` at `c7334ca5`, with two browsers. No sound node was named. All nine cases had passed just before, on the same gateway's code.

| Case | Named after, s | Cleared after, s | Median and p99 meanwhile, ms | The ledger's |
|---|---|---|---|---|
| Three Bitcoin nodes, blocks of 15 s | 4.3 | 9.6 | 97; 276 | 95; 259 |
| The same, a block a second | 3.8 | 9.0 | 98; 264 | 98; 263 |
| Three signers keep stopping | 7.2 | 7.9 | 1238; 2106 | 1223; 2102 |
| Two are stopped, and a third keeps stopping | 5.7 | 9.1 | 1469; 2544 | 1445; 2530 |
| Two replicas keep stopping | 7.2 | 7.3 | 1135; 2612 | 1121; 2611 |
| Three signers' disks | 6.2 | 9.9 | 1514; 1905 | 1512; 1805 |
| A signer's link | 4.4 | 8.7 | 85; 143 | 88; 133 |
| The leader's disk | 4.1 | 8.3 | 81; 166 | 82; 161 |
| One account floods: the others | 0.7 | 10.4 | 88; 210 | 91; 208 |
| and that account | | | 4580; 5403 | 4426; 5395 |

In its first second the overload's verdict can list modest accounts beside the flood, since it counts only what is paid or overdue.

## A calm hour

**All 6,268 verdicts of an hour were healthy.** The devnet had one core to itself but for builds, and the host's load, read at each verdict, was 58 to 369, with a median of 150. In 52 samples the median wait was within 11% of the ledger's. The p99, which is the second or third longest of 200, was within a fifth in 50, and off by 21% and 23% in two.

That build was `b4f9be67` with the first mend of [295](295-waits-that-nobody-steers.md). Later commits changed what a flood is, which takes a crowd, and one sentence of advice. It lacks the day's later changes to signers and the log.

Two earlier hours were given up, after 15 and 6 minutes, since we had run a storm on their cores. They raised `withdrawals_slow` in 43 and 71 verdicts. All were true: at each the ledger's median was over 720 ms and its p99 over 1.1 s, against the usual 85 and 110.

## Handovers and commands

With two of seven dead and fees raised from 1 to 40 sat/vB, `vote` warned of the old key's margin and of each provider, and so did the next vote, for both keys. `watch` forecast 21 blocks, and it took 21 or 22. The scripts for bugs 801 and 802 hold. A signer with a full pipe for its log and a missing configuration hung before, and now exits after 3 s.

- With two keys, "Switch off no signer that runs" stood beside "May restart" for the other key's members. It now names the key.
- `status` said "waiting for nobody" in a grace window.
- **Left:** a late deposit still takes about 141 blocks ([257](257-sizes.md)). If no card names a provider, the dashboard says so in one narrow tile.
