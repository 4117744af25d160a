# The brake: an outflow limit that accounts share, and a pause that signers vote for

## The problem

In an emergency, a request for most of the vault was accepted like any other, and P4 then forbids taking it back. So both remedies had to act before acceptance. The limit
buys time, and the pause is what operators do with that time.

A limit is also a new thing to take away from others. A withdrawal costs only its fee, since the money can be paid in again, and with [transfers](40-transfers.md) one owner can become many accounts.

## Sharing the limit

The three rules with figures were each put in `outflow_room` and played in the state machine, as in the test `an_account_that_splits_itself_stays_within_the_limit_and_keeps_nobody_out`. The limit is 4,000,000 sat in 100 s. An attacker's
accounts take all that they may, just before each honest try. Twelve newcomers each ask for 20,000 sat, and give up after 50 s. The table shows how many did, and the longest wait if none did.

| Rule | 1 account | 4 | 8 | 30 | 100 |
|---|---|---|---|---|---|
| First come, first served | 11 | 12 | 12 | 12 | 12 |
| Each account may take a quarter of the limit | none, 0.05 s | none, 0.8 s | 2 | 12 | 12 |
| **Built** (`d27a289`): a withdrawal must leave as much as its account has lately taken | none, 0.05 s | none, 0.1 s | none, 0.6 s | none, 25 s | 1 |

Our first plan was the fixed quarter, with transfers counted against the sender's quarter so that splitting would gain nothing. It fails on paper too: the owner splits over a few windows, or by deposits, and then holds the bucket empty for ever.
It would also have limited transfers, which take nothing out of the vault.

The rule that was built is the dynamic threshold with which switches share a buffer among ports (Choudhury and Hahne, 1998). As the bucket falls, so does each account's share, so those that have taken least are the last to be stopped.
To keep out a withdrawal of x, the others must absorb all that flows in, and none of them can absorb more than 2x. Each account is used up for at least a window. So it takes as many accounts as there are such sums in the limit, which is 100 in the table, and 5,000 for 0.01 BTC out of 100 a day.

| Not built | Because |
|---|---|
| A share in proportion to the balance | It is the only rule that splitting cannot change at all. But with a limit of a twentieth of the vault a day, it promises a small depositor a twentieth of its money a day |
| A waiting line on the log | A place in line costs nothing until it is used, so an owner can reserve its whole balance ahead of everyone. It also needs state for requests that are not decided |
| A price that rises as the bucket falls | The attacker would then set the honest users' price, which [prices](31-prices.md) rule out |

No rule can do much better, since many accounts of one owner look exactly like a run on the bridge, and stopping a run is what the limit is for. SECURITY.md says what is left.

Three details:

- A withdrawal of more than a quarter of the limit is refused. One other account could keep a larger one waiting until it expired, and a refusal says so at once.
- What accounts have taken is kept for two whole windows, and then dropped in one step. That needs no decay and no scan. It takes about 16 bytes of a snapshot for each account that has withdrawn in them.
- We first overlooked that a deferral is free. Accounts could fill the log with requests that each fit the limit and do not fit together, and never lose their [rank](33-free-places.md). Such a deferral now raises a rank of 0 to 1. It does no more, because anyone can replay a deferred request.

## The pause

It takes n − t + 1 signers' keys. That many can already stop all signing, so nobody gains power, and no cold key has to be fetched in an emergency. `custody pause` talks to the replicas itself, so neither a gateway nor the signer's process is needed.

A vote names a recent block, and counts only if that is no older than the block of its author's last vote. A counter would stop replays too, but a vote that the network had held back could then be played months later.

| At a handover | Verdict |
|---|---|
| Votes lapse, as open motions do | The usual answer to an emergency is to rotate, and the pause would end just then, with nobody having decided that |
| The old committee's votes count on | Those who have left could keep the business stopped, and could not be made to withdraw |
| Members that stay keep their votes | Right, but not enough: a rotation that removes voters, or only renews their keys, ends the pause |
| Every new member starts with a vote if the federation is paused | Safe, but after any rotation t operators must act to resume, where one would have done |
| **Built:** those that stay keep theirs, and only if that would end the pause does everyone get one | No handover ends a pause, and t honest members can always end it |

## Releasing many deposits

`Release` now holds a list of up to 500, each with its account, and releases all or none. Custodians sign for named deposits and not for a rule such as "all that are late", so nothing that arrives during the vote can slip in.

## Does it still stand?

Yes. The profile `braked` covers all of it in the simulator and on real processes, and five planted bugs in the limit and the pause are caught.
