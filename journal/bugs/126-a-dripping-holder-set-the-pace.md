# 126. Whoever dripped blocks set the pace of a recovery

**Status:** fixed

**Found by:** a second reader of the confirmation. No release had it.

**How it showed.** After all replicas had lost their disks, anyone with a copy of the log could offer it, and send one true block every 200 ms. No signer then gave its own copy, so a day's log would have taken most of a day.

**Cause.** Signers offered blocks only to a replica whose head stood still. A holder kept its turn for as long as it made any progress. And each connection had its own place in the line, so one liar with many outlasted an honest holder's patience.

**Fix.** A signer offers its blocks to any replica that stays short of them. A turn has a fixed length, and each address has one place in the line.
A signer that sees a fork keeps the old rule, or one on the losing branch would lead every emptied replica on to that.

**Tests.** `a_holder_that_drips_its_blocks_keeps_no_other_from_giving_them` and `many_connections_get_an_address_no_more_turns_than_another_has`. No test has the exception at a fork.

**Cost.** A lone holder pauses for under a second between turns. Liars get their share of the turns, so n − t of them can make a recovery half as long again. Signers whose addresses an emptied replica does not know yet share the strangers' line, where a crowd of addresses can still starve them.
