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

Two forks remain, and no rule of the replicas can prevent them. If every voter of a block loses it, all four disks are exactly as after an earlier power cut, from which the log must go on. If a liar denies the block and the
honest witness lags, the replica with the old disk sees exactly what it sees in one restart beside a dead replica, which must go on too. Only a party outside can tell the difference. Running readers do.

**Still open.** A confirmed block can still be replaced if every replica that voted for it loses it, or if a liar helps a replica with an old disk while the block's other voter is down, and no running signer or gateway speaks up in time.
Nodes that saw the block then halt. Signers and gateways that kept their newest certificate on disk would narrow this further. Tests: `known_bug_01_an_entry_outlives_the_disks_of_all_replicas_that_had_it`,
`known_bug_01_an_entry_outlives_a_liar_and_an_old_disk_while_its_third_voter_is_down`.
