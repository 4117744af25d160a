# 01. Replicas with old or empty disks fork the log

**Status:** partly fixed

**How it showed.** Of four replicas, one lagged, one was paused, and two came back with old or empty disks. They went on from an older block, and a paid withdrawal read 404. If the signers' disks were old too,
one coin was in two signed transactions. Nobody lied.

**Cause.** A starting replica voted once any `2f` others said that the log stood still, so replicas that had forgotten vouched for one another.

**Fix.** A starting replica assumes that it has forgotten. It needs the testimony of `f + 1` replicas that have rejoined since their own start, or of all the others, and never votes at or below a view that anyone
has shown it. A testimony comes from the engine's journal, so it covers a block that its giver voted to finalize just before a crash. Readers show their newest certificate too.
[The bulletin](../../docs/bulletin.md#old-and-empty-disks) states the promise. `/readyz`, `status`, the alarm `replicas_waiting` and the alert CustodyReplicaWaits show the wait.

**Tests.** All of `bulletin/tests/bulletin/witnesses.rs`, `a_volume_with_a_dead_replica_opens_and_outlives_one_restart_but_waits_after_two`, and
`replicas_that_restart_beside_a_dead_one_say_for_whom_they_wait_until_an_operator_overrides`. We switched off the wait, the reading of the journal, the gate on old votes and the readers' certificates in turn, and a test failed each time.
In the four original cases the log now waits, and then keeps the withdrawal. The check of the promises, with its profile `amnesia` and seed 4102, found no fork.

**Cost.** At a founding, and once fewer than `f + 1` replicas have kept running, the log waits for the last one or for an override, so a liar's silence then stops it. After a power cut everywhere, replicas always wait three view timeouts.
The wire has three new frames. Each vote is decoded twice, which is unmeasured.

**What failed.** A first rule went by the replicas' heads alone. It lost the last block in 11 of 50 runs, because a head shows no votes. Our first test of that case passed without the fix, so it now delays the third voter's links. Seven tests assumed that three of four replicas start alone. Five of them found a log with three, and one
restarts three: these now use the override, and keep all their faults and assertions. In `every_append_is_where_its_writer_says…` the spares now run for 3 s before one of them dies.

The rule at first stopped the log at an upgrade with one late operator, since the other replicas all change their program at once. A process now tells the next release since when it has run
(`follower/src/replica/succession.rs`). `a_federation_under_load_changes_its_rules_and_a_late_operator_follows` failed without that.

Three forks remain. If every voter of a block loses it, all four disks are exactly as after an earlier power cut, from which the log must go on. If a liar denies the block and the
honest witness lags, the replica with the old disk sees exactly what it sees in one restart beside a dead replica, which must go on too. Only a party outside can tell the difference. Running readers do.
(An *empty* disk could wait for all the others, but then one wipe beside a dead replica would stop the log.) The third is argued and was not staged: two replicas forget their votes to finalize a block, and a third, which its
notarization had not reached when it testified, votes late. If the two are wiped one after the other, each sees only one restart beside a dead replica. If together, a promise in the testimony not to vote late might prevent it, and is untried.

**Review.** The two arguments above hold. The review found a fork with no liar and a good disk: a replica's disk hung before its vote to finalize, its testimony left that block out, and it completed the certificate after two old disks had replaced the block.
A mark now takes in the notarizations that peers send, whatever the engine does. Both tests `a_disk_that_hangs_under_…` forked without that, and one still did when the mark went by the engine's own reports. The time that is handed to the next release now ignores a clock that was behind
at the start, which was found by reading. No way was found, by reading, for a liar or a stranger's certificate to hold up one restart, or to cause a panic. The seven replaced tests, the check of U2 and the note on L5 are as strict as the new rule allows: the override only founds the log, or follows a new assertion that the replicas wait.
A second reader, by reading only, found no panic, but two narrow gaps: the mark took each peer's last notarization and not its newest, so a late one of an older view could hide the block that a hung replica may yet finalize. It now takes the newest (`a_late_notarization_of_an_older_view_hides_no_newer_one`; no fork was staged. A third reader found, by reading only, that the parse matches the engine's encoding, and that a peer can neither panic it nor hide another's mark). And a mark may now name a block that no honest disk holds yet, so if its honest voters crash just then, a liar that withholds it can make the log wait for an override.

**Still open.** A confirmed block can still be replaced if every replica that voted for it loses it, or if a liar helps a replica with an old disk while the block's other voter is down, and no running signer or gateway speaks up in time.
So can one whose last vote is cast only after two of its voters have lost theirs, which no test shows. A liar can also make the log wait for an override, by withholding a block whose honest voters crashed before they had stored it; no test shows that either.
Nodes that saw the block then halt. Signers and gateways that kept their newest certificate on disk would narrow this further. Tests: `known_bug_01_an_entry_outlives_the_disks_of_all_replicas_that_had_it`,
`known_bug_01_an_entry_outlives_a_liar_and_an_old_disk_while_its_third_voter_is_down`.
