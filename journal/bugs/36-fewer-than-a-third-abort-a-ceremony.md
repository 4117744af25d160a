# 36. Fewer than a third can abort a ceremony

**Status:** open

**How it showed.** Members that do everything but prove their shares abort a ceremony: 1 of 4, 2 of 7, 4 of 16, or 16 of 64. Five liars of 16 beside one member that was away for 11 s also aborted one, and nobody was named. The old committee carries on, so no money is at risk.

**Cause.** `Committee::new` puts the default `min_ready` a quarter of the way from the threshold to everyone, so that a key does not start life one failure from frozen. That many proofs are then needed.

**Fix.** Left to try: default `min_ready` to the threshold, since escrows give the absent their shares. A ceremony must still end within its bound, so liars and absentees that together exceed n − t may abort it, and no honest member may be blamed for that. Until then, a rotation can name `min_ready` itself.

**Tests.** The expected failure below, with a control that has no liars.

**Cost.** None yet.

**What failed.** A trial also let an unsigned ceremony wait for its absentee. That dropped the bound on a ceremony's length, and `a_founder_that_withholds_its_proof_causes_ever_fewer_attempts` then looped for ever. Four other tests assume today's default.

**Still open.** With the default `min_ready`, fewer than a third of a proposed committee can abort its ceremony: 1 member of 4, or 16 of 64. The old committee carries on. `known_bug_36_fewer_than_a_third_cannot_abort_a_ceremony`.
