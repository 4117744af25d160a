# 481. The descriptors miss counted dust

**Status:** partly fixed

**Found by:** a tester of the clients (G11), at `3033b191`.

**How it showed.** With 1,000 deposits held, `reserves` counted 1,500 sat at a numbered address that no descriptor covered.

**Cause.** The descriptors came from the state alone, which has only the totals of such dust.

**Fix.** The index's held deposits are added. **Left:** a gateway that started from a trusted snapshot cannot know where older counted dust lies. It could say `archived`, but then anyone could take the descriptors from every restored gateway for good, with 330,000 sat. Counted dust under a key that never became an epoch's is not covered either.

**Test.** `the_descriptors_cover_counted_dust`, and `known_bug_481_a_restored_gateway_covers_older_dust` for what is left.

**Cost.** While any dust is only counted, each call reads every held deposit.
