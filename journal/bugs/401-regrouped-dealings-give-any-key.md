# 401. One transcript can be cut into dealings that give any key

**Status:** fixed

**Found by:** an outside tester (S2).

**How it showed.** As [bug 400](400-a-false-resharing-is-trusted.md), with about a thousand misshapen dealings and no resharing.

**Cause.** A key is the sum of the constant terms, plus a hash of the transcript. That hash joins the dealings with no lengths, and nothing checked the shape of a dealing that came from a snapshot. So the same bytes could be cut in 2^256 ways, each with another sum, and the forger chose the one that cancels the hash.

**Fix.** `Transcript::new` refuses a dealing unless it has a dealer of the ceremony, t commitments and n shares. The context, which is hashed first, so fixes every length. Credentials hold dealings as the log does, and they pass `Dealing::check`. The hash itself is unchanged, since lengths in it would have changed every existing key.

**Tests.** `no_key_is_derived_from_a_dealing_of_another_shape`, and `a_transcript_that_is_cut_into_other_dealings_proves_nothing`, which builds the whole forgery.

**Cost.** Nothing beyond bug 400's.
