# What the manual left out

**The problem.** The manual had 84,000 words. Seven of its pages specified the system in 45,000 of them, with a glossary of 160 private terms. Formats, reasons, procedures and tuning constants stood side by side, so neither an auditor nor a newcomer could find theirs.

**What we chose.** Three pages remain. [protocol.md](../docs/protocol.md) has every format and rule, [architecture.md](../docs/architecture.md) the reasons, and [SECURITY.md](../SECURITY.md) the promises and weaknesses. Procedures went to the operators' pages.
`bulletin.md`, `cryptography.md`, `recovery.md` and `signer.md` are gone. Older entries still name them, and `git show 52375878:docs/signer.md` shows one.

We thought of telling the state machine's rules afresh, in looser prose. But they took 12,800 words and the formats that joined them 2,500 more, so only dropping rules could have made room, and a replay needs each.
So most keep their sentences, under many more headings and in the field's words. They will read easily only once there are fewer of them.

Reading found four stale statements. The protocol said that it described version 2 of the rules. It listed five actions that a halt closes, where the code closes all but three. SECURITY.md said that each epoch has one deposit address, and that bug 51 keeps an expected failure.

The rest of this entry is the inner detail that had no other home. **It is as it stood at `52375878`, in that day's words, and is not kept up to date.** The [glossary](../docs/architecture.md#glossary) translates them.

## Why an escrow is sound

A dealer's escrow holds the shares of members that have not said that theirs are good. Anyone can check that those members will
be able to open it. It is the cut-and-choose verifiable encryption of a discrete logarithm by Camenisch and Damgård ("Verifiable
Encryption, Group Encryption, and Their Applications to Separable Group Signatures and Signature Sharing Schemes", ASIACRYPT 2000),
made non-interactive by the Fiat-Shamir transform, in the form where the challenge keeps a fixed number of rounds sealed. Takahashi and
Zaverucha ("Verifiable Encryption from MPC-in-the-Head", IACR Communications in Cryptology, 2024) analyse this family with hashed ElGamal.
Rounds that come from seeds, with a masked secret in the sealed ones, go back to Asokan, Shoup and Waidner ("Optimistic Fair Exchange of
Digital Signatures", EUROCRYPT 1998).

We depart from the paper in three ways. The mask of a round is the ElGamal pad itself, so the encryption of the mask is `E_j` alone.
All members of an escrow share each `e_j`, as they share a dealing's `e` (Bellare, Boldyreva and Staddon, PKC 2003, on reusing
randomness). And `e_j` is hashed from a short seed. The published proof is for one recipient and any secure cipher. Here is our own argument,
along its lines, that it carries over, with `H` as a random oracle:

- **A valid escrow opens.** Call a round *bad* if some `R_ij` in it is not the `pad_ij·G` that member `i` would compute from its `x(E_j)`.
  That is fixed by the input to the challenge. An opened round that verifies is not bad. A sealed round that is not bad gives every
  member its share, since `c_ij·G = F(i + 1) + pad_ij·G`. So a valid escrow fails a member only if the sealed rounds are exactly the
  bad ones. Each challenge that a dealer tries does that with a chance of 1 in C(192, 36), which is below 2^−129.
- **It reveals no share.** Knowing only `F(i + 1)`, a simulator picks the challenge, makes the opened rounds honestly, and in each sealed round picks
  `E_j` and `c_ij` at random and sets `R_ij = c_ij·G − F(i + 1)`. To tell the difference, one must ask `H` about `x(e_j·K_i)` for an honest `i`, which
  is the Diffie-Hellman problem, or guess a sealed round's seed. Each guess is for one round of one subject. Complaints do not help: they reveal
  `k_i·E` only for an `E` whose logarithm its dealer has proven to know.

A seed that is sealed in one escrow and opened in another would reveal the shares. Hashing it from the subject and a secret rules that
out even if the random generator repeats itself or can be guessed.

## Complaints, signing and arithmetic

`S_i` opens the member's share of every dealing with that `E`. So a member checks that the dealing is valid immediately before it
complains, whatever its state says: only the holder of `e`, who knows `S_i` already, can have made a valid dealing with a bad share.

We differ from BIP 445's description in three ways, none of which changes a partial signature:

- **Nonces are made early,** so one serves any key and message, and `NonceGen` gets neither. Nor can it get the share, which may not
  exist yet. As `secshare` it gets the member's newest encryption key, which nobody can know without knowing the shares. As `extra_in` it gets
  `u64(job) ‖ u64(log position) ‖ u64(nanoseconds since the signer started) ‖ u64(index in the job)`, where `job` counts from 1 in each process.
  So a generator that can be predicted gives no nonce away, and one that is stuck repeats none within a process.
- **Hints.** From 48 messages on, the request of a coordinator without [IFMA](../docs/architecture.md#arithmetic) also carries each nonce point `R = R1 + b·R2`. A signer
  without it computes every `b` itself and checks `Σ w·(R1 − R) + Σ (w·b)·R2 = 0`, with 128-bit weights `w` hashed from all the `R`, `R1`, `R2` and `b`.
  If that fails, or if it has IFMA, it ignores the hints and computes each `R`.
- **Key material is not checked again at each signing**, since it is only ever derived from valid dealings. A signer does
  check that its share matches its verification share.

The coordinator verifies each signature with libsecp256k1, and checks partial signatures only if that fails. A partial
signature can be forged, so blame holds only over an authenticated link, and is no evidence for anyone else.

With a secret, the IFMA code takes these precautions:

- **Constant time.** Its formulas are complete, no digit of a scalar is zero, and every table is read whole. No secret picks a branch or an address.
  The compiler does turn the choice among a point's multiples into masked loads, so we rely on the processor to take the same time for every mask.
- **Blinding.** It computes `k·P` as `b·P + (k − b)·P`, from projective coordinates with a random factor. `b` is random, and new for each product, or with the
  generator for each call and each of the eight slots.
- **Wiping.** It works on the stack, and afterwards overwrites 128 KiB of that, and all vector registers. Its results are in memory that wipes itself.
- **Faults.** libsecp256k1 checks that each result is on the curve. If one is not, the node stops. It stops too if a dealer's product, or a
  nonce, comes out as infinity, which is what a zeroed register gives. A fault that gives another point of the curve is not noticed here.

`affine` uses digits of the same kind, reads its tables whole and has its results checked in the same way. It differs in this:

- It computes `k·G` as two sums that both start from `b·G`, and between them add the digits of `k − 2b`. `b` is random, and new for each call.
- Its formula fails for two points with the same x. Thanks to `b`, only `k` = 0 brings that about, so a list with a zero goes to libsecp256k1.
- It wipes its memory on the heap and the stack, but no registers.

## The log

These leaders propose *early*: as soon as they have voted for the block before, without waiting for the other votes on it. If that block fails, theirs fails with it, so after any failed view
nobody proposes early for 64 views.

Founders give their link speed, and `genesis assemble --link-mbit N` derives the budget: 85% of the link, less the answers to its gateways' polls (5.4 kB/s for each member, and at most half), divided by two more than one replica's share of `--readers`.
With few readers it divides by 16 instead (but not to below 100 kB/s), so that a full proposal crosses the link well within a timeout.
It is at most 8 MB a second, which is 31,000 entries, and takes each follower about two cores if they are all junk. Set it lower if yours have fewer to spare.

| With 68 readers and 4 replicas | Budget, kB/s | Requests a second that are sure to fit | Least `phase_deadline_ms` for 64 members |
|---|---|---|---|
| 20 Mbit/s | 94 | 160 | 84,095 |
| 100 Mbit/s | 541 | 920 | 14,539 |
| 1 Gbit/s | 5,574 | 9,500 | 1,410 |

Requests get twice that while members have little to say. With 64 members, 50 withdrawals a second and a ledger block each second, the log grows by about 40 kB a second.
The least deadline lets all dealings through on a twenty-fourth of the budget, which is a third of what honest members keep when everyone else takes all that they can.

**Among leaders.** Each leader earns an equal share. It spends on a block what it has earned since its last, up to 400 ms of the whole budget. What it leaves
is saved, up to the largest entry, and only tops up an entry that would not fit otherwise. What a class has left of its own share, because its next entry did not fit, tops up no other class's entry.
A doubtful entry gets nothing but that. Every voter keeps the same token bucket for each leader, allows 250 ms
for unequal delays, and gives no vote to a block that would overdraw it. The share of a leader that is down or lies is lost: a half with `leaders = first` and four replicas.
A voter keeps a second bucket for each leader, which pays for every block of that leader's that enters its log, whoever voted for it, if its engine has seen that block's quorum. A block with entries needs both buckets.

| Class | In a federation | Order | Share of each block | What may wait |
|---|---|---|---|---|
| control | statements of members and custodians | evenly among authors, by bytes | half | 256 KiB for each author |
| background | reports with no block to vote for | with the author's control entries, but it causes no block | | |
| attachment | chunks | as the control entries of another author, so it holds back no report or vote | | |
| bulk, of rank 0 | requests that the replica's own state would accept | in rounds | five sixteenths, and what the others leave | 2 s of the budget, up to 16 MiB, and a sixteenth of that for each author |
| bulk, of other ranks | the same, from accounts that have had refusals | by rank, and then in rounds | a sixteenth, what the next row leaves, and what is left then | half as much in all, and as much for each author |
| bulk, of any rank above 0 | the same requests again: each waits in both queues, or in the one that has room | in rounds | a sixteenth | a sixteenth of what may at rank 0 |
| doubtful | other requests | in rounds | a sixteenth | a sixteenth of what may at rank 0 |

In each *round* every author with requests waiting has one served, and a newcomer joins the next round. When a queue is full, an entry of its last round gives way, and lots decide which. An author has one lot in each round, however often or early it asks, and each replica draws its own from a secret.
So in every round each author that asks has the same chance of a place. An entry that has a place in only one of its two queues tries for the other whenever it is brought again or enquired after.
Among control entries no author can save up turns: an entry waits for

A head's `live` has this exact meaning. The replica votes in this volume, knows of no end to it, has seen a block become final in its own engine within its *limit*, and has a newest block that is younger than that limit and at most `max_clock_skew_ms` ahead.
The limit is four times the quickest of the last `2f + 1` views that its engine has seen become final, and at least 2 s. It is 2 s until there are that many. A view is timed by the steady clock, from when the engine first
had a certificate of the view before or of a later one. So it is 2 s while an honest leader's view takes half a second or less, whatever the other leaders do.
A view that its engine sees become final when its log already has a block from 32 views later counts for nothing here, nor toward `live`.
A reader *has the heads* while it has all that `f + 1` live replicas, or any `n − f`, showed when they were asked, within the last 2 s. So `live` only saves it waiting for more replicas. Having the heads proves nothing: that takes [votes](../docs/protocol.md#the-present) and a [poll](../docs/protocol.md#polls).

A writer sends each append to every replica, and believes `f + 1` that give the same answer. An entry waits once at a replica, however many
writers bring it under whatever tags, and each of them is told its height. Replicas remember the last 100,000 final entries. They answer from memory if the tag is the one
in the block, or if the log's clock has gone on by less than 500 ms since. Otherwise they order the same bytes again. While too few replicas have answered, our writer only enquires, after a second and then ever more seldom, and so it does on a new
connection. It sends the entry again, with backoff, if the answer is 0 or it was told "later".

A head that is not signed with the key listed for that address counts only for its certificate, and is never live.
A reader follows the nearest replica, and asks one replica for its head every 75 ms, or a third as often while blocks keep
coming and there are at most 7 replicas. If a head verifies and its source has not delivered that block within 150 ms, three
round trips and twice the queueing (500 ms at most) that `f + 1` replicas' answers have lately met, it moves to another. A source that keeps sending gets more time: at most what the budget needs for the largest block. Both times double with each source
that is too slow, up to 32 times, and halve after each 10 s in which none is. A source that was left is a last resort for 10 s, and twenty times as long as it had kept the reader waiting.
A reader holds at most 64 MiB of blocks that await a certificate.

The peer port answers one question of anybody's, so that `motion check` can test an address. The caller sends the byte `00` and a random `challenge [16]`, with no frame around them.
A replica or a spare answers with its signature `[64]` on `0x15 ‖ "bulletin/peer-port/v1" ‖ challenge`, and the connection ends.

| Who | Does |
|---|---|
| a member | keeps a link to each replica of the newest volume, while it serves. After each sync it sends all of them one answer to no question. It answers a *question* with the anchor that it has then, at most 50 times a second for each replica |
| a replica | checks the identity against the serving committees, and no later signature. While challenges wait it asks one question for all, at most every 25 ms. A connection's later challenge replaces one that still waits. Each second it also sends the question of zeros, and the member repeats its last answer to none |
| a replica, for *await* and *poll* | takes one answer from each member: its newest or next that is at or beyond the position, or its answer to the question. It sends them the moment that it has `enough`, and later ones every 2 ms. After 2 to 3 s it sends what it has, and forgets the request. A connection has at most 64 open, and each is charged to the address's ration in advance |
| a client | checks every signature that it counts. It asks one replica, and all of them every 500 ms while an answer is over 250 ms late. It then stays with the first that completes a quorum |

## The signer

A link starts with a `Noise_NN_25519_AESGCM_SHA256` handshake, whose prologue holds the federation's id. Each side then
signs the handshake's hash, the other's identity, the lane and who dialled, with its identity key. Messages are
[postcard](https://docs.rs/postcard), cut into Noise frames that each have a two-byte length.

| Call, from the side that dialled | Reply |
|---|---|
| `Ping { position, challenge }` | `Pong(challenge)`, once the peer's log has reached that position |
| `Order(count)` | `Nonces`, numbered from 0 on each link |
| `Sign { session, subject, shares, first_message, first_nonce, request }` | `Answer`: partial signatures, or a refusal. A request that is ahead of the peer's log, or whose block it must first see confirmed, waits up to 5 s, and one for a payout waits for [its turn](../docs/architecture.md#turns) |
| `Signed { number, signatures }` | none. The peer verifies them, and keeps them for relaying |

An owner that answers pings and does nothing looks like one with a backlog, so owners are measured against one another, key by key. While more than
n − t are behind with what was planned together, the work is slow for everyone, and a wave lasts two minutes. Once the rest have caught up, a wave lasts
a third of the transaction's age, from 2 s to 30 s.

The fee estimate is for two blocks, in `economical` mode, with its fractions. It is checked before it is reported (`shell/estimate.rs`):

| The node | The signer reports |
|---|---|
| has no estimate, or does not answer | none, which does not count toward the market rate |
| has no estimate, and its mempool's floor is above the log's rate | the floor |
| estimates less than its mempool's floor | the floor |
| estimates over 10 sat/vB, while its mempool and the last block read each hold less than half a block | 10 sat/vB, with a warning |

A wrong estimate beside a full mempool or a full block goes unnoticed, unless other members' nodes outvote it.

Until a member has looked in its mempool, it takes the state's word on what is missing. Of more than 1,000 it first leaves out moves and what a retired key is yet to sign, and then what pays enough.
Of the rest it keeps orphans first, then missing unrelayed payouts, then the other payouts, and among equals the oldest.

| What | Bound | Beyond it |
|---|---|---|
| handshakes under way | 512 for our peers' addresses and 512 for all others, of 256 bytes a message, for 10 s, on one thread of their own at low priority | the oldest from the busiest address is dropped |
| accepted links | 6 for each peer | the oldest is closed |
| a message; a link's send queue | 512 KiB; 2 MiB | the link is closed |
| unacknowledged data on a link | 5 s | the link is closed |
| inputs waiting for a step | 256 | links stop reading |
| one peer's calls in a lane | one being served, and 64 waiting, for about 8,192 signatures | refused as `Busy` |
| an order of nonces | 2,048 urgent, 165 background | refused |
| one link's secret nonces | 4,096 | the oldest are wiped |
| transactions being coordinated | for each key, 24 urgent and 3 background (1 from 64 members on), each with up to n − t + 1 sessions. None is begun while the open ones are for 82 urgent or 2,048 background signatures | they wait, oldest first |
| unsettled blocks held | those that a report needs, then 200,000 blocks and outputs | reading pauses |

## How long recovery took

`custody bench recovery` writes a log of real withdrawals on a devnet with 2 million depositors and 40,000 coins. It then
stops every signer that can be spared, kills one of the rest just before a snapshot is due, and times the next payout from
the kill until the ledger has it. It does the same with that signer's folder deleted.

Two runs of `custody bench recovery --replicas 1` (3-of-4), on 32 vCPUs (Xeon at 2.3 GHz) that other work kept at a load average
of 40 to 200:

| Withdrawals on the log | 5,056,210 | 5,000,119 | Target |
|---|---|---|---|
| a killed signer signs again | 3.2 s | 2.9 s | under 5 s |
| a wiped one, with no bookmark | 5.8 s | 5.7 s | under 30 s |
| of that, reading the log | | 2.1 s, for 1.6 GiB | |
| its snapshot, its folder, its memory, in MiB | 127, 375, 487 | 111, 317, 485 | |

A third run, at `470990f`, took 2.3 and 4.3 s after 5,001,707 withdrawals.

Only the reading grows with the log, and here it was over loopback. At 1 Gbit/s it would take 14 s, and at 50 withdrawals a second
this much is written in about a day. So only a young federation meets the target without a bookmark.

## The evidence for each weakness

| Weakness | Evidence |
|---|---|
| using up the outflow limit | [Played in the state machine](41-the-brake.md#sharing-the-limit) with up to 100 accounts. k accounts keep a newcomer's withdrawal of x waiting only while 2x(k + 1) flows in, if that takes less than a window. |
| filling the log; holding up a refused account | [Arithmetic](33-free-places.md#what-an-attacker-pays), and [played on a replica's queues](bugs/46-filling-the-log.md). A delay of one second costs 400 fees a second, or 13 beside liars. A request that keeps its place waits at most 13 s. |
| pinning | Played against the stand-in, and never against Bitcoin Core. |
| taking the large coins; leaving in steps | Played in `federation/tests/federation/prices.rs` and `hooks.rs`. |
| a dear handover | `custody bench vault` plays it. |
| flat fees | [Six drains were played](31-prices.md#what-failed). |
| a lying gateway | `lab/custody/tests/gateway`: `proofs.rs` and `liars.rs`. The delay reaches `--patience` without the genesis file, or at a price above 200,000 sat. |
| flooding a gateway | [Measured](23-client-and-overload.md). Some thousands of clients that retry every 2 s filled a link of 5 Mbit/s. |
| aborting a ceremony | Played in `federation/tests/federation/ceremony.rs`. |
| delaying a payout | [Played in virtual time](19-coordinating-payouts.md#timeouts-and-stand-bys). |
| delaying a sweep | The flood was [measured](18-what-a-peer-may-ask.md), and [the rest played](20-scheduling-sweeps.md). |
| members' junk | [Arithmetic](14-log-flow-control.md#does-it-still-stand), and `custody chaos --profile greedy`. |
| a lying leader | [Measured](30-greedy-parties.md#with-the-smaller-budget) in three runs with 7 signers. |
| free requests; a gateway's places; flooding a replica; feeding a reader late | Arithmetic only. |
| relaying answers late; delaying a new volume | Found by reading the code, and not measured. |
