# 36. Fewer than a third could abort a ceremony

**Status:** fixed

**Found by:** our own list of known weaknesses. An independent tester of the signer reproduced it at `d894cfd`.

**How it showed.** Members that did everything but prove their shares aborted a ceremony: 1 of 4, 2 of 7, 4 of 16, or 16 of 64. Five liars of 16 beside one member that was away for 11 s also aborted one, and nobody was named. The old committee carried on, so no money was at risk.

**Cause.** `Committee::new` put the default `min_ready` a quarter of the way from the threshold to everyone, so that a key would not start life one failure from frozen. That many proofs were then needed.

**Fix.** `min_ready` defaults to the threshold. Escrows give the absent their shares, so the key still outlasts n − t liars once they are back. No deadline has changed, so a ceremony ends within the bound of B13.

Liars and absentees that together exceed n − t can still abort one. If it lacks only the key's signature, it names nobody. Otherwise it names just those whose dealings or proofs are bad or missing, and never a member that did its part in time. The log cannot tell a member that is away from one that withholds, and the runbook says so.

**Tests.** `fewer_than_a_third_cannot_abort_a_ceremony` was the expected failure. `liars_and_absentees_abort_a_ceremony_only_beyond_a_third_and_nobody_else_is_named` checks the bound too, and `by_default_a_founding_does_without_one_of_four` is new. The greedy profile no longer lowers `min_ready` (X10).
Tests that were staged for the old number now name it, and so do the simulator's stricter committees, so that every seed keeps its script. Chaos draws as many liars as before.

**Cost.** A key can activate with only t shares proven, and has no margin until the others prove theirs. A phase stops waiting once t members have answered, so a slow member needs an escrow more often. Custodians who prefer the old rule pass `--min-ready`. A new devnet waits up to 10 s for the proofs that it used to need.

**What failed.** A trial also let an unsigned ceremony wait for its absentee. That dropped the bound on a ceremony's length.

**Review.** With n − t members away and cheated, and as many liars among the t that proved, the honest members sign once the liars fall silent: `liars_that_cheat_the_absent…` now also runs at the default, for 4, 7 and 16. Until the absent return, those liars can hold up every payout under the new key. `motion check` fails for a newcomer that does not answer, but now only warns of up to n − t sitting members.
We read the real-process tests for reliance on the old default. The operating tests asked who may leave straight after the founding, and now wait for the fourth proof. Eighteen cluster tests and three profiles of `lab/outside` passed. Nothing ran with 64 signers.
