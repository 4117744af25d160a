# 120. The guide could be read as running one replica's key in two processes

**Status:** fixed

**Found by:** reading the guide.

**How it showed.** "Amending" said to give a replica "a new key or address" from a second process, while the old one runs. Whoever wanted only a new address could take that to mean the same key. Two processes with one key can vote twice, and so count as one of the `f` replicas that may lie. We did not run it.

**Cause.** The sentence did not say that the second process always needs a key of its own. Only the runbook did: "Never run one key in two places".

**Fix.** It now says so, and why.

**Tests.** None, since only a sentence has changed.

**Cost.** Nothing.

**What failed.** Nothing.

**Review.** Another tester read the new sentence, and found that it can no longer be taken to mean the same key.
