# 840. Two releases voted in one segment, and the second knew nothing of the first's votes

**Status:** fixed. It was never released.

**Found** by reading. It was not staged on real binaries, where it takes a state whose snapshot outlasts a round of votes.

**Cause.** Rules 4 starts its engine in every segment that lists it, also in the first of rules 5, and goes on until its last snapshot is written. Rules 5 keeps its votes in other files. It went on from its log, so it could finalize a rival of a block that a slower replica had finalized under rules 4, and that a quicker signer had read.

**Fix.** Votes name an epoch, which each upgrade to rules 5 or later raises. See [entry 180](../180-a-release-votes-only-under-its-rules.md).

**Test.** `what_an_earlier_release_has_ordered_in_a_later_ones_volume_counts_for_nothing`, and `a_release_has_no_vote_in_a_volume_of_earlier_rules` for the other direction.

**Cost.** An outside verifier must learn the epoch.
