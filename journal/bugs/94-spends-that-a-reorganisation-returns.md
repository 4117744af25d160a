# 94. After a shallow reorganisation, recipients' spends keep a payout's child out

**Status:** the delay is given up, and now ends

**Under rules 3.** The spends keep a sponsor's child out too. But once mempools expire them, after 14 days, they cannot come back, and the sponsor submits the payout with its child. `a_payout_whose_child_is_kept_out_is_paid_once_when_mempools_expire_the_spends` shows that, and `known_bug_94_…` still shows the delay. The rest of this page is about rules 2.

**Found by:** an independent tester of the core, on real processes.

**How it showed.** A payout was mined at 3 sat/vB, and two of its three recipients spent their coins in the next block. A reorganisation of two blocks returned all that to the mempool, and fees rose to 30 sat/vB.
The ledger refused our child as a `TRUC-violation`. The payout was still unmined 101 blocks later, against M13. It needs no attacker and no halt. Nothing is lost, and the payout is mined once fees fall.

**Cause.** Version 3 allows an unconfirmed parent one small child, which ours can evict. Once the payout is mined, its recipients may spend it as they like, and what a reorganisation returns to the mempool is exempt from that limit.
A new child can evict only a lone sibling with no descendants. So two spends keep ours out, side by side or in a chain. By reading, so does one that pays more in all than our child does.

**Why it is given up.** Take the payout and those spends as they lie in the miners' mempools. A miner takes the payout only if it pays the market, by itself or with descendants. We can send only new transactions, and each is one of these:

1. **It descends from the payout.** Then the payout has more descendants than version 3 allows, and the transaction is refused, whatever its version or fee, alone or in a package. That is unless it conflicts with the spends.
2. **It conflicts with a recipient's spend.** That spends an output that only the recipient can sign for. We cannot make recipients include a coin of ours, nor put a delay on their outputs: they choose the scripts.
3. **It conflicts with the payout, or with an ancestor.** The payout's inputs are settled coins of ours, so that is a second signed spend of one, against P1. A dearer version that was signed ahead of time is the same.
4. **It does none of these.** Then it changes nothing for the payout. Paying the withdrawals again from other coins pays twice when fees fall.

That leaves how the payout was made. With version 2, any recipient could fill its cluster and keep our child out with no reorganisation at all. With one withdrawal in each payout, a chain of two spends still does it, though the only withdrawal that waits is then the spender's own; that gives up batching, and the payout's change and its epoch's retirement still wait.
The one rule that works is to pay `max_fee_rate` on every payout from the start. At the defaults that is about 150,000 sat for a withdrawal that goes alone, always, to insure against a delay that needs a reorganisation and a lasting rise at once. We judge that worse than the bug.

**What ends it.** Fees fall to what the payout pays with the spends. Or fees rise so far that mempools evict it, and it goes back in with our child. Or a miner is paid outside the mempool to take it, which needs only its txid: see [the runbook](../../docs/runbook.md#stuck-fees).

**Tests.** `known_bug_94_after_a_shallow_reorganisation_a_child_gets_past_two_spends` runs signers against the stand-in ledger's own mempool. `after_a_shallow_reorganisation_a_child_evicts_a_recipients_only_spend` is the control, and `a_payout_whose_child_is_kept_out_settles_once_fees_fall` shows the first way out.
The other two were not played. Those mempool rules come from our reading of Bitcoin Core, and have not run against it.

**It needs no recipient.** After a deep reorganisation, two of our own payouts that spend one returned sweep do the same. Seed 101 of `hostile-ledger` with real expiry shows it, and the planner could prevent that case: see [entry 166](../166-a-second-reading-of-rules-5.md#seed-101-of-hostile-ledger-with-real-expiry).

## Our own payouts as the two spends

A deep reorganisation can return a sweep to the mempool together with two payouts that spend its outputs. No recipient acts, and the same argument leaves no way out. P4 sets no limit for such a payout. The planner could prevent it only by not spending its own change until that has seasoned.

The simulator's `--real-expiry --profile hostile-ledger --seed 101` met this under rules 5. It is not new: on seeds 300 to 2,299, which CI does not play, `3cf1f59e` failed 9 times with work left undone. We did not trace those nine.

The judge demanded an end within 300 s. It now waits for as long as all that is left waits for such a pin, at most until the mempool's expiry, and then demands the same. Its first form excused all undone work, and its second looked only once and excused every handover. Second readers found both too mild. With the first form, three of those 2,000 seeds ran on for two weeks of blocks, and **two still failed, as they do at `3cf1f59e`. Neither has been traced:**

- Seed 425: a handover is not complete 300 s after the last fault.
- Seed 1144: a withdrawal reaches the ledger only once the mempool has expired.

**A third reader found that judge still milder than P4's exception,** in three ways, which are now mended:

- Each duty has its own patience, which begins anew only while that duty waits for nothing but a pin.
- Handovers are excused only while every old epoch awaits a pinned transaction, and no ceremony runs. A bequest after such a handover is due when the last handover is.
- A pinned transaction must pay less than the market, alone and with its descendants. What spends its coins is excused only once it is signed, or if its turn cannot come.

It was also stricter than the promise. Seed 46 had a recipient's spend beside our own payout, which is this very bug, and the judge counted only our own. It now counts every descendant but the sponsor's, which can be taken back ([bug 901](901-a-sponsors-child-kept-an-undone-parent-unmined.md)).
