# 480. A restored gateway lists released dust twice

**Status:** fixed

**Found by:** a tester of the clients (G3), at `3033b191`.

**How it showed.** A cursor passed dust that was only counted, and met it again after its release, with `released: false`, at a gateway that had started from a trusted snapshot. `motion new release` there said that it was not held.

**Cause.** The index filed a release that it had no deposit for as a new credit. The command ignored `history_after`.

**Fix.** Such dust gets an old place after the snapshot's deposits, and a new one in `status=credited`. Whether it joins the end of an account's list depends on its memo, which that gateway never saw. So a cursor that would cross it there gets `archived`. The command says that the gateway lacks the past. The event of such a release still has the address number 0.

**Test.** `a_restored_gateway_repeats_and_skips_no_dust_that_is_released`. This fix caused [621](621-a-cursor-skipped-released-dust.md).

**Cost.** See [621](621-a-cursor-skipped-released-dust.md).
