# 1010. `init --sponsor` refused after a renewal

**Status:** fixed.

**Found** by the outside script O6, in [entry 265](../265-an-outside-check-of-accounts-and-prices.md). It is what [bug 523](523-commands-failed-after-a-renewal.md) left.

**Seen.** An operator who had renewed its keys ran `init` again to add a sponsor. It was told to delete its draft, cards and configurations.

**Cause.** `init` made a draft from the new key and the first port. That matched neither the old draft nor the new card.

**Fix.** If the draft has another identity than `signer.key`, `init` keeps it, since `join` takes the nodes' ports from it. The card must then be that key's, and the error says so.

**Test.** `init_adds_a_sponsor_after_the_signers_keys_were_renewed`, which fails with the earlier binary.
