# Key generation: Pedersen's on the log, with public complaints and escrows for the absent

## The problem

Up to 128 members need a key that none of them knows. Some will be down or lying, and the ceremony must go on without them and say who they
were. Anyone who replays the log must get the same key (P2), and a signer with an empty disk must get its share back.

Shares are encrypted, so only its owner sees that one is bad. The others must then decide whether to drop the dealer, although the accuser
may be the liar, and although the owner may be away. That decision belongs to a deterministic state machine that has no secrets.

## Which protocol

This is the CPU time for each member at 43-of-64, from one run of `cargo run --release --manifest-path lab/peers/Cargo.toml` (32 vCPUs, Xeon
at 2.3 GHz, load average 19):

| | ms | Ours ÷ theirs | A bad share | Share recoverable from public data and one key |
|---|---|---|---|---|
| `frost-secp256k1-tr` 3.0.0 | 315 | 0.09 | its victim knows the dealer, but cannot prove it | no: shares go over private links |
| `schnorr_fun` 0.13.0, `encpedpop` | 90 | 0.32 | members see only a sum, so the ceremony fails | yes |
| ours (`7ae4f37`) | **28.5** | | anyone can judge it, and the dealer is left out | yes |

All three figures include every member's verification share. The first leaves out encrypting shares, and the second spreads its
coordinator's work over the members.

Speed did not decide this; the fourth column did. With either library, one liar can stop every ceremony without being named in a way that
others can check. We did not build the other two families. Gennaro and others' protocol adds a round to remove the last dealer's bias on the
key, which Schnorr signatures do not need. Publicly verifiable encryption would remove the verdicts, but needs range proofs or class groups,
far more unaudited cryptography than the rest together.

Within our protocol, a member spends 3.7 ms on dealing, 5.7 on checking 64 dealings' proofs, 9.2 on inspecting its shares, 9.8 on the group
key and 3.5 on its share. We made three smaller choices on a prototype that we wrote before the code.

| Choice | Taken | The other |
|---|---|---|
| Uncompressed commitments: reading 64 dealings | 0.3 ms, and 5.0 kB each | compressed: 12.3 ms, and 3.6 kB |
| Horner's rule for all verification shares | 3.9 ms | multi-scalar multiplication: 31 ms |
| Checking each dealer's share | 7.4 ms | only their sum: 0.1 ms, but it is unsound, as the next section shows |

Every follower pays for reading dealings, at every replay, so we spend the bytes. Forward differences later cut the verification shares from
about 19,500 point operations to 8,000 (`27afa79`).

**Our first design had a hole.** It made the key and the shares plain sums of the dealings. A member that deals last can decrypt its own
shares of the other dealings, and choose a polynomial that makes their sum zero. Its dealing is faultless, so nobody can complain, and yet
its verification share is no public key. One corrupt member could have failed every ceremony, with no culprit.

We could have let verification shares be infinite everywhere, or treated that member as faulty. Both put a special case into every user of
the key. Instead a hash of the whole transcript is added to the key and to each share. The dealer would have to know that hash before
choosing the dealing that goes into it. A public offset gives away nothing, just as the taproot tweak does not. That tweak could not do the
job itself: it depends only on the constant terms, so a dealer can fix those first and then aim with another coefficient. The test
`a_last_dealer_that_makes_its_own_share_zero` runs the attack, and fails with the offset removed.

## Complaints

We built only the last of these options. The others fail on their logic, and not on their speed.

| Option | Why not |
|---|---|
| Abort, and start again | One liar stops every rotation, and is never named. |
| The dealer answers by publishing the share | It takes another phase and deadline. Dealers must keep their polynomials across restarts. And an honest dealer that is down looks guilty, so false complaints could thin the dealers out. |
| The accuser reveals its encryption key | That opens all its shares, in every epoch. |
| The accuser reveals the Diffie-Hellman point of that one dealing, with a BIP 374 proof | Chosen. |

A complaint is 131 bytes. At 43-of-64 it takes 0.24 ms to make and 0.23 ms to judge (32 vCPUs, Xeon at 2.3 GHz, best of 15). If 21 corrupt
members each accuse all 64 dealers, that comes to 0.3 s for every follower. It needs no reply, so it can be judged at any time, even from a
member that slept through the verdicts. These rules make it safe.

- **The dealer proves possession of its ephemeral key.** Otherwise it could copy an honest dealer's, deal junk, and have the victims'
  complaints open their shares of the honest dealing. We know this attack from Serai's specification. With the proof, a complaint reveals
  only a point that the dealer could compute anyway.
- **Each dealer's share is checked separately.** Checking only the sum is 60 times cheaper (0.12 against 7.4 ms, in our prototype), but two
  dealers can make errors that cancel. When one of them is later excluded for another reason, the victim is left with a bad share, after its
  verdict. `two_bad_shares_that_cancel` shows the sum passing.
- **Owner and judges run the same function**, `Dealing::has_good_share`. So an honest complaint is always true, and a false one is its
  author's fault.
- **The proof is bound** to the ceremony, the dealer and the author, so a true complaint cannot be turned on anyone else.

A false complaint publishes its author's own share of an honest dealing, which a corrupt author could have published anyway. We removed each
proof of possession and the BIP 374 check in turn, and each time the test of that attack failed.

## Members that are absent

**Complaints alone were not enough,** because they need the victim to be present. Liars could deal bad shares to members that were away,
help to activate the key, and then fall silent. Three liars froze an 11-of-16 or 17-of-25 key for good, and seven froze a 43-of-64 one. That
design, which lasted until `c780bb3`, had two more faults. It waited out two deadlines, or 21 s, for a single absent member. And since a
late complaint restarted the proving, any member could undo all proofs at the last moment by accusing itself.

| Option | Why not |
|---|---|
| Other members repair the share afterwards | That takes t good shares, and the attack leaves t − 1. |
| Demand everyone's verdict | One member could stop every rotation. |
| Publish the absentees' shares | It lowers the threshold for secrecy (P5). |
| Encrypt every share verifiably, with range proofs or class groups | Seconds for every follower even when nobody is absent, and far more new cryptography. |
| **Cut-and-choose encryption, only for members that gave no verdict** | Chosen (`f6a4078`), and called an *escrow*. It needs only what the dealings already use, and costs nothing when all are present. |

[docs/protocol.md](../docs/protocol.md#escrow) has the construction. Bytes matter most, since every reader of the log gets them over
a link that may be thin. These are for one dealer at 43-of-64. The first row is a prototype's, and the second was only worked out.

| | 1 absent | 15 absent | Checking, for each absent member |
|---|---|---|---|
| One escrow for each member: 128 rounds, a challenge bit for each | 8 kB | 120 kB | 8 ms |
| One for all members: 64 of 132 rounds sealed | 6.3 kB | 35 kB | about 4 ms, without tables |
| **One for all members: 36 of 192 sealed, and 16-byte seeds** | 4.8 kB | 21 kB | 7.2 ms |
| **The same, checked with tables** (`a1e6e5d`) | | | **3.0 ms** |

The two timings are the best of 15 for 15 members, on 32 vCPUs of AMD EPYC shared with builds and tests. Making an escrow takes 9 ms for
each member, since it must run in constant time. A challenge from a random beacon would need a third of the rounds, but we have no beacon.

A dealer's polynomial is hashed from its encryption key. So a dealer that restarts can still make its escrow, and is not blamed.

### Who checks an escrow

The first design had the state machine check every escrow. That is 5 s of arithmetic at 15 absent, on every signer, gateway and replica, and
again at every replay. Moving it to another thread would still have made each follower wait for the result at some block.

Instead **members check, and the state machine counts**. The promise is about n − t liars, so n − t + 1 members that agree include an honest
one. That holds both for passing an escrow and for failing it. Gateways and replicas do no new arithmetic, and each member checks about half
of the escrows. The price is that more than n − t liars could pass a bad one; they can freeze the key anyway, and `custody audit` checks
every counted escrow itself.

With every counted dealing sound, a late complaint has nothing to repair. So proving never restarts, which ends self-accusation and removed
the code that shared out blame after a restart.

### Not waiting, without shutting anyone out

Closing a phase early is dangerous if it shuts anyone out: seven liars who answer first and are then excluded leave 42 dealers of 49. So
phases only tell honest members when to start their next duty. Dealings, verdicts and escrows are taken until t dealings are sound, and only
the fixed cut-offs can abort. [docs/protocol.md](../docs/protocol.md#ceremonies) has the rules. Three of them came from looking for attacks:

- Nothing waits for a dealer's escrow once t are sound. Otherwise a member that answered at the last moment would cost more than an absent
  one. So when someone is absent, some honest dealers are not counted. They are not listed as excluded.
- Verdicts have their own cut-off. Otherwise liars could confirm their shares just before the end, and honest dealers would seem to have
  withheld their escrows.
- A lost ceremony still sees every dealing through, so that the abort names all 21 liars and not the first seven.

A dealer that had not dealt when the key was fixed is listed as `silent`, even if it was only slow. That says what happened, and has no
effect.

### Measurements

We ran `custody bench handover --absent N` at `a2cc236`, on an otherwise idle machine with 32 vCPUs of AMD EPYC, without AVX-512 IFMA. All
were correct and refused nothing. Each row meets its targets, but most are [single runs](26-measuring-waits.md#earlier-series-on-one-host).

| Absent | Key generation, s | Target | Worst 5 s p99, ms (target 300) |
|---|---|---|---|
| 0 | 0.31, 0.35, 0.33 | 0.7 | 170, 190, 175 |
| 1 | 2.5 | 3 | 167 |
| 3 | 3.4 | 5 | 160 |
| 15 | 6.5 | 15 | 178 |
| 21, `--min-ready 43` | 7.3 | 20 | 210 |

Before the tables, which take three fifths off the checking, we made three runs of each case on a machine of the same kind. The *urgent
lane* is the signer's threads at normal priority, and the *background lane* is those that run when nothing else does.

| Absent | Checks run in | Commit | Key generation, s | Target | Worst 5 s p99, ms (target 300) |
|---|---|---|---|---|---|
| 0 | | `be2caf7` | 0.29, 0.29, 0.34 | 0.7 | 133, 132, 177 |
| 1 | the urgent lane | `be2caf7` | 2.9, 2.9, 4.3 | 3 | 254, 288, 632 |
| 3 | the urgent lane | `be2caf7` | 4.3, 5.2, 4.8 | 5 | 240, 273, 300 |
| 15 | the urgent lane | `be2caf7` | 10.8, 13.6, 13.0 | 15 | 403, 396, 352 |
| 15 | the background lane | `e625762` | 12.8, 11.4, 10.9 | 15 | 184, 158, 247 |
| 21, `--min-ready 43` | the urgent lane | `be2caf7` | 12.1, 15.0, 16.1 | 20 | 194, 230, 363 |

The host took processor time from the second and third runs of `be2caf7`. We had expected half these times: we had counted 32 vCPUs as 32
cores.

We first ran the checks in the background lane, and then moved them to the urgent one (`2a1e912`), because a busy machine may never run its
background and the checks have a cut-off. We guessed that one thread would not disturb payouts. It doubled their worst wait. Now the checks
start in the background, and move only once `phase_deadline_ms` has passed (`643ff55`).

On a shared machine, at a load average of 80 to 150, one run each of `643ff55` gave 2.6 s and 309 ms with one absent, and 16.6 s and 2,193
ms with 15, where the checks had to move to the urgent lane. With 15 absent the signers used 232 s of processor time, against 400 to 480
before.

## What our reviews found

The escrow's construction and its counting rule held, also in 2,000 random hostile ceremonies. These did not.

- An escrow's seeds came straight from the random generator, so a restored memory image could open in one escrow what another had sealed
  (`be2caf7`).
- The time for checking did not grow with the committee, so at 128 members honest checkers could have been named (`be2caf7`).
- A fault in the processor that gave infinity shifted an escrow's pads, and so revealed a share. The dealer now stops (`47cb265`).
- A signer with a forged snapshot complained of every honest dealer, and so [gave away its share](17-trusting-a-snapshot.md) (`322d02b`).
- A founder that withheld its proof for ten minutes caused 197 attempts, all of which were kept. Each attempt now waits twice as long, which
  makes fewer than 12 (`96f916f`).
- A proposal with a forged card cost every node up to 384 signature checks each time that it was posted. Cards are now checked once, when it
  has t approvals (`96f916f`). Remembering failed proposals would have stopped only strangers.

- A verdict named dealers and not their dealings, so one from another log confirmed a bad share. It now [names what it
  checked](29-what-a-statement-is-bound-to.md).

## No member can fill the state machine's thread

The state machine has one thread, on which every payout waits. A review found two statements that one member could repeat for nothing: 30,000
false share proofs took 0.84 s, and as many proposals with an expired key took 1.5 s. So we went through every statement, with one rule:
**a statement costs about as much as the check of its signature, unless it uses something up.** The log already shares out the bytes.

| Statement | Its dear part | What that uses up |
|---|---|---|
| dealing, escrow | proofs; parsing | the author's only one, as before |
| complaint | a DLEQ proof and a share | the dealer or the author, as before |
| a child's signatures | one check for each input | the author's one try, as before |
| share proof, key proof | a signature check | **a false one is its author's last** |
| proposal | a walk through every epoch, for the keys' ages | **it waits for the last approval,** as the cards' signatures do |
| a verdict that repeats itself | a count of who is unconfirmed, for each escrow | **it is skipped first** |

The review had missed the last, and it was the dearest: 140 µs each at 43-of-64 with one member absent, against 42 for a false proof (best
of three, AMD EPYC under heavy load). Holding a false proof against its author is safe only because the proof's basis names the key. Otherwise
a copy from another log would have disqualified an honest member. We weighed a budget of microseconds for each author, and did not build it:
it needs a price for every check, and it would turn honest members away too.

## Blame

Operators remove whoever an abort names. An abort for want of the group's signature used to name the members that had not proven their
share. So five liars of 16 could prove their shares, refuse to sign, and have the one honest member that was down removed, which raised
their share of the committee. An abort by vote named whoever was late at that moment.

The rule is now that **an abort names members only if they were enough to cause it**, and the history checker holds every abort to that. The
two aborts above name nobody, and the first lists the absent as absent (`f1e6118`). We weighed two other ways on paper.

| Option | Why not |
|---|---|
| Keep proving open until the absent member returns | Liars could then hold a ceremony open for ever. |
| Sign the proof on the log, where a refusal shows | It takes a second signing protocol, with deadlines of its own, for a case in which more than n − t members have already failed. |

## Does it still stand?

Yes. Any n − `min_ready` + 1 members can abort a ceremony, which is what `min_ready` asks for. They are named, and since [bug 36](bugs/36-fewer-than-a-third-abort-a-ceremony.md) it defaults to
t. A member that never confirms its shares keeps that ceremony's escrows in every snapshot.
