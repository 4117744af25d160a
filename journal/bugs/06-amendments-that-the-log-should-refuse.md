# 06. The log carries amendments that it should refuse

**Status:** partly fixed

**How it showed.** Custodians voted for replicas whose keys were gone. The amendment was carried, the new volume never began, and no vote could get back, so all coins were frozen. The state machine also accepted an amendment that skipped a version of the rules, and one that turned prices off on a real network. Each needs a threshold of careless custodians.

**Cause.** Only `custody motion check` asks whether the new replicas run, and nothing makes a custodian run it. `check_amendment` refused older rules but not later ones, and left the check of prices to `genesis assemble`.

**Fix.** `check_amendment` now refuses rules beyond the next version, and prices that are off on any network but regtest. Left to try: the motion carries each new replica key's signature on the amendment. Wrong addresses can be mended in configurations, so only a missing key is fatal.

**Tests.** `no_amendment_skips_a_version_of_the_rules` and `no_amendment_turns_prices_off_on_a_real_network`, which both failed before the fix, and the expected failure below.

**Cost.** None for the two refusals. The signatures will change the encoding of an amendment.

**What failed.** Nothing has been tried for the keys. `an_amendment_and_the_namespace_are_encoded_as_documented` amended to rules 300, and now amends to the next version.

**Review.** By reading, both refusals depend on no money, so `Succession` finds the same volumes, and no series of amendments gets round them. The test of the encoding had lost its only version of the rules that takes two bytes, and has it again.

**Still open.** A threshold of custodians who skip `custody motion check` can hand the log to replicas whose keys are gone, which freezes all coins for good. `known_bug_06_no_amendment_hands_the_log_to_keys_that_nobody_is_known_to_hold`.
