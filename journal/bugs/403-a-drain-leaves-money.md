# 403. `sponsor drain` left money, and said that none was left

**Status:** fixed

**Found by:** an outside tester (F4).

**How it showed.** Of 5,000 coins, over 1 BTC stayed, and the command said "No coin that is worth its fee is left". With one coin of 330 sat it failed with "dust".

**Cause.** It used the running sponsor's survey, which looks only at the largest 4,000 coins. Its last line came from that survey, and not from the wallet.

**Fix.** It looks at every coin. Whatever it does not send is in one of three sums: `waiting`, `immature` or `uneconomic`. It names the blocks that it has read, since it sees neither earlier payments nor unconfirmed ones.

**Test.** `a_drain_takes_any_number_of_coins_and_names_all_that_it_leaves`.

**Cost.** One `gettxout` for each coin, dust included.
