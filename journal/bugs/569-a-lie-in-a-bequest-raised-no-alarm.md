# 569. A lie in a bequest raised no alarm

**Status:** fixed.

**Found** by outside testers at `3033b191`, as S3.

**How it showed.** A sitting member dealt a bad share to an absent heir, whose complaint was upheld. The verdict stayed `healthy`.

**Cause.** `dealer_cheated` and `false_complaint` looked only at ceremonies that make keys.

**Fix.** Both look at bequests too. A cheat is named while it, or a card of its name, is in the active committee.

**Tests.** `a_sitting_member_that_cheats_an_absent_heir_raises_an_alarm`. A false complaint in a bequest has no test of its alarm.

**Cost.** Nothing.
