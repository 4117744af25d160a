# 136. Old images of many disks lose confirmed blocks

**Status:** in the threat model

**Found by:** reading the check of promises, while building [the plain restart](../57-the-plain-restart.md).

**How it shows.** 2t − n signers and more than f replicas return with old disks, while every holder of the later blocks is out of reach. If the signers came from images of whole disks, their seals are intact, and the log goes on from the older block.
Rules 2 waited for the last replica here.

**Why it stays.** The nodes have the same disks, and get the same messages, as after a power cut at the moment of the images, from which one replica does not return. The log must go on then.
It takes more faulty members than [one history](../../SECURITY.md#one-history) allows, and the design named this cost. The cases that do not look like a power cut were [187](187-images-of-replicas-beside-emptied-signers.md) and [188](188-a-restore-in-place-kept-the-seal.md).
One is left: more than f replicas with *empty* folders could tell each other so, and wait for the last. But they could then never go on without it beside signers that have only restarted.

**Test.** `known_bug_136_…` in `bulletin/tests/bulletin/restarts.rs`. The two tests before it show that copied and emptied folders are survived.
