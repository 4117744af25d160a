# 193. A quarter less processor time was not found

We meant the default case to take a quarter less of the signers' time than at `3cf1f59e`. **It does not:** 174, 159 and 156 s, against 190, 182 and 143 [in turn](190-scarce-until-shown-otherwise.md#as-it-was-built). [Entry 151](151-where-a-signers-time-goes.md) found that three fifths go on following the log. This is a closer look, with the standing leader.

The runs were `custody bench handover --signers 32 --coins 10000 --depositors 20000`, on four vCPUs of an overloaded Intel host with IFMA. So caches were cold, and only the shares mean much. The table has 13,400 samples with call stacks, from six signers over 20 s of a handover, without the sweep's threads. In another run those had a tenth of all samples.

| Part | Share | Comes with | Its floor, by our estimate |
|---|---|---|---|
| Checking the log's certificates | 10.5% | each block | three Ed25519 checks, of 50 µs each |
| Signing the anchor, answering polls, and sending both to four replicas | 11% | each block | one signature of 25 µs, and four writes |
| Applying | 8% | each entry | |
| Checking entries | 4% | each entry | |
| The duties' pass and what follows a state | 12% | each block, reply and tick | |
| of that, drawing up reports | 3% | | |
| of that, measuring the committee's pace | 1.6% | | |
| Asking the ledger's node, and submitting | 6% | each payout | |
| A payout's signatures, checked from a peer and again from the log | 3% | each payout | half of that |
| Counting who has reached what | 3.4% | each block and pass | next to nothing |
| Looking twice for the mark of a stop | 1.2% | each block | |
| The rest: the kernel's wake-ups, the runtime, the allocator | about 40% | 320 switches a second | |

**No part is large, and most come with each block of the log.** A signer used 62 ms a second, of which the curves' arithmetic was under a third. The rest has no floor to count against but the number of times that it wakes.

| Option | Verdict |
|---|---|
| Count a relief without a list and a sort, and not at all once a member has reported | Built. It changes no decision, and saves about 1%, which no run can show. |
| Remember a relief in the state | Not built. It would save 1.5% more, but a cache that a restored state lacks is a risk for agreement. |
| Draw up a report only when its inputs change | Not built: 2%, and news would wait up to 100 ms where we missed an input. |
| Tables for the replicas' keys | Not built: perhaps 4%. It means our own Ed25519 check beside the consensus library's, and both must accept exactly the same. |
| Signers take blocks in runs, unless one plans a payout | Not built. A request is answered only once a quorum has its block, so answers would wait for the run. |
| Fewer blocks | The only way to a quarter. Each doubling of the pace of 25 ms adds half of that to the mean wait. |

All that costs no time adds up to about a tenth.

## Key generation

We changed nothing. With the standing leader it took 1.3 to 1.9 s on real machines ([entry 131](131-the-first-redesigns-at-full-size.md)). On one host 100 signers took 0.54 to 0.81 s, before that leader. Its three rounds of the log set that, and a member computes for 0.1 s. Two later runs took 1.56 and 2.17 s. In the slower one a tenth of the members had the block of dealings 0.6 to 1.0 s after the median, so it is the delivery of those 550 kB that varies.

## Bug 813 stays

[A sound payment is held](bugs/813-a-sound-payment-in-a-rival-block.md) if it replaces a block that was unread at its opening. If that block is gone before anyone has read it, nobody can tell whether it held the payment. So no rule of names can fix it, and only deferring such openings would.
But each block is unread in that sense from when half of the members report it until a threshold does. On a ledger with a block a second, many openings would be deferred, and all of them while members lag. On Bitcoin the bug needs a rival block that was mined after the owner saw the address and paid, within the seconds for which the first was unread and the few more until all miners had it.
So the cure costs most where the bug is possible, and the bug loses nothing.
