# 45. One owner of many accounts keeps larger withdrawals out

**Status:** given up

**Found by:** our own list of known weaknesses. An independent tester of the money rules reproduced it at `d894cfd`.

**How it showed.** With an outflow limit, one owner of 30 accounts took all that the limit allowed. Another depositor's withdrawal of a twentieth of the limit was deferred for all five windows of the test. With k accounts the owner keeps out everything above the limit ÷ 2k, for as long as it pays the fees.

**Cause.** The bucket is shared by account, and accounts cost little. A deferred request leaves nothing behind, so it never gets nearer to its turn.

**Fix.** None, because no rule that only judges the request in front of it can do it. Take any rule that goes by the bucket, the amount, and the account's balance and past. The attacker keeps twins of its victim, which are accounts that the rule cannot tell from the victim's.
Just before each of the victim's requests it sends the same from one twin after another, until one is deferred. That happens, or the limit would not hold. The victim's request is then deferred for the same reason. The money is paid in again, and makes new twins.

So a fix must either remember who has waited, or pick among accounts by lot. Either way it must hold others back while the bucket fills for the chosen one, since the attacker takes each satoshi as it flows in.
With one such place, the attacker's accounts claim it for the largest amount and never use it, which keeps out the small withdrawals that are safe today (promise M17). Places therefore need an order, an expiry and a balance behind each.
That is a lasting queue of accounts, and a new feature.

**Tests.** The expected failure below, with a control of one account. `a_vote_lets_in_the_withdrawal_that_many_accounts_keep_out` plays the remedy during the attack: a limit four times as high, or none, lets the withdrawal in within a window.
The attacker can answer a higher limit with more accounts and more money.

**Cost.** None, since no rule has changed.

**What failed.** We rejected three rules by argument, and built none. A share by account yields to splitting. A share by balance that accrues lets dormant accounts break the limit. The single place is above.

**Review.** The argument holds, by reading, and both tests ran. A rule that holds back accounts with a past more strongly would pass our test, but only changes how many accounts the attacker needs.
One place that is given by lot needs no queue, but the wait grows with the attacker's accounts, and filling the bucket for it would break M17.

**Still open.** Where an outflow limit is set, one owner of many accounts can keep larger withdrawals deferred for as long as it pays fees, or until custodians raise the limit. Nothing that was accepted is affected. `known_bug_45_one_owner_of_many_accounts_does_not_keep_a_larger_withdrawal_out_for_ever`.

**A price would not help either.** With [priority fees](../240-a-price-for-the-last-room.md), the attacker would pay the victim's fee once for each twin. For a twentieth of the limit that is twenty fees in a window. Only a share of the amount would hurt, and honest users would pay it too. This is by arithmetic.
