# 38. A lower outflow limit locks the vault, and a liar can have a handover end a pause

**Status:** fixed

**Found by:** an independent tester of the money rules, at `d894cfd`.

**How it showed.** 20 BTC were withdrawn, the bucket refilled, and a vote lowered the limit from 40 BTC to 1. Nobody could then withdraw 10,000 sat for 16 windows. Separately, two honest members of four paused, and a liar added its vote. One honest voter was rotated out, the liar withdrew its vote, and the pause was over.

**Cause.** `outflow.rs` worked out the past refill again at the new rate, and did not cap the old debt. `hand_over_pause` counted the liar's vote among those that were left, and so found enough.

**Fix.** An amendment carries over what is drawn at that moment, up to the new limit. So a full bucket stays full, and any other is full within one window.

A handover never shrinks a pause's margin, which is the number of votes that must be withdrawn to end it. If it would, every new member starts with a vote. Only votes from before are kept, so liars have no more of them than they had.
Hence a pause that honest votes alone upheld before the handover is upheld by honest votes after it.

**Tests.** `lowering_the_outflow_limit_does_not_empty_a_bucket_that_was_full` and `a_liar_cannot_have_a_handover_end_a_pause` were the expected failures. New are `a_drawn_bucket_is_carried_over_and_is_full_within_one_window` and
`voters_who_stay_keep_their_votes_and_get_company_only_if_the_pause_would_be_nearer_its_end`. The checks of the brake in `lab/harness` and `lab/outside` follow both rules. The harness now also fails a handover that owes a member a vote and does not give it.

**Cost.** Both change the rules. After a handover that drops any voter, t members must withdraw their votes to end the pause, where fewer could before. An account that took more than the new limit still waits until that is forgotten, within two windows.

**What failed.** Nothing. `a_handover_finishes_while_paused_and_pays_all_that_was_accepted` expected two of three votes to be left, which is the attack's own situation. It now expects four.

**Review.** We ran all 16 sets of votes of four members into six committees, with each member in turn as the liar that then withdraws. No pause began or ended at a handover, and none that honest votes had upheld ended after it.
We ran the bucket's tests, and only read the two checkers. The changed test and checkers are no less strict.
