# 991. A needed voter fetched one block in each round trip, and waited for lost peers

**Status:** fixed before any release.

**Found** in virtual time. A replica had fallen behind, and a provider's loss then made its vote needed. The log stood still for up to 1.8 s, until that replica's reader stepped in.

**Cause.** A voter abstains from entries while its log lacks 30 blocks. A block names only its parent, so it asked for them one after another. And a request that was on its way to a lost peer was awaited for as long as that peer had lately paused, twice over.

**Fix.** A block comes with up to 40 missing ancestors, and a first request is repeated once its peer falls silent. See [entry 276](../276-a-needed-voter-that-is-behind.md).

**Test.** `a_needed_voter_that_lacks_eighty_blocks_gets_them_in_a_few_round_trips`, with a planted bug for each cause.

**Cost.** A replica keeps twice as many outlines of each peer, and may be sent a large block twice.
