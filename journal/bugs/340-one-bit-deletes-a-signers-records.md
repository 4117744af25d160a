# 340. One bad bit makes a signer delete a file of sound records

**Status:** fixed

**Found by:** an outside tester (W6).

**How it showed.** A bit of the first batch's length flipped in an old segment that no archive held. At its restart the signer deleted the file, said that it was ready, and fetched nothing.

**Cause.** `Batch::all` believed the length of a batch whose checksum failed, and a start cut every segment's last file off after its last readable batch. Only the last two segments were searched for rot.

**Fix.** A batch's records also tell where it ends, which even mends a bad length. A start changes no file before the anchor's, and all segments that are kept are searched and mended.

**Test.** `rot::rot_in_an_old_volume_that_no_archive_holds_deletes_nothing_and_is_mended`. The tester's script holds, unchanged.

**Cost.** A signer reads all its records, and not only two segments, every six hours and at each new segment.
