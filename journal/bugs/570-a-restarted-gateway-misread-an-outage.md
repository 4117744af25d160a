# 570. A restarted gateway misread an outage

**Status:** fixed.

**Found** by outside testers at `3033b191`, as D8.

**How it showed.** After two minutes without confirmations, a restarted gateway said "no block for 3 s". At times it said "only 0 answer" beside two running signers, and "No quorum" beside four replicas.

**Cause.** It timed the outage from its own start. It counted answers in a window as short as a relay's delay. By reading, it also showed replicas as down before it had asked them.

**Fix.** Until it has caught up, it takes the age from the log. The roll call names the absent, in place of that count. It serves once each replica has been asked, or after 1 s.

**Tests.** `a_second_death_freezes_the_key_and_the_outage_outlasts_the_gateway`. "No quorum" has no test.

**Cost.** The age runs from the last block that the log shows confirmed, so it can be too high by the time between two reports.
