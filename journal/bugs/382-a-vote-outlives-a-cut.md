# 382. A vote that a cut had dropped counted again

**Status:** fixed

**Found by:** an outside tester (O8).

**How it showed.** Custodians repeated a dropped disbursement, as the runbook said. The first approvals were then handed in again, and the debt was paid twice.

**Cause.** No vote was bound to the term. The same held of approvals by id, and of votes to pause.

**Fix.** The term is part of every approval's basis, a cut closes all open motions, and a vote to pause must have seen the last cut. The upgrade closes the open motions of a log that was ever cut.

**Tests.** `no_vote_from_before_a_cut_counts_after_it`. No test has an upgrade after a cut.

**Cost.** A cut voids the votes that are under way.
