# 88. Built, and left out

These were not ready to go in. None has had a second reader or the whole of CI. The first holds its own journal entry, with its runs.

| Patch | Applies to | What it does | Why it is out |
|---|---|---|---|
| [Early signers](88-early-signers.patch) | `f98145c2` | Fewer than 2t − n far members answer before a payout's turn. A third payout may be unsigned, and parts queue. In virtual time ten queued payouts take 800 ms, against 1,200 by arithmetic. | It extends BIP 445's nonce hash, and P4's order then rests on an informal argument. A seed on thin links fails, and so does its own test of parts. Single runs with 20 signers waited 509 ms in regions, 595 at providers and 681 with bursts, but had no control. |
| [Fewer pings](88-fewer-pings.patch) | `123e53bf` | A member that is busy with its sweeps pings fewer peers. Pings were 8% of the signers' processor time. | Its tests were unfinished. [Another rule](89-a-shorter-sweep.md#signers-other-threads) has since gone in. |
