# 231. A gate on an idle machine

**Problem.** In the run on real machines the sweep fell from 15,000 coins a second to under 6,000 once exactly 67 signers were left, and took 1.71 times its limit. The median signer was 62% idle. One that lost 32% of its time was last for a third of the sweeps, and its median answer took 597 ms against 2.8. A second run did the same.

[Entry 149](149-one-rule-for-the-sweep.md) took a wait in the run queue for proof that processors are short, and supposed that a hypervisor's thefts do not count as such. But a thread also waits while the processor that it queues for is stolen. And under a lasting load some payout is always unsigned. So that member could stop for seven times as long as it worked. This is our reading of the code and those figures: the stops themselves were not recorded.

**Decision.** Waits earn no stop while the whole machine works less than two thirds of the processors that the signer may use. Stolen time is no work. A signer that is confined to a part of a busy host thus stops as before, and so do a hundred on one host.

| Option | Why not |
|---|---|
| Shut the gate only while this member computes for a payout | On a shared host it is the other members' work that the sweep gives way to. |
| Open a gate that has long been shut | Across regions it is shut nearly always, also on a shared host at 50 a second. |
| Go by the machine's idle time | In a container with a few of a large host's processors, the gate would never shut. |

## On real machines

One run of the run with a million coins, which also had the gateways' pace and the log's later changes, and signers without IFMA:

| After the loss | Before | With the rule |
|---|---|---|
| coins swept a second | 5,000 to 6,000 | 7,900 to 11,800 |
| the whole sweep over its limit; the target is 1.25 | 1.71, with four million coins | 1.37 |
| payouts a second while it sweeps | 10.2 to 11.4 | **7.8 to 10** |
| the same once it has ended | | 10.2 to 11 |

**So turns have become longer while the sweep runs.** One member that must wait for turns was last for most sweeps and for the most payouts. It lost 27% of its time, and the busiest machine was 64% busy, so it was probably full. With exactly a threshold left, nothing can go round it, and another bound than two thirds would only trade turns against the sweep.

The machine's work is averaged since the thread last looked, so the first 250 ms of a sweep that follows a quiet spell earn no stops. A hundred signers on one host have not been timed with the rule alone.
