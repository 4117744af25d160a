# 89. A shorter sweep

**The problem.** The hard case sweeps for 74 s [on real machines](86-the-hard-case-on-real-machines.md), where the log probably limits it, and for 85 s [on one host](71-the-hard-case.md), where processors do. The target is 50.

## Reshapes follow the log's time

A block planned eight reshapes. A log that has lost a leader makes 3.7 blocks a second, which gave 30 reshapes a second, where the ledger takes 105.

| Option | Result |
|---|---|
| 32 in every block | Each block of a fast log stalls payouts four times as long, for nothing. Four tests failed |
| A bucket that saves up unused time | Not built. It adds to the state, and only helps after a block of over 384 ms |
| **One for each 8 ms that the block took, from 8 to 48** | Up to 125 a second. Blocks of under 72 ms are as they were, and nothing new is stored |

A leader that lies about the time gets 48 at most, and the limits on block space and free coins still hold. A starved host also makes slow blocks, and then plans more in each.

**The four tests showed no bug.** One states the limit itself. It keeps its bound with blocks of 70 ms, and has the new one with its old 250. The other three withdraw from vaults of small coins, which merge while they are funded.
With 32 a block more had merged by then: 250 coins were larger than at the start, against 80. So the withdrawals needed fewer coins than the tests assume. They pass unchanged with the rule that we chose.

## Signers' other threads

With 100 signers at providers, in mid-sweep, the arithmetic had 37% of the host, signers' main threads 15%, their readers 7%, followers 6% and log clients 6%. 12% was idle.
**We had hoped for a costly function, and there is none:** the main thread's largest has 0.6%. So we cut how often it runs.

- **Only a reply that lets something begin runs all duties.** That is the last of a sweep's nonces, a payout's nonces, a refusal, and a pong that is late or that a payout may be waiting for. The rest wait for the next tick, which in a payout's session is 5 ms. A sweep's session at 67-of-100 had up to 134 such passes, and now has one.
- **A member with sweeps of its own pings one peer in 100 ms.** By arithmetic, 103 members sent 7,000 pings a second, beside 4,700 calls for the sweep. The old pace of 1.5 s stays for a peer that has owed work for that long, for all once a pong is overdue, and for a member that has time to stand by. A liar can only bring the old pace back.
  An earlier patch went back to that pace only once a session had stalled, which finds a lost provider later.

The second change by itself, with 40 members in virtual time:

| | Before | After |
|---|---|---|
| Pings from each member to each, in 6 s of a sweep | 4.1 | 2.2 |
| The first 40 sweeps with ten members paused, s | 23.6 | 21.6 |

## Runs

These had 6 vCPUs with IFMA, on a host that was busy with builds. They ran `custody bench handover`, before and after all three changes.

| Options | Seed | Sweep before, s | After | Wait before, ms | After |
|---|---|---|---|---|---|
| `--signers 40 --coins 30000` | 8904 | 6.9, 7.1, 6.9 | 6.7, 6.6, 7.8 | 200, 248, 185 | 225, 228, 277 |
| `--signers 10 --coins 100000` † | 8902 | 16.0 | 16.2 | 1,043 | 1,024 |
| `--signers 7 --coins 250000` † | 8905 | 46.2 | 46.8 | 694 | 686 |

All had `--depositors 2000 --rate 10`, ran in turn, and were correct. † With `--replace 1 --network providers --fault kill-replica --victim b1`.

**None shows a shorter sweep.** In the first row the signers took 62, 70 and 68 s of processor time before, and 68, 60 and 66 after. Pings grow with the square of the committee, so 40 members may be too few to show them.
In the last row the signers made 6,400 signatures a second either way, and always had a backlog. Planning did go from about 78 reshapes a second to about 130, until its limits were reached.
The last 8 s of both sweeps went at about a third of the pace, probably because some owners had finished and others had not.

Four more runs of the new code had no control. With 100,000 coins, 10 signers that lost a provider swept for 20.5 and 24.0 s, and 4 that lost a leader retired their key after 44 s, in a run that we cut short. With 10,000 coins and 8 of 25 signers paused, the sweep took 6.9 s.

**Unanswered:** the gain on real machines, and that of each change in the signers by itself with 100 members.

## Across regions

[Entry 77's](77-rules-3-measured.md) sweep of 17 s came from its disturbed host. On a quiet one `2bedf6c8` sweeps in 4.7 to 4.8 s with `--network regions`, against the release's 7.4.
