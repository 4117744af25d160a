# Upgrades, and ten years in one run

## The problem

An [amendment](../docs/protocol.md#log-segments) can name another version of the rules, but one build knows only one. Something has to carry every node, and every audit, from one build
to the next while withdrawals go on. And an amendment is the one vote that cannot be taken back: if the new volume does not start, there is no log to vote on.

## How a node changes releases

These were weighed by argument. Only the last was built.

| Option | Against |
|---|---|
| every build keeps all old rules, behind tests of the version | each old rule and encoding stays in the code that auditors must read, for ever |
| the node exits, and its operator starts the new build | the log stands still until a quorum of people has acted, at a moment that the last custodian chooses |
| a supervisor of our own swaps the binary | another program to install and trust, beside systemd |
| **the node saves a snapshot, and replaces itself with `custody-rules-N` from its path** | operators must keep old releases installed, and a passphrase that was typed is asked for again |

It is one rule in both directions: *a process that needs rules that it lacks runs the release that has them.* So an old binary that is restarted after the change goes forward, a new
one with an empty disk goes back to replay the old volumes, and an audit does both in turn. The audit reuses the file with which it [continues from its last run](38-archives-and-pruning.md).
The amendment names a version and not a binary's hash, because operators build for their own processors, and a fault in a release must be mendable without a vote.

Five traps turned up while we designed it. The test of two builds reaches the last four.

- A report from before the change, replayed after it, attests the old version. With t of those, every node would have been outvoted for ever. A report is now held against the rules of the volume that holds its position.
- A node deleted any snapshot that it could not decode. An old binary would have deleted the new release's.
- The search for a snapshot read across the change and failed there, so the two releases would have called each other for ever. It now stops where the rules change.
- The new release saved an audit's progress at position 0 in its own encoding, which the old one cannot read. Progress is now saved only if there is some.
- The new release cannot replay the old rules, so its commands need a bookmark, and that needs one of its own snapshots. For up to 100,000 entries nobody could have voted, or paused. The first block under new rules now makes a snapshot due.

## What the check can know

The state machine refuses what it can judge: unknown and fixed parameters, ranges, and the number and form of the replicas. The rest only a call can tell. `motion check` has each replica sign a challenge, tries its
peer port, and asks how far it is and whether it has the release. Members are asked the same. We did not have every node rehearse the conversion, since anyone may ask them, and a conversion is dear. It is a function
of the state alone, so each custodian's own machine does it: the old release writes the snapshot that the amendment would end with, and the new one converts it, recounts, and prints its books.

## The test of two builds

A feature in `federation` would have put a test's rules in the production code. So the second build is a patch of five lines, compiled as an example of the workspace, which shares the tests' dependencies. It takes about 7 minutes
of processor time. No build can follow the whole of that log, so the history checker cannot be used, and the test holds the clients' answers against the ledger's record.

With four operators, one of them late, each node was back in its new release 0.1 to 0.15 s after the volume's last block. The first new block came 2.3 s later, from the three replicas that were left, for [the reason below](#why-the-log-pauses).
In four runs the longest wait for acceptance was 2.9, 4.6, 4.8 and 4.9 s, which includes the client's backoff. **That misses the 2 s that other amendments keep.** These were test builds with small states, on four cores of a busy
host, and with key files that open at once. Real ones take about a second more.

### Why the log pauses

**The replicas turn away one another's first calls, and wait 0.9 to 1.8 s to call again.** Each volume makes its links afresh, and all replicas dial at about the same moment. After any attempt at a peer, also one that failed,
the network library refuses that peer's calls for `peer_connection_cooldown`, and dials again after once to twice that time. `bulletin/src/replica/network.rs` sets it to the view timeout, which is 900 ms with the timing `regions`,
as in the test. So a pair stays apart if one dials before the other listens, or if their calls cross. The replicas that are left after one of four has stopped need every vote, so one missing link can stop the log.
A proposal that is made while a link is missing does not reach that peer, and its view can then cost another 900 ms.

We measured this without the second build, in a release build on four cores of a busy host: `custody devnet up DIR --signers 4 --regions`, with `CUSTODY_LOG=info,commonware_p2p=debug,commonware_consensus::simplex=debug`,
and then `custody devnet amend`. Each replica was stopped or restarted as its `volumes.json` changed. A refused call is logged as `unable to reserve connection to peer`. Times run from the last replica's `voting`.

| As the volume ends | Runs | Refused calls in each | Seconds to the first final block |
|---|---|---|---|
| three replicas restart, and the fourth stops | 9 | 1 to 8 | 0.09 (and 2.06 to the second), 0.17, 1.13, 1.15, 1.51, 1.75, 2.22, 2.62, 3.50 |
| three keep running, and the fourth stops | 11 | 1 to 4 | 1.29 to 2.43, with a median of 1.82 |
| all four keep running | 6 | 1 to 10 | 0.27 to 1.35 |

In the run of 2.62 s, all three links were refused, and were made after 1.05, 1.18 and 1.33 s. The second view's proposal went out 0.03 s before the last of them, and that view timed out at 2.24 s.
Twelve more runs were timed only by the log's file, to the second. It had a block after 1 s in four like the second row, after 1 to 2 s in four like the third, and after 2 to 3 s in four in which all replicas restarted.

We first suspected the wait in `rejoin.rs`, but restarted replicas voted within 0.6 s of their first call. Nor is the restart the cause: **any amendment can pause the log for more than 2 s while a replica is down.**
This is not mended. A shorter cooldown alone would not do, since distant replicas whose calls cross would then refuse each other for ever. Keeping the links from volume to volume would not help an upgrade.
It might be enough to let only one replica of each pair dial first, or to accept a call after one's own has failed. Neither has been tried.

## The decade

`custody bench decade --seed 1` at `c66dc91`, once, in a test build, on 32 vCPUs that other work kept at a load average of 80 to 100:

| Rotations | Amendments | Founders left | Requests | Refused | p99 wait | Longest wait | Wiped signer ready | A replica's disk | Archive |
|---|---|---|---|---|---|---|---|---|---|
| 40 | 21 | 0 | 40,918 | 0 | 456 ms | 1,625 ms | 0.45 s | 24.1 MiB | 30.5 MiB |

It took 15 minutes, the checker found nothing, and the archive passed its audit from genesis. The longest wait met an amendment. Of the replica's disk, 23 MiB are snapshots, and less than 2 are the log and the engine.

A member renews its keys as the runbook says, with a second signer under the same name and custodian. Each yearly overhaul has two amendments. The first only changes the fee, and so ends a volume with a snapshot that the active
key signs. That gives the newcomers a bookmark, and lets the replicas prune, with no need for a short `snapshot_interval`.

## Does it still stand?

Yes, with these limits.

- **The state never forgets a ceremony,** so snapshots grow with every rotation. After the decade, the few that a replica keeps take 23 MiB.
- A release must keep reading old genesis files, configurations, data folders and audits' progress. Only the snapshot's conversion is rehearsed.
- What a replica says of its progress and its release is not signed, and no gateway is asked at all.
- The decade's vault has 2,000 coins and 10,000 depositors unless it is told otherwise. It has not been run at the handover benchmark's size.
- The simulator has no replicas, so only chaos and the cluster tests put the change of replicas under faults.
