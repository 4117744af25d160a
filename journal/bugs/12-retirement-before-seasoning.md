# 12. An epoch retired while a reorganisation could still undo its work

**Status:** fixed

**Found by:** an independent tester of the money rules, and an independent tester who ran fresh seeds and repeated the tests, at `d894cfd`.

**How it showed.** `may-leave` said "Yes, for good", and the old signers stopped. A reorganisation within `seasoning_blocks` then undid the sweep, and nobody could send it again: nothing was free, 18 BTC were owed, and the books said that nothing was missing. In another run a credited 50 BTC was undone, and mined again after its epoch had retired, with the same result.

**Cause.** An epoch retired as soon as its last spend had settled, and it ignored orphaned deposits. The books counted coins under a retired key like any others.

**Fix.** `federation/src/retirement.rs`. An epoch retires only once its grace window and its last spend have seasoned, and a spend that is undone seasons afresh. It also waits for each credited deposit that is an orphan, until that returns or is abandoned, and `retirement_stalled` names it. Moves and held deposits do not count, so a stranger cannot put a retirement off. Money can still reach a retired key, if an abandoned deposit returns or a reorganisation goes deeper than the seasoning. It is then `frozen` in `/v1/reserves`, raises `coins_frozen`, and counts toward the shortfall, so that new requests are deferred if the reserve does not cover it.

**Tests.** `retirement.rs` in the state machine's tests: `an_epoch_retires_in_the_block_in_which_its_last_spend_has_seasoned`, `a_spend_that_a_rewind_has_undone_seasons_afresh`, `an_epoch_does_not_retire_without_a_credited_deposit_that_is_only_late_in_coming_back` and `an_abandoned_deposit_that_returns_to_a_retired_key_covers_nothing_until_it_is_swept`. All four fail with the new waits and needs switched off. Both original cases were run again on real processes. `may-leave` said no while the sweep was seasoning, the epoch waited for the 50 BTC, and each run ended with more free under the active key than was owed.

**Cost.** A handover takes up to `seasoning_blocks` longer, which is about 11 hours on Bitcoin with the recommended 64. A credited deposit that never returns now takes a vote before its epoch can retire. The state and `/v1/reserves` have new fields.

**What failed.** One trial let moves count as spends, and 40,000 sat every 40 blocks then blocked a retirement for ever: `late_deposits_put_off_no_retirement_and_never_make_us_short` guards against that. Another waited for held orphans too. `an_epoch_waits_for_its_young_coins_whether_credited_or_held` expected the earlier retirement; it now requires that the epoch retires in the very block in which the sweep has seasoned. The simulator's custodians now abandon a deposit that a retirement waits for, if the ledger has it neither in a block nor in the mempool, and so do those of the outside check's profile `lean`, which waited in vain without that vote.

**Review.** No way was found for a stranger to put a retirement off. Two holes were found and mended, each with a test that failed before. An epoch whose sweep had seasoned retired as soon as its window had settled, so a rewind of one block brought a deposit inside the window that was held, under a key whose operators had been told to go (`a_deposit_in_the_window_is_credited_after_a_rewind_within_the_seasoning`). And a held 2,000 sat hid all of its move's outputs from `frozen`, among them 50 BTC that had been released (`a_held_deposit_hides_no_more_of_its_moves_frozen_coins_than_its_own_amount`). The simulator's vote to abandon is what the runbook asks for. Its new excuse for a liar's renumbered request can apply only on a forked log, but does not ask which branch the signer was on.
A second reader, by reading only, found in the two mends no panic, and no way for a stranger to put a retirement off or to make us short.
