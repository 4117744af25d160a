# The planner: cut by share of the vault, and sweep without state

*The float, the size of new coins and the choice of a payout's coin have since been [replaced](a-solvent-vault-pays.md): they failed on slow ledgers.
The sweep still keeps no list.*

**Problem.** Acceptance reserves settled coins, and a payout keeps its coin in flight for about eight blocks. At ten
payouts a second that ties up 80 coins, and a sweep ties up all the rest. If the free coins run out, depositors are
turned away; if they are the wrong size, payouts need more inputs and fees grow.

The preliminary study gave rules for a large vault, sized by expected outflow, and left a small vault open.

## What we chose

- **A coin is giant by its share of the vault**, not by outflow: at least 1/600 of it. Outflow is unknown when a new
  federation is funded, which is just when the first split is needed. One function, `pieces`, sizes splits, a payout's
  change and a sweep's outputs.
- **The sweep keeps no list.** At each review, whatever an old key holds beyond its float is swept. Late change, deposits
  in the grace window and a rotation on top of another then need no code of their own, and coins that wait their turn can
  still fund a payout.
- **The float is at most half of the vault**, and goes when the new key can pay *or* no sweep is left to wait for. That is
  all that a tiny vault needs: with one coin there is no float, and requests wait one settlement.
- **At most 8 sweeps are planned in a block of the log.** All 65 followers on a host plan at the same instant, and the
  next payout would queue behind them.

## What each rule is worth

Measured on the real state machine among ideal members, with one rule taken out at a time: 40,000 coins, a bursty 50
withdrawals a second, a block a second, one seed. Each cell is requests turned away / vB of overhead per withdrawal.

```sh
cargo test -p federation --test federation -- --nocapture unnoticed on_top
```

| | 5 giants among crumbs | heavy tail | 4 rotations in 14 s |
|---|---|---|---|
| requests | 1,576 | 1,576 | 2,303 |
| **as built** | **0 / 20** | **0 / 21** | **0 / 20** |
| no float | 275 / 66 | 275 / 22 | 921 / 21 |
| no splitting at all | 96 / 43 | 0 / 21 | 0 / 20 |
| giants cut only as change or in a sweep | 0 / 59 | 0 / 21 | 0 / 20 |
| 20 sweep inputs to one output | 0 / 52 | 0 / 49 | 0 / 31, and the pool shrinks to 412 coins |
| a coin that just fits the first request | 0 / 47 | 0 / 39 | 0 / 29 |
| a coin of 2 times the batch's expected outflow | 0 / 21 | 0 / 22 | 0 / 20 |
| a coin of 20 times (we use 6) | 0 / 20 | 0 / 20 | 0 / 19 |

We expected the headroom factor to need tuning. It hardly matters between 2 and 20; having one at all halves the fees.
We also expected a fixed sweep ratio to hurt only after several rotations. It doubles the overhead in the first one, as
the largest coins merge into giants that must be cut again.

## Costs and doubts

- The pool comes out at 2,400 to 3,100 coins, not 2,000: a sweep of large coins makes more than its part.
- A busy vault lends splits only a quarter of its value, so one deposit that dwarfs the rest is cut only as change, or
  once the vault has been idle for 30 s. Splitting it at once would keep its owner from withdrawing for a settlement.
- A fee-paying child was planned from settled facts alone, and a stuck move got none. [Both have changed](raising-a-fee.md), so neither waits for
  fees to fall.
