# 993. A reader left one lost replica for another

**Status:** fixed.

**Found** in the run on real machines, which then waited 6.9 s although the log's gap was 463 ms. A signer in Europe had left its robbed replica for one in the east. A second after the east was lost it left that, and chose the east's other replica, which cost 1.7 s more. All 67 members were needed, so nothing was confirmed or signed for 3.3 s.

**Cause.** A replica counted as up for 2 s after its last answer, and the nearest of those was chosen.

**Fix.** When a reader leaves a source that owes it blocks, each replica that has been silent meanwhile must answer again before it is chosen, unless it has shown the highest block.

**Test.** `a_near_replica_that_fell_silent_with_the_source_is_not_chosen_until_it_answers`, which plays the rule alone. On real machines, with Europe's replica robbed on purpose, all 20 signers there went from one lost replica to the other before the fix, and 19 of 20 did not after it. That is one run each.

**Left.** Such a reader still loses about a second. Its source owes nothing until the log grows again, and then has 150 ms and three round trips. In that run it also took 1.4 s to catch up over a new connection, which we have not explained.
