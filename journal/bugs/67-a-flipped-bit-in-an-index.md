# 67. One flipped bit in a gateway's index gave wrong answers for good

**Status:** fixed

**Found by:** the independent checker of the promises (R3).

**How it showed.** A gateway was stopped, one bit of its index's journal was flipped, and it was started again. It noticed nothing, and showed a released deposit as `held`, or a settled withdrawal as `broadcast`. Another bit made it panic at its start.

**Cause.** The store's checksum covers the records of a batch, but not the batch's sequence number. The version of a key with the highest number wins, so a wrong number brings back an old record. Our count of the blocks passed, since none was missing.

**Fix.** Before the store opens, `index/journal.rs` reads the number of every batch in its journals. If they do not rise, the index is damaged, so it is set aside and rebuilt like any other.
A wrong number that still rises changes no order. If it is so low that the store takes the batch for one that is in its tables already, the count of blocks finds the hole.

**Tests.** `rot_in_the_number_of_a_batch_brings_back_no_old_record` lowers one number, raises one, and makes the last too large for the store. `a_sound_journal_is_in_order_after_restarts_flushes_and_a_discard` guards against false alarms.

**Cost.** A start reads the journals, up to about 128 MiB, once more. We now depend on their format, which is not part of the store's interface. The first test fails if an update changes it.

**What failed.** We looked for a check that needs no knowledge of the format. The head shows only a number that was raised past the last block, and a sum over the records that can change would mean reading all of them at each start.

**Review.** Another tester reran the original case, in which both flipped bits were noticed and mended. In 168 kills and stops of a sound gateway under load, over four journals, the new check raised no false alarm.
