# 151. Where a signer's time goes, and what key generation waits for

We meant to take a quarter off `signer_cpu_s` in the default case, and to take key generation's checks off the payouts' path. **We did neither.** This entry has the measurements, and changes no code.

## Processor time

The default case takes 161 to 182 s, and 162 to 178 with [entries 149](149-one-rule-for-the-sweep.md) and [150](150-slow-members-in-a-sweep.md). We had supposed that the sweep's other threads cost as much as its arithmetic, and could be halved.

| Of 162 s, in a handover of 26 s | s | How we know |
|---|---|---|
| the load at rest | about 100 | a handover that is 12 s shorter takes 47 s less, which is 3.9 vCPUs |
| the sweep's arithmetic | 44 | `perf record -a`, by thread. Its floor is 38: 1.2 s on 32 vCPUs |
| all else of the sweep and the ceremony | about 18 | what remains |

So **halving the sweep's other work would save a twentieth.** A quarter must come from following the log, at 60 ms a second in each signer.

These are samples with call stacks, from 20 s of a handover: 40 signers, 10,000 coins, portable arithmetic, and five vCPUs of a busy Intel host. The first three rows include the few replicas, gateways and commands that have such threads.

| Thread | Samples | Largest parts |
|---|---|---|
| follower | 2,423 | entries' signatures 49%, applying 21%, signing its anchor 6%, the tally 4% |
| main | 2,099 | the duties 32%, small jobs 12%, taking inputs 12% |
| aside | 1,619 | certificates 30%, sending 8% |
| sweep | 1,417 | checking hints 37%, nonces 34%, adding up and verifying 15%, messages and keys 6% |
| reader | 345 | ledger blocks and peers' nonces |

In the default case the kernel had a quarter to a third of each of the first three threads' samples, much of it to wake them. What could be cut, as a share of all five rows:

| Change | At most |
|---|---|
| Fewer blocks of the log. Each wakes three threads, and costs a certificate, a sync, a signature and a pass through the duties | not measured, and probably the largest |
| Fewer reports, or hints in statements, as requests have. Square roots are an eighth of checking entries. Both change the rules | 2% for the hints |
| Keeping `State::is_relieved` for each state, which now looks up every member at each call | 3% |
| Working out a report's `unable`, and the committees' pace, only when their inputs change | 3% |
| Verifying a payout's signatures once, and not from a peer and again from the log | 1.5% |

None of the last four would show in three runs, whose range is a tenth.

## Key generation

On real machines it took 2.0 s in the run of entry 149, against a limit of 0.9.

| From the last approval, s | Half | Last |
|---|---|---|
| posted its dealing | 0.22 | 0.30 |
| posted its verdict | 1.19 | 1.44 |
| proved its share | 1.79 | 1.91 |

**The second from dealings to verdicts is mostly the log's.** The run's longest gap, of 574 ms, was ended by a block of 436 kB just then. With a prototype of another log and of other sessions for payouts, and the same ceremony, one run took 1.3 s.
A member computes for 0.1 s in all. Applying a block, which includes checking dealings and deriving the key, took 22 ms at the p99 over the handover. We did not time the ceremony's blocks apart.

Moving those checks out of `State::apply` would change the rules, since the block that holds a dealing excludes its dealer. [Entry 72](72-a-hundred-on-one-host.md) tried a member's own checks at low priority, and saw no gain. So we left both.

**Absent members already cost less than a deadline** (`absent_members_cost_no_deadline`). Dealings wait at least 500 ms for them, once. What they do cost is escrows: [6.7 s with six absent of 100](97-the-last-series.md#over-distance), on one host. We did not time that on real machines.
