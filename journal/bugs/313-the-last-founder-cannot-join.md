# 313. The last founder's `join` fails

**Fixed.** The guide says that operators may start in any order. Five each ran `join` and started their nodes, and one `join` failed: "cannot tell whether this is the present: that takes the word of 4 replicas that vote, and 0 gave it. Mend that, and run this again".

The check took a reachable quorum for a running log. But a founding waits for every replica, so only that operator's own replica could mend it. The configurations were written all the same, and the nodes started. The tests missed it because all their founders joined before any started.

Now, while a replica of the first segment is out of reach, a log that does not grow gives only the warnings that the first founder gets. The cost: the same holds for a later stall in that segment with a replica down. `seven_operators_with_key_files_found_a_federation_in_at_most_40_commands` has its last founder join again once the others run.
