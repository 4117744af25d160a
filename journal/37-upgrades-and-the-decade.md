# Upgrades, and ten years in one run

## The problem

An [amendment](../docs/protocol.md#volumes) can name another version of the rules, but one build knows only one. Something has to carry every node, and every audit, from one build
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

With four operators, one of them late, each node was back in its new release 0.1 to 0.15 s after the volume's last block. The first new block came 2.3 s later, from the three replicas that were left, and we have not found out why.
In four runs the longest wait for acceptance was 2.9, 4.6, 4.8 and 4.9 s, which includes the client's backoff. **That misses the 2 s that other amendments keep.** These were test builds with small states, on four cores of a busy
host, and with key files that open at once. Real ones take about a second more.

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
