# 387. The books hid an unpaid withdrawal

**Status:** fixed in the books

**Found by:** an outside tester (W18).

**How it showed.** On a devnet, a reorganisation took a deposit that a payout had spent. Once the reserve covered the loss, the shortfall was 0 and the withdrawal read `broadcast`.

**Cause.** Its amount was only a part of `missing`, which the reserve offsets.

**Fix.** The books count `unpaid` apart, the alarm names it, and an audit proves no reserves beside it. After the vote to abandon, the withdrawal has `given_up`.

**Left.** The withdrawal stays unpaid, so the tester's script still fails. Only seasoning prevents that, and every network but regtest demands it. On a plain devnet it would make programs wait 64 blocks for each deposit.

**Tests.** `a_stranded_withdrawal_is_shown_as_unpaid_although_the_reserve_covers_the_loss`.

**Cost.** Nothing.
