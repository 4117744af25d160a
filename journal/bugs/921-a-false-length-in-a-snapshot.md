# 921. A false length in a snapshot could end the process

**Status:** fixed before any release

**Found by** `a_huge_length_anywhere_in_a_snapshot_allocates_nothing`, once held deposits had another encoding and later fields had moved.

**How it showed.** The test aborted as it asked for 2^55 bytes.

**Cause.** Four maps of the turns and the distances were decoded by the library, which believes a length. All others go through `decode_map`. The test had passed because no cut of its snapshot ended just before one of them. Only a snapshot with a trusted hash is decoded.

**Fix.** They go through `decode_map` too.

**Tests.** That test failed at the turns' map. It has not been seen to fail at the other three.

**Cost.** Nothing.
