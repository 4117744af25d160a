# 702. One slow answer made a part of the held deposits pass for all

**Status:** fixed.

**Found** by a tester, as TG3.

**How it showed.** A restored gateway was slow with the last, empty page, so a full one gave it. `custody list held` showed 1,001 of 1,021 deposits, without `INCOMPLETE`.

**Cause.** `deposits_to_the_end` took `history_after` from the last page, so the check of [bug 475](475-a-part-of-the-held-list.md) was skipped.

**Fix.** It takes the highest of all pages. The other lists take that of their first page, which is right: a gateway refuses a cursor from before its history.

**Test.** `a_list_is_not_called_whole_because_a_whole_gateway_gave_its_last_page`.

**Cost.** None.
