# 108. Finishing before saving, and two rules about time

## Which block came before an opening ([550](bugs/550-a-replaced-block-held-a-deposit.md))

| Option | Verdict |
|---|---|
| Compare hashes | Exact, but reports name no shallow block, and outside clients decode reports in proofs. It takes a new format. |
| Hold only what had settled by the opening | It never holds a sound deposit, but gives a mined payment to whoever opens the number in the next hour, which was bug 388. |
| Members report a lower tip after a reorganisation | Grace windows and alarms read the tip too, and a restart forgets the fork. |
| Height and timestamp | Chosen. We thought that a miner could steer it only to an outcome that was possible before. That was wrong, so the stamp now counts only at the tip's height ([620](bugs/620-a-stamp-gave-a-stranger-a-payment.md)). |

Only the last was built.

## A leap of the clocks ([52](bugs/52-when-an-assumption-fails.md))

Signers confirm no block that is over an hour ahead, so a request that lives for two hours outlasts every leap. A tighter bound on the lead would stop payouts and reads too.
The lifetime is demanded only when a federation is founded off regtest. No amendment can raise it, since that would revive paid requests, so a demand at each start or vote would lock stored federations out.
A devnet keeps the 600 s that outside programs are told to expect.

## A handover while fees are high ([448](bugs/448-the-vault-waits-for-cheap-fees.md), [10](bugs/10-rises-in-fees-overdraw-the-reserve.md))

Three rules were built in `planner/finishing.rs`. None adds to the state. **Only the first is left,** and only for a reserve that can afford to finish at today's rate. The rest stalled handovers that used to end ([630](bugs/630-underpaid-sweeps-stalled-handovers.md)), and is kept as [a patch](bugs/10-underpaid-sweeps.patch).

1. The largest coins go at today's rate while the old key holds over a hundredth of the vault.
2. No sweep takes what would end the handover at the lowest rate.
3. After the patience, the rest go at the rate that the reserve can pay, and sponsors raise them.

**What failed.** A draft had only the first rule, and left the rest their cost at the usual rate. After a spike from 1 to 400 sat/vB that ended at 5, the reserve was spent and the handover stood. The next also left a tenth of today's rate, and failed alike when the spike ended at 80. No share is safe, since nobody knows where a spike ends.
Raising every stuck sweep while the key held too much had sponsors pay for small change beside valuable coins, so those coins do not count there.

**Costs of the undone rules.** With no sponsor, underpaid sweeps kept 55% of the vault borrowed until fees fell, and a top-up did not raise them. We wrongly took the patience to make that safe.

**Tests that demanded the old behaviour.**

| Test | Now |
|---|---|
| `reshaping.rs`: those on `calm_vault`, and `work_grows_less_choosy_…` | The same demands, of small coins that are under a hundredth of a larger vault. |
| `an_old_committee_that_vanishes_whole_gets_no_payout_…` | The coins wait because the reserve is at its floor. |
| `what_is_kept_for_payouts_is_not_left_…`, of the sponsor | The same bid and demands. The sweep waits because the estimates are above the bound. |
