# 903. The answer about one member could outlast a client's five seconds

**Status:** fixed. `3cf1f59e` has it too, by reading.

**Found** when `chaos heirs` failed once. Its search for keys had stopped every node for 16 s on a busy host, and its next call, `GET /v1/members/NAME`, got no answer in 5 s. Every promise was kept.

**Cause,** by reading. That call waited up to 3 s for the present, and then up to 3.5 s for the members to take a block.

**Fix.** It waits for both at once.

**Test.** None of its own. The failing one is unchanged.
