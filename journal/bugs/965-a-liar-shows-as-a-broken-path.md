# 965. A lying member showed as a broken path

**Status:** open, with no test.

**Found** once by [an outside check](../265-an-outside-check-of-accounts-and-prices.md), in `guarded.py 9208 70 --liars --seven --market`. Member s2 told the lies `bad_partials`, `bad_shares` and `reused_nonces`.

**Seen.** Long after the last fault, `members_absent` said "s2 has no link from s1, s3, s5, s6, s7, s8", and advised "Mend the paths between the signers". No path was cut. The alarm names the right member, and payouts went on.

**Cause.** Not traced. By reading, `no_link_from` is that member's own word, which a liar can steer.

**Fix to try.** When one member lacks links from all others, advise a look at that member too.
