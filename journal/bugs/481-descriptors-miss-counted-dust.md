# 481. The descriptors miss counted dust

**Status:** partly fixed. The answer says what it may miss, but a program that does not read `uncovered` still misses it.

**Found by:** a tester of the clients (G11), at `3033b191`.

**How it showed.** With 1,000 deposits held, `reserves` counted 1,500 sat at a numbered address that no descriptor covered.

**Cause.** The descriptors came from the state alone, which has only the totals of such dust.

**Fix.** The index's held deposits are added, also those under a key that is being proven. A gateway that started from a trusted snapshot cannot know where older counted dust lies, so its answer gives that dust's total as `uncovered`. The client then asks the other gateways, and `list descriptors` says `INCOMPLETE` if none has it. See [entry 113](../113-what-a-gateway-does-not-know.md).

**Tests.** `the_descriptors_cover_counted_dust`, `descriptors_say_how_much_counted_dust_they_may_miss`, and `descriptors_that_may_miss_older_dust_are_not_called_whole`, which replaces the expected failure. That one demanded the descriptor itself, and the new one demands the exact amount, and the descriptor from another gateway.

**Cost.** While any dust is only counted, each call reads every held deposit. A program must read `uncovered`.
