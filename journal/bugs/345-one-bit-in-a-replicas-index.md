# 345. One bad bit in a replica's index stops every start

**Status:** fixed

**Found by:** an outside tester (C6).

**How it showed.** With a bit of the last entry flipped, the replica exited at each start, and blamed its sound blocks. Damage to the last block did the same.

**Cause.** A start believed any rising offset, and so did each read.

**Fix.** A start goes back to the last valid certificate, indexes afresh from there, and sets aside what nothing proves. A read compares an entry with its frame's length, and goes by the frames if they differ.

**Test.** `crashes::rot_in_the_index_costs_no_block_and_rot_in_the_last_block_is_set_aside`. The tester's script holds, unchanged.

**Cost.** A start checks one certificate for each segment, and each look-up reads a few more bytes.
