# 38. A lower outflow limit locks the vault, and a liar can have a handover end a pause

**Status:** open

**How it showed.** 20 BTC were withdrawn, the bucket refilled, and a vote lowered the limit from 40 BTC to 1. Nobody could then withdraw 10,000 sat for 16 windows. Separately, two honest members of four paused, and a liar added its vote. One honest voter was rotated out, the liar withdrew its vote, and the pause was over.

**Cause.** `outflow.rs` works out the past refill again at the new rate, and does not cap the old debt. `hand_over_pause` counts the liar's vote among those that are left, and so finds enough.

**Fix.** Left to try: an amendment carries the bucket over, capped at the new limit. At a handover every new member starts with a vote whenever the pause's margin would shrink.

**Tests.** The two expected failures below, each with a control.

**Cost.** None yet.

**What failed.** Trials of both fixes pass these tests. The second changes the count of votes that `a_handover_finishes_while_paused_and_pays_all_that_was_accepted` and the harness's check of the brake expect, so those must be replaced with it.

**Still open.** Lowering the outflow limit a long way can stop all withdrawals for many windows. One lying member can have a handover end a pause, if an honest voter is rotated out. `known_bug_38_lowering_the_outflow_limit_does_not_empty_a_bucket_that_was_full`, `known_bug_38_a_liar_cannot_have_a_handover_end_a_pause`.
