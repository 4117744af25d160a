# 119. `list motions` hid a swapped custodian key

**Status:** fixed

**Found by:** reading the code.

**How it showed.** A rotation that gave a member another custodian key, encryption key or endpoint was listed as "adding nobody and removing nobody". A custodian's review of the motion did show the change.

**Cause.** The gateway's summary compared members by their identity keys alone.

**Fix.** It compares whole cards, as the review does. A changed card is a removal and an addition under the same name.

**Tests.** `a_rotation_that_swaps_only_a_custodian_key_names_its_member` failed before.

**Cost.** Nothing.

**What failed.** Nothing.

**Review.** Another tester opened three rotations on a running federation. Those with a new custodian key or endpoint named the member, and the one with the same cards named nobody.
