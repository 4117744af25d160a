# An independent check of the promises

The project's own checker shares its authors, its types and its parsers with the system. So someone who had written none of
it listed the promises, wrote a client and checker from the documents, and did not read `lab::check`. It is
[`lab/outside`](../lab/outside/README.md). The formats in `docs/` were enough to verify the log's certificates and
to derive every key on the first try. The gateway's answering code was read, as its API document did not yet exist.

## The promises

| | From | Checked as |
|---|---|---|
| P1 a coin is in one signed transaction | the brief | one txid for each coin, over all submissions and blocks; every signature verified with our own sighash; all of it planned |
| P2 a key activates only when proven | the brief, cryptography.md | certificates; custodians' votes; each dealing's proofs; the key and shares derived again; the proofs on the log by activation; both audits agree; no address handed out early |
| P3 a deposit is credited once, or held | the brief, protocol.md | each deposit's fate worked out from the chain, on both sides of each last grace height; every balance ever read, at its position; depth; a threshold's reports; the grace height is fixed |
| P4 a withdrawal is paid, in order | the brief | what left the federation equals the list of 200s, output by output; mined once; within 2 minutes; no gaps; the log's order and real time's; funded |
| P5 no key is revealed | the brief | t > 2n/3 and t dealers; no nonce twice; no share or key at any offset of a signer's data folder, or in its log |
| Answers are for good | api.md | the same at every gateway, after expiry and after a wipe; one winner for an id; the right code; a 400 never reaches the log |
| Reads are true | api.md | a withdrawal's status and output at its position; the same events everywhere; the books equal ours, and the assets the ledger's |
| Operators may leave at retirement | protocol.md | each of the epoch's coins had a settled spend by then |
| A failure costs only time | recovery.md, bulletin.md | no node exits by itself; everything finishes with no operator, after all are killed at once and all disks but 2f + 1 replicas' are lost |
| The interface | testing.md, api.md, ledger.md | 115 checks of names, codes and `--json`, on two hosts' bundles; also an abort, a restart from `devnet.json`, `--attach`, and a deep reorganisation with its vote |

## Method

One step records and another judges, in 38 clauses. The recorder mines every block itself, so it knows when each height
was reached, and can put deposits on both sides of a grace height and then reorganise them across it. Faults may take any
number of nodes of a role, more than it needs for progress too. Each clause is shown to fail on a falsified record.

At first no ceremony ever lost a dealer, because one takes a fraction of a second and the faults missed it. Rotations now
start while signers are down, and small runs have 1.5 s deadlines. The checker also crashed once, on a report that a founding
member made before its epoch was active, which protocol.md allows. The same four records passed once that was mended.

## Runs

On 32 vCPUs (Xeon at 2.3 GHz) at a load average of 70 to 250, so the waits say little. They include the outages.

| Seed | Committee, and what differs | Faults | Ceremonies aborted | Paid | Deposits | Longest wait | Clauses |
|---|---|---|---|---|---|---|---|
| 1 to 4 | 5-of-7 | 82 | 2 | 3,784 | 1,194 | 5.6 s | all hold |
| 5 | 3-of-4, 5 rotations, depth 2 | 42 | 1 | 1,828 | 1,801 | 3.6 s | all hold |
| 6 | 7-of-10, all replaced, 7 replicas, 30 coins | 35 | 0 | 1,686 | 668 | 8.2 s | all hold |
| 7 | 11-of-16, 4 rotations | 46 | 3 | 4,680 | 1,192 | 9.4 s | all hold |
| 64 | 43-of-64, 40,000 coins | 29 | 0 | 2,729 | 264 | 9.6 s | all hold |
| 65 | the same, on later code (`91d8f6c`) | 21 | 0 | 3,271 | 203 | 17.9 s | all hold |

Seed 64 covers 43,460 spent coins and 88,858 checks of a signature.

## Findings

No run broke P1 to P5. There were three mismatches with the documents:

1. **An unknown account's request turned from 400 into 422 `expired`** once its id was old. It failed the first small
   and the first full run. The gateway is fixed (`9b70aeb`).
2. **`demo` had no `--json`** (`1faf7c1`).
3. **The documents overstated how far a vote can rewind** (`c480096`); see the first row below.

One weakness broke no promise. In the first full run, at a load average of 250 from compilers and with faults going on, no
sweep reached the ledger for 51 s after activation, while payouts did. Sweeps run at the lowest priority, so a host that
is busy with other work can hold up a handover for as long as it is busy. That run's longest wait was 27.5 s.

## Tests that their authors changed

| Change | Was the test wrong? | As strict? |
|---|---|---|
| `fc1a7b7`: random reorganisations stay within what is remembered | Partly. With the old generator seed 5191 halts for good, and that is safe. But the old generator followed protocol.md, which promised the last `reorg_memory_blocks` + 1 settled blocks; after a rewind fewer are left. The limit counts from the highest block ever settled, and the documents now say so | The new bound is exactly the one that a vote has. But no test was left of a fork beyond it. There is one now |
| `b39197c`: the test's members try earlier sets of keys for a chunk | Yes. The real signer had done so since `78aef43`. Without it, 1 of 1,500 seeds stops settling | Yes, no assertion changed. But nothing tested the real signer's way of doing it. A test does now |
| `a60378a`: the malformed-request test waits for four voters | Yes. It dialled a port that a replica had not yet opened | Yes. Cases, seed and checks are the same, and the noise now always meets running replicas |
| `cd87865`: the wide-area test puts the stand-bys beside the lead | Yes, it was too weak: with near members' help switched off, the old test passes and the new one fails | Stricter. The limits are the same, and the lost region now takes the stand-bys too |
| `56131d4`: the benchmark waits for a signer to claim the lead | Yes. Gauges are published on a timer, so one look could find nobody | Yes. It still fails if nobody ever leads. The fault can come a little later in the sweep |
| `e828a1c`: the simulator funds in payments of 40 coins | Yes. One payment was larger than a block of 4,000 vB, so the run never began | Yes. The coins are the same, and a failing seed still fails the run |
| `vaults::a_rotation_starts_while_the_last_sweep_is_still_running` mines until both sweeps are in flight | Plausibly: a key with no settled coin has nothing to sweep. The failing version was never committed, so this rests on its author's account | It cannot pass without two sweeps in flight at once |

The first, second and fourth were reproduced by running them both ways. The others were judged by reading.

## A hostile ledger and partitions

When the federation learnt to meet rising fees, dust and absent members, someone who had written none of that listed the new promises
and extended the checker, again from the documents. It has two more profiles and 21 more clauses. The code was read only to find
the cause of a failure. [The table of runs](verification.md) has each run.

| Promise | From | Checked as |
|---|---|---|
| A payout is mined within three blocks of the last rise in fees | runbook.md, testing.md | separately for payouts that were outrun, evicted, pinned by their recipient, and for all others; blocks are 2 s apart, and fees go up to `max_fee_rate` |
| A split between the committees delays nothing | signer.md | the same rule while they are apart; nobody is told `overloaded`; the old epoch retires meanwhile, with fees still up |
| A payout that is merely late is submitted at most 8 times | the brief | rows of the ledger's record, also while miners ignore us and while the ledger is paused |
| An evicted payout is not merely `broadcast` | api.md, testing.md | `evicted` is shown after 5 s under a floor that no child can meet, and never for a payout that was not dropped |
| Alarms are true | runbook.md, api.md | `transaction_stuck`, `retirement_stalled` and `log_stalled` come when provoked and go afterwards; idle replicas are named; no honest member is blamed |
| Dust cannot take the reserve below zero, and a solvent vault pays | runbook.md | every reading of a reserve of 3,000,000 sat, through a handover of 6,000 small coins at 20 sat/vB. It fell to 22,000 sat |
| Seasoning | protocol.md, SECURITY.md | no outsider's coin is spent early. The deepest reorganisation that it covers loses 10 BTC and no more; nothing is accepted while halted or short, and all that was accepted is paid |
| A transaction's only memo counts wherever it stands | protocol.md | among the deposits' fates |
| Absent members get their shares | cryptography.md | all that `min_ready` allows sleep through a ceremony; their escrows are verified here, and they prove their shares afterwards |
| Members attest the same rules and state | protocol.md | each report's fingerprint is worked out again, from the events and our own books. It matched at the first try |
| Lists filter | api.md | by account in both spellings, txid and status, over small pages; an unknown filter is a 400 |

**It found two bugs.** While two committees were split, each learnt of the other's payouts at one a second. A member looked for a new payout
in its mempool only once that had waited a while, and the wait began again for as long as an earlier one was missing. So at more than
a payout a second, requests were turned away as `overloaded` after 10 s. After a rise in fees the children waited in the same line,
and payouts missed up to 28 blocks. The fix is `5478414`.

The second needed a small reserve and a lost deposit together. Once the loss had been paid in, the guards on fees took that money for spare reserve.
Two children at `max_fee_rate` then left the federation short again, and every request was deferred from then on. The fix is `c23fc24`.

Three older clauses were wrong about cases that no earlier run had reached: a move's child with a top-up, and coins that are left as not worth
their fee. They now follow protocol.md, and check that what was left was indeed not worth it.

The documents were not exact enough in these places:

- No document states the limit of 8 submissions.
- Only testing.md says how soon a block must not come for the three-block rule to count it (1.5 s), and how soon an eviction shows (5 s).
- "What is not worth its fee is left" is true of the remaining coins together, with the transaction's overhead. So at 500 sat/vB a coin of
  41,504 sat was left, although its input costs 29,000.
- `Credited` has an optional account, and protocol.md does not say when there is none.

## What cannot be seen from outside

- **Most of P5**: memory, messages between signers, and what a group below the threshold could work out. A secret on disk
  is found only as 32 big-endian bytes, and only if it is still there at the end.
- **A signature that was never submitted.** P1 is checked on what reached the ledger.
- **Liars**, and so complaints, and a forked bulletin. A normal build cannot lie.
- **Delay, thin links and power loss.** A killed process loses no written page. The ledger is paused, but never killed or cut off.
  Partitions are relays that hold bytes back, so a node sees a silent peer and not lost packets.
- **What takes months or a thief**: the bound on the number of coins, keys that expire, forged snapshots, and floods between signers.
- **The planner's choices.** `insufficient_liquidity` would be believed, though no run got one; `early` deposits are not sent.
- **Some positions are the gateway's word**: where a block settled, a phase closed and a motion was carried. Each is held
  against the log's signed entries, which shows that it was not too early, but not that it was the first possible.
- A seed fixes the load and the faults, but not how they interleave with the nodes. A failure's evidence is its record.
