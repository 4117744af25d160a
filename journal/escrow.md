# Escrow: every member gets a good share, present or not

## The problem

Only a share's owner could see that it was bad. So liars could deal bad shares to members that were away, help to activate the
key, and then fall silent. Three liars froze an 11-of-16 or 17-of-25 key for good, and seven a 43-of-64 one. The ceremony also waited
out two deadlines for a single absent member (21 s), and any member could undo all proofs at the last moment by accusing itself.

## What makes a share checkable

| Option | Why not |
|---|---|
| Other members repair the share afterwards | That takes t good shares, and the attack leaves t − 1. |
| Demand everyone's verdict | One member could stop every rotation. |
| Publish the absentees' shares | It lowers the threshold for secrecy (P5). |
| Encrypt every share verifiably, with range proofs or class groups | Seconds for every follower even when nobody is absent, and far more new cryptography. |
| **Cut-and-choose encryption, only for members that gave no verdict** | Chosen. It needs only what the dealings already use, and costs nothing when all are present. |

[docs/cryptography.md](../docs/cryptography.md#escrow) has the construction. Bytes matter most, since every reader of the log gets
them over a link that may be thin. These are for one dealer at 43-of-64. The first row is a prototype's, and the second was only worked out.

| | 1 absent | 15 absent | Checking, for each absent member |
|---|---|---|---|
| One escrow for each member: 128 rounds, a challenge bit for each | 8 kB | 120 kB | 8 ms |
| One for all members: 64 of 132 rounds sealed | 6.3 kB | 35 kB | about 4 ms, without tables |
| **One for all members: 36 of 192 sealed, and 16-byte seeds** | 4.8 kB | 21 kB | 7.2 ms |
| **The same, checked with tables** | | | **3.0 ms** |

The two timings are the best of 15 for 15 members, on 32 vCPUs of AMD EPYC shared with builds and tests. Making an escrow takes 9 ms for
each member, since it must run in constant time. A challenge from a random beacon would need a third of the rounds, but we have no beacon.

A dealer's polynomial is hashed from its encryption key. So a dealer that restarts can still make its escrow, and is not blamed.

## Who checks

The first design had the state machine check every escrow. That is 5 s of arithmetic at 15 absent, on every signer, gateway and replica,
and again at every replay. Moving it to another thread would still have made each follower wait for the result at some block.

Instead **members check, and the state machine counts**. The promise is about n − t liars, so n − t + 1 members that agree include an
honest one. That holds both for passing an escrow and for failing it. Gateways and replicas do no new arithmetic, and each member
checks about half of the escrows. The price is that more than n − t liars could pass a bad one; they can freeze the key anyway, and
`custody audit` checks every counted escrow itself.

With every counted dealing sound, a late complaint has nothing to repair. So proving never restarts, which ends self-accusation and
removed the code that shared out blame after a restart.

## Not waiting, without shutting anyone out

Closing a phase early is dangerous if it ends anyone's turn: seven liars who answer first and are then excluded leave 42 dealers of 49. So
phases only tell honest members when to start their next duty. Dealings, verdicts and escrows are taken until t dealings are sound, and only
the fixed cut-offs can abort. [docs/protocol.md](../docs/protocol.md#ceremonies) has the rules. Three of them came from looking for attacks:

- Nothing waits for a dealer's escrow once t are sound. Otherwise a member that answered at the last moment would cost more than an absent one.
  So when someone is absent, some honest dealers are not counted. They are not listed as excluded.
- Verdicts have their own cut-off. Otherwise liars could confirm their shares just before the end, and honest dealers would seem to have
  withheld their escrows.
- A lost ceremony still sees every dealing through, so that the abort names all 21 liars and not the first seven.

A dealer that had not dealt when the key was fixed is listed as `silent`, even if it was only slow. That says what happened, and has no effect.

## Measurements

`custody bench handover --absent N` at `a2cc236`, on an otherwise idle machine with 32 vCPUs of AMD EPYC, without AVX-512 IFMA. All were correct and refused
nothing. Each row meets its targets, but most are [single runs](../docs/performance.md#on-one-host-without-ifma).

| Absent | Key generation, s | Target | Worst 5 s p99, ms (target 300) |
|---|---|---|---|
| 0 | 0.31, 0.35, 0.33 | 0.7 | 170, 190, 175 |
| 1 | 2.5 | 3 | 167 |
| 3 | 3.4 | 5 | 160 |
| 15 | 6.5 | 15 | 178 |
| 21, `--min-ready 43` | 7.3 | 20 | 210 |

Earlier we made three runs each on an otherwise idle machine with 32 vCPUs of AMD EPYC. All were correct, refused
nothing, and ended with a share proof from every member. **These are from before the tables**, which take three fifths off the checking.

| Absent | Checks run in | Commit | Key generation, s | Target | Worst 5 s p99, ms (target 300) |
|---|---|---|---|---|---|
| 0 | | `be2caf7` | 0.29, 0.29, 0.34 | 0.7 | 133, 132, 177 |
| 1 | the urgent lane | `be2caf7` | 2.9, 2.9, 4.3 | 3 | 254, 288, 632 |
| 3 | the urgent lane | `be2caf7` | 4.3, 5.2, 4.8 | 5 | 240, 273, 300 |
| 15 | the urgent lane | `be2caf7` | 10.8, 13.6, 13.0 | 15 | 403, 396, 352 |
| 15 | the background lane | `e625762` | 12.8, 11.4, 10.9 | 15 | 184, 158, 247 |
| 21, `--min-ready 43` | the urgent lane | `be2caf7` | 12.1, 15.0, 16.1 | 20 | 194, 230, 363 |

The host took processor time from the second and third runs of `be2caf7`. We had expected half these times: we had counted 32 vCPUs as 32 cores.

We first ran the checks in the background lane, and then moved them to the urgent one (`2a1e912`), because a busy machine may never run its
background and the checks have a cut-off. We guessed that one thread would not disturb payouts. It doubled their worst wait. Now the checks
start in the background, and move only once `phase_deadline_ms` has passed.

On a shared machine, at a load average of 80 to 150, one run each of `643ff55` gave
2.6 s and 309 ms with one absent, and 16.6 s and 2,193 ms with 15, where the checks had to move to the urgent lane. With 15 absent the signers
used 232 s of processor time, against 400 to 480 before.

## What the review found

The construction and the counting rule held. Two things did not, and both are mended in `be2caf7`. Seeds came straight from the random
generator, so a restored memory image could open in one escrow what another had sealed. And the time for checking did not grow with the
committee, so at 128 members honest checkers could have been named.
