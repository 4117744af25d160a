# 341. One bad bit rolls a signer's anchor back

**Status:** fixed

**Found by:** an outside tester (W7).

**How it showed.** Two signers each had a bad length in an early batch, and two replicas were emptied. An acknowledged withdrawal vanished, and a coin was signed for twice.

**Cause.** As in [bug 340](340-one-bit-deletes-a-signers-records.md), in the open file. The signers cut off confirmed blocks, and told starting replicas that they had none.

**Fix.** No single bit hides another batch. What cannot be read at the end is set aside. Unless it looks like a torn write, a durable mark keeps the signer out of polls until the log grows, and makes `cut stop` refuse. [Entry 99](../99-one-module-touches-the-disk.md) says what is left.

**Test.** The other four tests in `follower/tests/follower/rot.rs`. The tester's script holds, unchanged.

**Cost.** If a signer's last records rot while the log stands still, it confirms nothing until the log grows. Replicas could need a waiver too, until [bug 450](450-unsure-signers-stopped-the-log.md).
