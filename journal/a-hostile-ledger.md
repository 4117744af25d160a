# A hostile ledger in chaos and the simulator

**The problem.** Thousands of seeds passed while one evicted payout could freeze all withdrawals and a recipient could stall a handover.
The fault tests had a fee spike, but it always ended within 12 s, nothing kept an evicted transaction out, and no recipient ever spent
its output. And the five promises say only that a payout is *broadcast* in time, so a test that waited for the spike to end was satisfied.

**The decision.** A profile of its own, with healthy members and hostile outsiders, held to [stricter guarantees](../docs/testing.md#a-hostile-ledger).
Half of its rises in fees never end, and a split ends only when the handover has, so waiting a fault out does not pass.

| Option | Verdict |
|---|---|
| Add the faults to the existing lists | Every seed would get another script, and those that are kept for a bug would stop meeting it. The first 30 classic seeds had the same fingerprint before and after the profile was added |
| Mix them with crashes and liars | "Within three blocks" is then not owed, and a judge that excuses every overlap excuses nearly everything |
| Evict by flooding a small mempool with real transactions | Built first (`eb8fa6d`). Removed for the stand-in's own floor, which is one call and higher |
| Count every block toward the three | Random blocks can come within milliseconds of one another. A block counts only 1.5 s after the last that did |

## What it found

On the planner from before fee bumps and the float were reworked, 30 of the first 60 seeds failed, and so did all of three runs on real
processes. Both reworks had passed their own tests, and it then found these:

| Seed | Bug | Fix |
|---|---|---|
| 18 | After a rewind, our own set-aside coins were not counted as on their way, so a solvent vault refused for good | They are |
| 13 | A sweep of small coins asked more of the reserve than `sweep_cost` did, so it waited with no alarm | Both count alike |
| 19 | In a split, the old committee held an evicted transaction and the new one its child, and neither got in | A child's signatures go by the log |
| several | An orphan of ours got no child, so it stayed out for as long as fees stayed up | It gets one, if it has an output left |
| 389 | A payout waited 176 s for an orphaned split, which was in no hurry | An orphan that a payout descends from is bumped as a payout is |
| 294 | A payout from the new key's only coin could not pay its last child the maximum, and stuck at the next rise | Funding prefers change that can |
| 161 | A heartbeat sent while a new block was being read took back "evicted" for a moment | It repeats the last list |

## Where the test was wrong

- The first run on real processes passed on the old planner, because the end of any rise also ended the lasting ones.
- Fees could rise before the founders' own payment was mined, and nobody bumps that. Faults now wait for the funding.
- Requests had 20 s of patience even with 20 s blocks. They now have what `genesis assemble` chooses.
- One in forty lean vaults inherited a large `pool_coins`, and spent on splits the reserve that was meant to pay for its handover.
- **It asked for something that P1 forbids.** A deep reorganisation can undo a transaction whose every output we have spent since. If fees
  have risen above what it paid, nothing can bump it, and it and its descendants wait for fees to fall. The simulator lets them fall in just
  that case, which came up in 24 of 400 seeds. It is a real limit: seasoning means that no withdrawal is lost, not that none is late.

## What it does not judge

The number of coins over months, which `bench vault` measures; alarms, which need a gateway, and have scenarios of their own; and, on real
processes, deep reorganisations. Each planted bug is found within about 120 seeds. It is weakest on the spacing of payouts: with that alone
switched off, the first refusal came after 434 seeds, since a request may wait for coins and the vault is rich beside its load. So the planted
bug takes away that wait too, and the spacing has direct tests in `federation`.
