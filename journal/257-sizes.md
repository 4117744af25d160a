# 257. Sizes of machines, and of the commands' code

## Machines

We ran a devnet with seven replicas, 200,000 depositors and a block a second, on three cores of a very busy host with IFMA. We read each process's processor time and peak memory from `/proc`, and its sockets' bytes from `ss`. These are medians of one run each.

| | Seconds | Signer: CPU s; MB out; MB in | Replica: CPU s; most MB out | Gateway: CPU s |
|---|---|---|---|---|
| 16, no load | 20 | 0.29; 0.19; 0.30 | 1.6; 3.2 | 0.48 |
| 16, 1,501 withdrawals in 30 s | 38 | 1.93; 1.8; 2.0 | 6.7; 21 | 4.1 |
| 16, a handover of 40,000 coins | 23 | 1.74; 7.4; 15.9 | 2.7; 9.1 | 1.3 |
| 64, no load | 24 | 0.53; 0.35; 0.66 | 2.6; 19 | 1.05 |
| 64, 1,502 withdrawals in 30 s | 51 | 1.50; 1.1; 2.2 | 5.3; 57 | 3.5 |
| 64, a handover of 8,000 coins | 111 | 3.53; 5.2; 10.1 | 10.4; 112 | 5.5 |

A signer peaked at 61 to 79 MiB, a replica at 127 to 150, and a gateway at 73 to 113. Without load a signer's folder grew by 5.5 kB a second with 16, and by 18 with 64.

**Three cores starve 64 signers.** Their payouts were fewer and larger, so that row understates their work. Their handover's figure for a coin is what is left after 111 s without load, and includes the ceremony and any repeated sessions, so it is a bound. We gave up a handover of 40,000 coins there after five minutes.

The guide's figures for 100 are from [the hard case](205-tables/east-1.md) and [the rate](205-tables/rate-east.md) on real machines, where signers computed 1,577 s for 488,000 coins. Those at 3,300 a second are from [the run](220-the-run-measured.md). There a signer peaked at 1.8 GiB, of which 800 MB were 20 million accounts. We put the rest down to its four million coins, so the guide's memory for a coin is an estimate. No machine of exactly the recommended smaller size was tried.

The guide's sizes follow from these counts for each node, with a ledger block a second. A signer's work hardly grows with the committee, but a replica's traffic does.

| Signers | 16 | 64 | 100 |
|---|---|---|---|
| a signer's processor time for a swept coin, µs | 35 | under 125 | 39 |
| what it receives for one, bytes | 400 | under 850 | 530 |
| a replica's sending without load, Mbit/s | 1.3 | 7 | not measured |
| the same with 50 withdrawals a second | 5 | 9 | 26, in a sweep |
| the log's growth without load, GB a day | 0.5 | 1.6 | not measured |

At 3,300 a second in a sweep of four million coins, a signer received 46 Mbit/s, the leading replica sent 250, and a gateway wrote 15 MB/s.

## The commands' code

| Change | What went |
|---|---|
| `operator`'s types declare their own options | a second struct, and the copying between them, for seven commands |
| One reader of what nodes' configurations share | three ways to open a signer's key, and four of the first steps of `config check` |
| `harden` runs once, for every command | ten calls, and the risk of forgetting one |
| The rehearsal's check for transactions of rules 2 | the upgrades to rules 3 and 4 have made it, and this one changes nothing for them |

Every `--help` is the same as before. `log export --json` is now indented like the others.

**It is not enough.** These took out 264 lines, and providers and the forecast added 500. The four crates have few repeats: `duplicates` finds only lists of options, and the API's types. Sharing those options through a generic struct would have made each command's types public. `chain`'s calls for mining and the nodes' `Config::new` serve only the lab, about 140 lines, but moving code there is no gain.

## Small faults

| Fault | Now |
|---|---|
| `watch` said "0 of 8197" while coins were pending | It says how many are on their way, and how many wait |
| Two handovers raised `reserve_draining` | A sweep's cost is taken off the remembered highs too. On real processes, a handover that cost 1.4% raised it before, and does not now |
| `balance` and `statement` refused `hex:` | Whatever reads an account takes it |
| An audit that lacked a pruned segment blamed the bulletin | It gives the reader's own words, which name the segment |
| A late deposit took 150 blocks | **Unchanged,** and the runbook now says so. Its coin must mature before we spend it, and then its move must. Moving at once would let a reorganisation undo a deposit that we have spent. Crediting after the move's six blocks would not make it available sooner |

Five tests had become milder. By reading, `Devnet::cut`, `deposit_burst`, the checks of `opening_tip` and `move_abandoned`, and bug 481's test are strict again. `cut_without_dave` now waives nothing for this release. For the released binary of rules 4 it passes a vote only for one of two stated reasons. The client's defaults for rules 2 are gone, and those that are left are for fields that rules 3 or 4 lack.
