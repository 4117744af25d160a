# 205. `status` failed while the log stood still

**Status:** fixed

**Found by:** CI on a busy host.

**How it showed.** Once its gateway was no longer caught up, `custody status` exited with "503 catching_up". It showed no members, no books and no `STALLED`, and with `--json` nothing at all.

**Cause.** To show [inherited keys](../58-bequests.md) it had begun to read `/v1/epochs`, which such a gateway refuses, since an old address is dangerous.

**Fix.** It reads that list with `allow_old=true`. It needs no address from it.

**Test.** `replicas_that_restart_beside_a_dead_one_say_for_whom_they_wait_until_t_signers_run` could pass if its one call began before the gateway noticed the stall. It now waits for `STALLED` too.
