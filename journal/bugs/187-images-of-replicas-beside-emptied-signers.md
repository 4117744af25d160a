# 187. Old images of replicas went on beside emptied signers

**Status:** fixed

**Found by:** a second reading of [the plain restart](../57-the-plain-restart.md).

**How it shows.** 2t − n signers return with empty or copied folders, and more than f replicas from images, or from a backup written over their folders. The replicas trusted their own seals, did not wait for the last one, and replaced confirmed blocks. Rules 2 waited.

**Fix.** Only the members' seals count, and replicas have none.

**Test.** `images_of_replicas_wait_for_the_last_one_if_the_members_disks_are_empty`.

**Since then.** The seals are gone, and with them all that they missed: [a start takes no silence for a no](../98-silence-is-no-answer.md).
