# 362. Taking a cut deleted the last copy of confirmed blocks

**Status:** fixed

**Found by:** an outside tester (O3), at `3033b191`.

**How it showed.** A signer that had been down, and had no snapshot, took a cut whose file lacked the early segments. It deleted all its records, which were the only copy.

**Cause.** When a gap hid whether its anchor led to the cut, all that was not known to be kept counted as dropped.

**Fix.** It keeps everything up to the newest segment end that the cut's state names. Later records that lie before the cut, and that its file lacks, go to `before-cut-N`. `cut check` and `log archive --signer-data` read them there. They cannot stay in place, since they would be its anchor.

**Tests.** `a_signer_that_takes_a_cut_across_a_gap_deletes_no_block_that_the_cut_may_keep`, `records_that_a_cut_has_set_aside_are_added_once_another_member_has_closed_the_gap`.

**Cost.** Such a signer needs room to copy those records, usually under one segment, and keeps them until its operator deletes them.
