# 06. The log carries amendments that it should refuse

**Status:** fixed

**Found by:** an independent tester of the log, at `d894cfd`.

**How it showed.** Custodians voted for replicas whose keys were gone. The amendment was carried, the new volume never began, and no vote could get back, so all coins were frozen. The state machine also accepted an amendment that skipped a version of the rules, and one that turned prices off on a real network. Each needs a threshold of careless custodians.

**Cause.** Only `custody motion check` asked whether the new replicas run, and nothing makes a custodian run it. `check_amendment` refused older rules but not later ones, and left the check of prices to `genesis assemble`.

**Fix.** The state machine refuses rules beyond the next version, and prices that are off on any network but regtest. An amendment now carries a signature from each replica whose key is new, on the rest of the amendment and the current volume's namespace.
`custody motion new amend` fetches them from the running replicas, so operators have no further step. The devnet signs with its key files.

New keys are not the only way to end the log: seven replicas bear two lost keys, and four of them may not. So if fewer may fail afterwards, those who stay sign too.

**Tests.** `no_amendment_hands_the_log_to_keys_that_nobody_is_known_to_hold` was the expected failure. Beside it are `each_new_key_signs_for_this_very_amendment_of_this_very_log`, `those_who_stay_sign_too_if_fewer_may_fail_afterwards`,
`no_amendment_skips_a_version_of_the_rules` and `no_amendment_turns_prices_off_on_a_real_network`. The test of docs/operating.md fetches real signatures, and `lab/outside` verifies them from the documents.

**Cost.** An amendment's encoding has a further field, and the bulletin a further request. A new replica must run before the motion is made, and not only before it is checked.

**What failed.** Nothing. The test of docs/operating.md used to make motions for a replica that was not running, and for a card with another key, and saw the check fail. It now sees that neither motion can be made, and stops the replica to see the check fail.

**Review.** `a_replica_that_is_dead_can_be_replaced` is new, and passes on real processes. The changed test had lost the check of a card at whose address another key answers, and has it again.
By reading: a stranger's signature fits no other domain, a liar who will not sign can be left out, and no refusal depends on money. More than f keys that are lost after signing are [bug 52](52-when-an-assumption-fails.md).
