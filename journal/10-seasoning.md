# A deposit's coin is seasoned before it is spent

## The problem

A deposit's coin went into the pool as soon as it was credited. A [deep reorganisation](09-deep-reorganisations.md) that took it away then
took with it every transaction that had spent it, every one that had spent their change, and all their other coins, which P1 gives to no
other transaction. In the state machine under Ledgerline's traffic, losing a 10 BTC deposit that a sweep had spent stranded 1,666 BTC.
Stranded withdrawals were never paid. And withdrawals went on while the federation was short, so the last to ask bore the loss.

## Options

| Option | Verdict |
|---|---|
| Spend a stranded payout's good coins again | Breaks P1 |
| Pay stranded withdrawals from other coins | Leaves the good coins lost, and pays twice if the deposit returns |
| Raise `confirmation_depth` to 70 | The same safety, but depositors wait 12 hours and so does all our own change, which is what liquidity is made of |
| **Built:** season outsiders' coins alone (`b47e9ce`) | Depositors are credited as soon as before, and our change is free when it settles |

## The choice

A deposit is credited at the confirmation depth, as before. Its coin is *young*, and is neither spent, moved nor released, until
`seasoning_blocks` more have settled. No rewind of up to that many blocks can then remove an outsider's transaction that one of ours depends
on, and ours can always be sent again.

We tested that on 300 random histories of deposits (a fifth without a memo), withdrawals and rotations. Each ends with the deepest rewind
that is allowed, 10 settled blocks, and the deposits in those blocks never return. It runs in virtual time, so the numbers are exact:

```sh
SEASONING_HISTORIES=300 cargo test -p federation deepest_rewind -- --nocapture
```

| `seasoning_blocks` | Histories that strand something | Withdrawals never paid, of 9,000 | Lost beyond the deposits' 608.1 BTC |
|---|---|---|---|
| 0, the old rule | 272 | 154 | 95.5 BTC |
| 9 | 38 | 4 | 2.4 BTC |
| **10** | **0** | **0** | **0** |

The test runs 30 of them, and also fails if 9 blocks strand nothing, so the rule is known to be tight. These are the counts at `6947647`.
They change when the planner chooses other coins: when the rule was built they were 806, 33 and 0 withdrawals. The zeros must not.

**What it costs.** ([Since bug 12](bugs/12-retirement-before-seasoning.md) it then waits as long again for the sweep.) A retirement waits for the last deposit in the grace window to season: 64 blocks, or about 11 hours on Bitcoin, with the
default. The first funding waits as long, and so does a depositor who wants a new deposit
back. Our own payments to the reserve are outsiders' transactions too, though they count in the reserve at once.

These details mattered.

- Young coins are in no pool, so no part of the planner has to remember to skip them. Held coins were in none already, and the height that a
  coinbase waits for now serves both waits.
- No withdrawal is lost, but one can be late: [an orphan may have no output left to bump](28-fault-tests.md).
- An orphan that settles again waits afresh, since it can be lost again. Our own do not.
- `genesis assemble` defaults to `reorg_memory_blocks`, so that every rewind that custodians can vote for is covered. A devnet defaults to
  0, so that its timings stay comparable. With less seasoning than memory, deeper rewinds are
  [recovered from as before](09-deep-reorganisations.md).
- **While the federation is short, new requests are deferred** (503 `short`), and accepted ones are paid. Refusing would make depositors
  sign again for something that is not their fault. What is missing is worked out at a resume and at each settled block, not for each
  request, since that takes a pass over all that is in flight. A reserve below zero with nothing missing is still a refusal, `reserve_low`,
  as before.
- Just after a resume, deposits that are only waiting to settle again count as missing, so requests may be deferred until settlement has
  caught up. That errs on the safe side, and takes seconds.

## What failed

**One depositor could lock a solvent vault.** At first a deposit could be withdrawn as soon as it was credited, and was then paid with other people's seasoned
coins. One who owned 20% of the vault paid the same money back in ten times, turned 99.9% of it young for 54,000 sat, and honest requests were refused for good.
Now credit is not *available* while its coin is young (`dbf783f`), so the other coins always cover all that anyone may ask for. The same attack, repeated for 150 blocks
with whatever was available, kept 20% young, and all 150 honest requests were accepted without delay.

| Option | Verdict |
|---|---|
| Spend young coins when no others are left | The attacker then chooses when seasoning is off |
| Credit a deposit only once it has seasoned | As safe, but P3 promises the credit at the confirmation depth |
| Defer a request for young credit | Seasoning outlasts a request's lifetime, so it would end as `expired`, hours later and with no reason given |
| **Built:** refuse it as `not_available`, and show `available` beside `balance` | A client knows what it may ask for. The wait goes by height, so a rewind does not free the credit of a deposit that it has lost |

**Money paid in for a loss was spent on fees.** The second checker found this, in `lab/outside/run --profile lean --seed 3`. Once a lost
deposit had been paid in, the books' reserve was as large as the loss, and every guard on fees took that for wealth. Two payouts bought
children at the maximum rate, the federation was short again, and all withdrawals were deferred until a second payment. Dust was moved at
its expense too. The guards now go by the reserve less what is missing (`c23fc24`). While the federation is short, payouts, sweeps and their
children may still draw on the whole of it, since what was accepted must be paid.

After a rewind, our own coins that had been set aside were not counted as on their way, so a solvent vault refused a request for good. Seed
18 of the simulator's hostile ledger found that, and such a request is now deferred (`ed75a02`).

Two seeds of 3,000 showed that this was not enough when blocks are slow. At `5dde52a`, seed 2789 refused a request a second before its coins came back, because patience went by the
clock alone. It now lasts until our undone transactions have returned. In seed 1481 the open batch held a coin of an undone sweep, which needed two blocks to get back, and
four more requests joined it. Deferring those was half of the cure: the first still waited 150 s. The batch is no transaction yet, so it now changes such a coin for a good one, and the same
withdrawal waits 18 s. That also saves a batch from a lost deposit. A payout that was already planned can only wait, by P1, and nothing is accepted behind it.

## Does it still stand?

Yes.
