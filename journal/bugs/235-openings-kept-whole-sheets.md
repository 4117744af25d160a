# 235. Each opening made a gateway keep a whole sheet

**Status:** fixed

**Found by:** a second reader of pruning. No release had it.

**How it showed.** An address's owner is proven by its opening, so gateways keep that proof for ever. They kept the opening's whole sheet. With an opening every five seconds, that was 100 bytes of every request, and no `disk_limit_mb` could hold.

**Fix.** Each of a sheet's first 64 openings has a page to itself, and a gateway keeps only the pages that prove what it keeps.

**Left.** Further openings on one sheet keep a page of up to 1,024 marks each. Openings themselves are never pruned, so the limit must allow for them.

**Tests.** `an_opening_has_a_page_to_itself_…`, and `a_sweep_keeps_of_an_old_sheet_only_the_page_of_an_opening`. No run has measured a gateway's disk with the fix.
