# 111. A later replica speaks up

## The problem

[The start rule](98-silence-is-no-answer.md) waits for every replica that the starting one knows. Old or empty disks know none that a later amendment has named, so they began a rival log beside a running holder ([bug 641](bugs/641-former-replicas-began-a-rival-log.md)). The holder must speak first.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Count mirrors as witnesses | A mirror has no key or name, and may be gone for good. One stale line would stall every restart of all nodes. |
| Show the ends while today's segment stands still | If a quorum of today's replicas is left, it goes on growing. |
| Show them while today's blocks are unconfirmed | Reports on an idle log are rare, and emptied replicas vote as soon as the last witness answers. The showing would begin too late. |
| Let a spare's offers go on for every finished segment | Four requests a second for each segment and each of its replicas, for ever. It would also show dead branches. |
| **One link to each former address, and show only to one that does not know today's segment** | Chosen. It needs no new message, and no guess about the members. |

## Choices

**Only a confirmed end is shown.** A starting replica votes only beyond what it is shown, so a dead branch's end would stop it for good. The proof is the members' reports on the holder's own log. A confirmed end is the members' branch, so the blocks are handed over at once, and not only to a voter as [a spare's](bugs/514-a-spare-showed-and-never-gave.md) are. A segment that a cut has ended is not shown, since its log may go on with dropped blocks.

**A segment that lists the holder is left out.** There it is a witness, and is waited for.

**The next segment is shown before the replica knows of it.** A replica holds a hello for an unknown segment for a second. So a certificate is waiting when it opens the next one, in which it might otherwise vote at once.

**A replica listens for a second before it begins a segment anew.** We first left that out, and guessed that dialling every 250 ms was soon enough. The tester's script with emptied disks and one holder then still founded a rival log. Old disks wait three view timeouts anyway. The second counts from the last witness's answer, so founders still begin together. A segment that opens while its replicas run does not wait.
