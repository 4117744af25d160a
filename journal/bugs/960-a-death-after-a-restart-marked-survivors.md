# 960. A death just after a restart marked survivors

**Status:** fixed before any release.

**Found** in CI, in one run of two: `a_death_marks_no_survivor` saw s2 marked *lacks links*. Restarting two signers and killing a third within 1.5 s of their return showed it in 13 of 18 tries. Without the death it showed in none of 12.

**Cause.** A signer that has just started reports the links that it has yet to get. It reports one of them again when its other end dies. The gateway compared only the newest report with that of 2.5 s before, and took the two for one lasting cut.

**Fix.** A link counts as cut only if every report of the last 5 s lacks it. So a true cut shows 2.5 s later than it did. `may-leave` goes by the newest report, as before. The same tries then showed it in none of 12.

**Test.** None stages this for sure. The scene now also waits until the links of the scene before it are up, since on a busy host they can truly be missing for seconds. A second reader found it as strict, but for that chance meeting, and named the cause.
