# 45. One owner of many accounts keeps larger withdrawals out

**Status:** open

**How it showed.** With an outflow limit, one owner of 30 accounts took all that the limit allowed. Another depositor's withdrawal of a twentieth of the limit was deferred for all five windows of the test. With k accounts the owner keeps out everything above the limit ÷ 2k, for as long as it pays the fees.

**Cause.** The bucket is shared by account, and accounts cost little. A deferred request leaves nothing behind, so it never gets nearer to its turn.

**Fix.** No small one is known. Any share by account yields to splitting, and a share by balance that accrues lets dormant accounts break the limit. What is left is a first-come line of accounts that outlives requests, with each place backed by balance. That is a new feature. The custodians can raise the limit, or turn it off, by an amendment.

**Tests.** The expected failure below, with a control of one account.

**Cost.** None.

**What failed.** The two other shares above were rejected by argument, and not built.

**Still open.** Where an outflow limit is set, one owner of many accounts can keep larger withdrawals deferred for as long as it pays fees. Nothing that was accepted is affected. `known_bug_45_one_owner_of_many_accounts_does_not_keep_a_larger_withdrawal_out_for_ever`.
