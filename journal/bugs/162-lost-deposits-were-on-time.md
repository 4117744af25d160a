# 162. Lost deposits counted as on their way

**Status:** fixed

**Found by:** a second reader of `ReleaseLate` and `Forfeit`. No release had it.

**How it showed.** Deposits to a forfeited key were among those that a `ReleaseLate` covers, which is what custodians are shown before they vote.
Under a standing order they also counted as on time, and the alarm `deposits_held` takes that number off a count that lacks them. So each hid, for some blocks, one deposit that did need a vote. None was ever credited.

**Fix.** A lost deposit is not among the late ones.

**Tests.** `no_vote_covers_a_lost_deposit_and_none_is_on_time`, which failed before.
