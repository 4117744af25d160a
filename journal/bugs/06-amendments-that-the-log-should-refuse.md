# 06. The log carries amendments that it should refuse

**Status:** open

**How it showed.** Custodians voted for replicas whose keys were gone. The amendment was carried, the new volume never began, and no vote could get back, so all coins were frozen. The state machine also accepts an amendment that skips a version of the rules, and one that turns prices off on a real network. Each needs a threshold of careless custodians.

**Cause.** Only `custody motion check` asks whether the new replicas run, and nothing makes a custodian run it. `check_amendment` refuses older rules but not later ones, and leaves the check of prices to `genesis assemble`.

**Fix.** Left to try: the motion carries each new replica key's signature on the amendment, and `check_amendment` refuses the other two. Wrong addresses can be mended in configurations, so only a missing key is fatal.

**Tests.** The three expected failures below, in the state machine. Each fails at its last assertion.

**Cost.** None yet. The signatures will change the encoding of an amendment.

**What failed.** Nothing has been tried for the keys. A trial of the two refusals worked, but `an_amendment_and_the_namespace_are_encoded_as_documented` amends to rules 300 and must change with it.

**Still open.** A threshold of custodians who skip `custody motion check` can hand the log to replicas whose keys are gone, which freezes all coins for good. They can also skip a version of the rules, or turn prices off for real coins. `known_bug_06_no_amendment_hands_the_log_to_keys_that_nobody_is_known_to_hold`, `known_bug_06_no_amendment_skips_a_version_of_the_rules`, `known_bug_06_no_amendment_turns_prices_off_on_a_real_network`.
