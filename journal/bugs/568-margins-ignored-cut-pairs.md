# 568. Margins ignored cuts between pairs of signers

**Status:** fixed.

**Found** by outside testers at `3033b191`, as Y3.

**How it showed.** At 5-of-7, with one member down and three pairs cut, `may-leave --briefly` said yes, and payouts froze.

**Cause.** A member counted if a majority had links to it, but a signature needs one member with links to t.

**Fix.** Reports name the present members that have no link to their author, or miss its pings. A margin is the number of failures after which some member still has links to t. See [entry 109](../109-who-can-sign.md).

**Tests.** `a_cut_between_two_members_is_reported_by_both_until_it_is_mended` and `a_margin_leaves_one_member_with_links_to_a_threshold`.

**Cost.** The rules take up to 64 more numbers in `unable`. A cut adds about 9 bytes to a report, and takes up to about 20 s to show.
