# 167. What the proofs cover

**Problem.** A design for faster payouts lets some members answer before a payout's turn, and cited its proofs from memory. Nobody had checked the older claim that a signature confirms its block. A model that wrote neither looked for the sources.

**Result.** The standard proof is enough for order with fixed early members. No proof that we found covers a signature confirming its block. SECURITY.md now says so.

## What was opened

**None of the papers could be read in full,** so no theorem was compared with our code.

| Source | How much | What it says |
|---|---|---|
| Chu, Gerhart, Ruffing and Schröder, *Practical Schnorr Threshold Signatures Without the Algebraic Group Model* (Olaf) | The abstract | FROST3 with a variant of Pedersen's key generation is unforgeable, under AOMDL and with random oracles. It does not say at which level. |
| Ruffing, Ronge, Jin, Schneider-Bensch and Schröder, *ROAST* | The abstract, and an author's slides | With t honest signers, an honest coordinator needs at most n − t + 1 sessions, since a signer holds up at most one. There is no bound on time. |
| Bellare, Crites, Komlo, Maller, Tessaro and Zhu, CRYPTO 2022 | The first paragraphs, which have no theorem | |
| The FROST team's unfinished draft for NIST, of May 2025. Five of those six authors are on the team | Its section on security | It defines the levels below. FROST1 reaches TS-SUF-3. It also sums up a proof of adaptive TS-UF-0 for FROST: beyond t/2 corruptions, that needs the algebraic group model and the hardness of a problem called LDVR. It says nothing of FROST3's level. |
| *From TS-SUF-2 to TS-SUF-4*, 2026 | The abstract | Bellare et al. show TS-SUF-2 for FROST2, with static corruptions and a dealer. |
| BIP 445, draft 0.14.1 | Its notes on security | Olaf covers its signing, and any other key generation needs its own analysis. Tweaks that are hashed are proven safe, and arbitrary ones are an open question. LDVR is provably hard for n ≤ 131, so it demands n ≤ 128, as we do. |

With c corrupt members, the levels promise that a signature on a message took:

| Level | At least |
|---|---|
| TS-UF-0 | one honest answer on that message, for any c below t |
| TS-UF-1 | t − c honest answers on it |
| TS-UF-2 | t − c honest answers to one request for it |

The NIST draft calls TS-UF-0 the basic notion, and BIP 445 claims no more for FROST3. We therefore take Olaf to prove TS-UF-0 with static corruptions, but did not see its definition.

## Order with early members

The rest of this entry is our own argument.

Let 2t − n − 1 listed members answer at once, and count them as corrupt. With n − t liars that is at most t − 1. A payout that is signed before any other member has answered is then a forgery at TS-UF-0. The step loses nothing, if:

- the list is fixed before the key is made, and is the same at every member;
- no other member releases an answer for any input before its own check of the turn; and
- each committee that holds a key has its own list.

It yields one honest witness, and bears exactly n − t liars. Without early members, order bears t − 1.

The design said that a changing list needs adaptive security. That is too strong. Suppose that K lists are fixed in advance, and the log names one for each payout. A reduction can guess the forged payout's list, which costs a factor K. But two lists for one payout can add up to t. Lists that each coordinator picks need TS-UF-2, which we found only for FROST1 and FROST2.

## A signature confirms its block

A member answers once it has synced a final block, without waiting for a poll. If the log forks, honest members can answer for two transactions that spend one coin. With fewer than 2t − n faulty members, one of them has fewer than t answerers. But it has some honest ones, so TS-UF-0 does not forbid its signature. That takes TS-UF-1.

While the log neither forks nor loses a final block, no honest member answers for a rival, and TS-UF-0 is enough. **Answering from blocks that are not final would make P1 need TS-UF-1 every day.**

| A way to TS-UF-1 | Verdict |
|---|---|
| Guess who answers, and count them as corrupt | With 2t − n − 1 faulty members it loses a factor of 462 at 11-of-16, 2^40 at 43-of-64 and 2^64 at 67-of-100. It loses nothing if the sides of the fork do not depend on the key, as in an accident. |
| From adaptive TS-UF-0: guess the message, and corrupt each member just before it would answer that | It loses only the number of messages. BIP 445 rests its bound on n on such a result, ePrint 2025/1061. We could not open it to see whether it covers FROST3, or which key generation. **Read this first.** |
| Sign with FROST1 or FROST2 | Proven with a dealer. Each signer then needs all t nonces for each message. |
| Wait for a poll before every answer | It needs only TS-UF-0, and adds a round trip to every payout. |

We know no attack. Each answer spends a fresh pair of nonces, and its coefficient binds the signers, the key and the message.

## What no paper covers

- Our key generation, its escrows, and resharing to heirs.
- The tweak by an address's number, which is small and not hashed. Both the coefficient and the challenge hash the tweaked key, which is our only argument.
- Liveness with held requests or racing teams, and the two minutes. ROAST counts sessions only for a coordinator that keeps each signer pending in at most one.
