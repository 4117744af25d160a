# 326. A signer replayed records that a cut had dropped

**Status:** fixed

**Found by:** an outside tester, by reading (K20).

**How it showed.** A signer that fills a gap from a replica that has missed a cut can store blocks beyond it. If it then lost its snapshots, it could not start without an empty folder.

**Cause.** The replay of its own records did not end at the cut, as every other reader does.

**Fix.** It ends there.

**Test.** `a_signer_without_snapshots_replays_none_of_its_records_that_a_cut_has_dropped`.
