# A hostile review of the state machine and the cryptography

Someone who wrote neither crate attacked both, with the powers of any depositor, any miner, n − t members and custodians,
and a bulletin that reorders and repeats. This was one short review, and is no audit.

## What was tried

**Reading.** All of `federation`, against the design's rules and `docs/protocol.md`, with an eye on every subtraction,
product, assertion and index. In `threshold`: dealings, complaints, DLEQ proofs, key and share derivation, nonces, hints
and signing. Its curve, multi-scalar, polynomial and tweak code was not read, and it got no new test.

**Random histories** (`crates/federation/tests/federation/chaos.rs`). A seed picks parameters up to the ends of their ranges
and a vault of 0 to 300 coins of up to 50,000 BTC. Then come 150 steps: deposits to any key, withdrawals of extreme sizes,
fee swings, stalls, shallow and deep reorganisations, votes, overlapping rotations, and committees that stop signing or
leave on retirement. A twin is restored from snapshots along the way. Then everything heals and the key rotates once more.
Every withdrawal must be paid, every old epoch retired, the twin equal, and the books must match the ledger coin for coin.
Members there are honest or unable to sign; liars are left to the directed tests.

| Code | Seeds | Stuck for ever | Panics, unbalanced books, coins spent twice, divergence |
|---|---|---|---|
| before the fixes | 400 | 98: 57 retirements, 41 halts | 0 |
| after them (`b39197c`) | 8,000 | 1, the test's own fault | 0 |
| with the test mended (`fc1a7b7`) | 12,000 | 0 | 0 |

The last row is `CHAOS_SEEDS=0..12000 cargo test -p federation chaos`: 90 s on 16 threads of a busy machine (32 vCPUs, Xeon
at 2.3 GHz, load above 100). The suite runs 48 seeds, in under a second. For a sense of reach, 300 seeds held 5,823 accepted
withdrawals, 1,541 retirements, 772 rewinds and 1,010 children. The 98 were not traced one by one: they went with the fixes
below and the change to the test's members that is described after them.

The one failure, seed 5191, lost a block that the state had already forgotten, which the generator was meant not to do. It
had assumed that a low settled height means that all is remembered, and that is false after a rewind. It now asks the state.

## Found and fixed

Each has a test in `attacks.rs` that failed first. All were found by reading.

| What happened | Fix |
|---|---|
| A late deposit's move landed on a key that had retired meanwhile. The next move needed operators who had left, and **its destination could never retire**. An orphan that returns to a retired key does the same, with a sweep. | No epoch waits for what a retired key is yet to sign. Such a transaction gets no child, and a retired key pays no withdrawal. |
| A held deposit that a deep reorganisation took away for good kept its epoch from retiring. | An orphan does not count, as it already did not among credited coins. |
| If the first settled block was lost, there was no height to resume at: **halted for ever**. | `start_height` is accepted while every settled block is remembered. |
| A sweep made its outputs whatever they cost. At 500 sat/vB, a thousand of them cost **a fifth of a 1 BTC vault**, twice its reserve. | A second output must be worth 20 times its fees, and the reserve must afford the whole transaction. The check is now in `cut`, for payouts and splits too. |
| Anyone could pay an old address and have the reserve pay for moves, **below zero**, even with nobody left to sign them. | Moves of late and coinbase deposits wait until the reserve can afford them. |
| A held deposit could be released during a halt, when it might no longer exist. | It cannot. |
| Requests joined an old key's open batch after its members had gone silent. | The open batch is subject to the same test as a new one. |

`docs/protocol.md` lacked the checkpoint statement, and had the limit on open motions wrong.

**A wrong guess.** A key can be worked out, and paid, before it is watched. If such a block is agreed just before proving
opens, a fresh scan gives other chunks and settlement stops. That did stop the test's members. Real signers already try
each earlier set of keys, so the test's members now do too, and the protocol document says that they must.

## Left open

[A later round](the-reviews-open-findings.md) reproduced and fixed most of these, and says why the rest stay. As the review left
them, none was tested; they come from reading.

- **The reserve can be drained by paying customers.** The withdrawal fee and `min_deposit` are fixed at genesis, and ledger
  fees are not. Once a payout or an input costs more than they bring in, small withdrawals take the reserve to its floor, and
  then requests are refused. Sweeps and moves that a retirement waits for ignore the floor, and can take the reserve below
  zero. Deposits under the reserve memo have no minimum. Set both numbers for the fees that you fear, and watch the reserve.
- **A fee spike in the final pass** writes off every coin that is not worth its fee at that moment, for good. A held coin
  that is passed over is looked at again only at the next activation.
- **A reorganisation deeper than `reorg_memory_blocks` halts for ever.** A rewind does not bring forgotten blocks back.
- **Orphans that never return** stay among the assets, so the books balance though the money is gone. A transaction that
  already spent one never settles, takes its other inputs with it, and holds up its epochs. Orphans get no child, and a
  retired committee may no longer be there to sign one again.
- **n − `min_ready` + 1 members can abort every ceremony**, which is fewer than n − t + 1. They are named, but a member and a
  dealer in league can restart proving just before the deadline, and then the abort names everyone. A founding ceremony
  retries without end, and each attempt's dealings and key are kept.
- **A failed proposal is not remembered.** One with 128 cards and a bad last one costs every node 384 signature checks each
  time that it is posted. Only the bulletin's rate limit bounds that. Share proofs can be replayed while proving lasts, at
  the expense of their author's limit.
- When the market is at `max_fee_rate`, payouts and sweeps pay the same rate, and miners no longer prefer payouts.
