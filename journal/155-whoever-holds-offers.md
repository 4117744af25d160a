# 155. Whoever holds blocks offers them

## The problem

Four mechanisms gave blocks back to replicas: a signer's while the log stood still, a signer's for finished segments that a census called scarce, a spare's, and a later replica's. Each decided by a timer of its own *when* a replica might be in need. A restored replica votes after 0.9 s, and a signer took 2 s to notice that the log had stopped, so an acknowledged withdrawal was lost ([bug 728](bugs/728-a-later-signer-speaks-too-late.md)).

## The rule

A holder keeps a link to every address that its segments name, always. On it the replica says each second, and at each new segment, which segments it lacks the end of, how far it has them, and whether it has yet to vote. The holder shows its newest certificate at once to one that has yet to vote. It offers records if its own copy has stood for two reports, and the replica has gained fewer than 50 blocks meanwhile.

A replica for which no caught-up members vouch listens for 2 s. A holder calls every 250 ms, and a lost SYN is repeated after 1 s, so one that runs and can reach it is heard. The 2 s are ten ticks, which a pause of the process does not use up. A member catches up only beside replicas that vote, so restored members cannot cut the wait short.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait while anyone asks for an unknown segment | It needs no clock, but any stranger could then stop every restart. Only a certificate proves anything. |
| Give signers the later replica's reminders | A fifth case. It opens up to 21 connections a second to a replica that is behind, from each of 128 signers, and finds a disk in the middle of a long history late. |
| Holders ask each replica for a signed head four times a second | 512 signatures a second at each replica, for nothing. |
| Listen anew whenever the log grows | A liar who drips withheld blocks could keep it waiting. |
| **The replica tells its wants, unsigned, on a link that the holder opens** | Chosen. |

## Who can steer it

Wants are not signed, since a false one only draws records. A lying replica, or whoever has taken over a former address, gets one stream from each holder. While the log grows, all of a holder's streams share one budget. A lying holder gets one turn of about 2 s like any other, and a drip of under 50 blocks a second keeps nobody from offering. A want names a segment by 8 bytes of its namespace, so a stranger does not learn how to read the log.

Earlier releases hang up on the new request, with words that all of them share. A holder then shows them each segment that they may know, as a later replica did, in the form of [their rules](bugs/727-an-earlier-release-hung-up.md).

## What it gains

| | Before | After |
|---|---|---|
| The tester's script for bug 728 | lost the withdrawal in 4 runs of 4 | held in 5 of 5 |
| The same with an upgrade from rules 4 as the segment's end, so that the restored nodes run that release | not run | held in 3 of 3 |
| Lines that give blocks back, without tests | 527 in four files | 307 in three |
| Their times and counts of looks, with the listening | 11 | 4 |
| At rest, for each replica, with 128 signers | 9 signed healths a second, each on a new connection | 128 open links, and 2.8 kB a second, unsigned |

The last row is counted, not measured. `intake.rs`, `retake.rs` and `records/duties.rs` stay: they take blocks, and give none. A signer has no port to offer blocks at, and a false copy of a past segment must be fetched from one source at a time.

A signer no longer asks whether it sees a fork before it offers to a replica that moves slowly. Such a replica could always take either branch from its peers.

[Bug 641](bugs/641-former-replicas-began-a-rival-log.md) lists what can still be lost.
