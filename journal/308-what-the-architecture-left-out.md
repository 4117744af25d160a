# 308. What the architecture left out

[The architecture](../docs/architecture.md) went from 4,563 words to about 3,150. It now gives each mechanism's idea and the figures that a promise rests on. The finer points below were true under rules 5 when they were taken out. The glossary lost the words that the page defines where it uses them.

## The log

- A reader moves on from its replica if another shows a newer block, or if the others find it late. Timeouts double while every leader fails them. A final block survives a power cut at all replicas.
- A release votes only under its own rules, and each vote says which those are. At a change of rules each node first saves a snapshot.
- Replicas serve pruned segments from their archives. A replica also rereads its blocks at each start and at a segment's end, and does not count a damaged segment as held.
- Former replicas' keys could certify another past, so a replica serves a finished segment only once its copy ends with the block that the next one names.
- A gateway whose segment ended on a losing branch finds the members by reading again from its last confirmed block. A replica's follower takes the side of that replica's own log.

## The leader

- A leader makes way for an earlier one once that has been without fault for 64 times as long as it was late, from 2 s to a minute. Each further failure doubles that.
- A block comes while an entry is not final, at a batch's deadline, and otherwise every 100 ms. The least gap is half a millisecond for each member, and enough for the members' answers to fit a tenth of the budget. Polls keep the same pace.
- A replica that objects passes on the leader's last blocks, which others may lack.
- Only entries that a quorum holds count toward the quota. A leader that paying writers do not reach is replaced once they need more than a share.
- Large entries wait until a quorum holds them, and delay nothing else.

## Old and empty disks

- A replica serves as soon as its log has all that its journal proves final. Fifteen `view_timeout_ms` are 13.5 s across regions.
- The quorum shows its newest certificates, and hands over the later blocks that it has voted to finalize.
- A holder calls a replica that is down four times a second. It shows its newest certificate to one that has yet to vote, and hands over what that gets nowhere else. A replica takes records from one holder at a time. While the log grows, a holder sends no more than the budget to all of them together.
- A founding, and replicas that are started anew for a cut, need every node or a waiver too.

## The signer

- An account's own address is the key plus a small multiple of the generator, so one table of such multiples finds every deposit under every key.
- A signer cannot go by the list of signers in a request, since a coordinator can reweight the answers and do without some whom it has named.
- Making nonces earlier would shorten a sweep, but every copy of a signer's memory would then hand out the same ones.
- Each peer has an allowance of about twice what an honest coordinator needs. Beyond that TCP holds it back, and nothing is lost.
- A key's own members coordinate for it, so old and new committees need not reach each other.
- Leads race, but one among early members stands by while others are quicker. There are up to four spare quorums, which are shed while most members answer late.
- A sweep's coordinator orders the next transaction's nonces while one is being signed, and a silent member's transactions keep their places in line. A late member is the last choice for n times its delay, so liars can waste less than a third of the time.
- One liar wastes a whole session's work, so a sweep begins with a single input, and after a failure its sessions start small and double with each success. Each three whole transactions excuse one failure, such as a lost provider causes.

## Relaying

A signer goes only by what its own Bitcoin node shows. A submission counts only if the node then has the transaction, and whatever goes missing is submitted again, for ever. A busy node is asked again at once, and a slow one never has more than 12 of a signer's calls.
Bitcoin Core does not announce again what it already holds, so after each block a few members submit whatever is stuck once more, and each sponsor its own children.

Every payout's signatures go on the log, where sponsors and restarted members find them. A sweep's go there only if it is stuck, because verifying them everywhere would add two thirds to the cost of signing.

## Recovery

- A signer applies each block, syncs it, and only then acts on it or vouches for it. It drops an archived segment only once it has read back a later snapshot of its own. Records that rot are kept and fetched again.
- In pages, an account takes about 41 bytes, a coin 48, a remembered request 22 and a held deposit 130.
- Nothing else in a trusted snapshot is decoded until its credentials and signatures have passed. Whoever opens a stored snapshot checks again that its committee has made its key.

## Arithmetic

`eightfold` multiplies eight points at a time with IFMA, and otherwise with shared inversions, four at a time with AVX2. libsecp256k1 checks that each result from a secret is on the curve. Every setting gives the same bytes.
