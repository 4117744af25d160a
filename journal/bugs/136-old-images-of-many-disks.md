# 136. Old images of many disks lost confirmed blocks

**Status:** fixed

**Found by:** reading the check of promises, while building [the plain restart](../57-the-plain-restart.md). An outside tester then showed it on real processes.

**How it showed.** 2t − n signers and more than f replicas returned with old disks, while every holder of the later blocks was out of reach. The log went on from the older block. An acknowledged withdrawal read 404, its sequence was given again, and a coin was signed for twice.

**Cause.** A starting replica did without silent nodes if the signers' seals were intact, and an image of a whole disk keeps its seal. We had called this the price of resuming after a power cut with one replica missing, which looks the same. That was the wrong thing to pay with.

**Fix.** [Silence is never a no](../98-silence-is-no-answer.md). Unless more than n − t members have caught up, a replica waits for every member and replica that its operator has not waived.

**Test.** `old_disks_wait_for_the_last_replica_if_the_members_come_from_images`, which was an expected failure.

**Cost.** After a power cut, one missing node holds everyone up until it is waived. A block that only waived nodes hold can still be lost.
