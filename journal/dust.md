# Dust: hold what cannot pay its way, and let small coins wait for the reserve

**The problem.** `min_deposit` was 1,000 sat, while spending a coin costs 58 vB at up to 500 sat/vB. Anyone could pay in
thousands of such coins at 1 sat/vB, withdraw the credit again, and leave the reserve to sweep them. In
`federation/tests/federation/dust.rs`, 2,000 of them at a lasting 16 sat/vB overdrew a reserve that would have paid for three handovers,
and every withdrawal was then refused. Coins without a memo did the same through their moves, which cost 111 vB each. One of
them, of 5,000 sat, held up a retirement for good when fees rose by 2 sat/vB.

## Options

| Option | Verdict |
|---|---|
| Charge each deposit its sweeping | The only way to make the sender pay, but a bridge must mint what was paid in: deposits are credited in full |
| A least deposit that follows the market | A depositor could not know it when paying, and dust is paid in while fees are low. P3's fates would depend on more than the chain |
| **Built:** `min_deposit` is at least 58 vB at `max_fee_rate`, and 330 sat; 30,000 by default | No credited coin is ever worth less than its input. Smaller ones are held, and enter no pool |
| That alone | Our first guess. It bounds what one coin costs and not how many there are: 2,000 coins of 30,000 sat overdrew the same reserve |
| Hold dust under the reserve memo too | Opening coins come under that memo, and some are small. Such dust is a gift, and costs the reserve no more than it brought |
| No sweep ever overdraws the reserve | Simple, but small coins could then use up the reserve before the float is swept, and leave half the vault under a key that may be compromised |
| **Built:** small coins and held ones get only the *spare* reserve | See below |

## The rule

A coin is small if sweeping it at `max_fee_rate` takes more than a quarter of it. The spare reserve is what exceeds the floor and twice the
cost of the other coins' inputs: once for this handover, and as much again so that payouts go on after it. Sweeps of small coins,
and all moves, wait for that. Writing off coins that are not worth their fee waits until the reserve can bear it. No epoch waits
for a held coin below `min_deposit`. `sweep_cost`, and so the alarm `reserve_short` and the check before a rotation, ask for all of this.

**What it costs.** Enough small coins can make a retirement wait until fees fall or the reserve is topped up. The large coins are
handed over meanwhile, and withdrawals go on. We prefer that to spending depositors' money, since operators can end it at any time.

**What it does not cover.** Larger coins are still swept with an empty reserve once high fees have lasted, since a handover must end. Someone who
sends tens of thousands of coins of more than 116,000 sat raises the cost of the next handover as honest depositors would, and
`reserve_short` says so beforehand.

## What a hostile review found

Each of these has a test in `federation/tests/federation/reserve.rs`, which failed before.

- **Dust was moved with the money that the sweep needed.** A sweep is planned over several blocks of the log, and its small coins come last, while
  all moves were planned in the first. So 4,000 held coins of 2,000 sat stalled a retirement that the reserve could have paid for. Moves now leave as much
  for each unswept small coin as is kept for a large one.
- **Dust crowded the reports.** A report lists 1,000 stuck transactions, oldest first, and moves from a retired key may never be signed. A thousand of them
  hid every later sweep, which then got no child. What may stay in flight for ever is now listed last.
- **Dust lowered a payout's bid.** The reserve had to last for a like child of every transaction that was due one, moves of dust included. With 100 of those
  stuck, a payout spent its last output on a fifth of the maximum. Only what an epoch waits for now counts.

The held coins that may have to move are now kept in order of amount. Before, each settled block looked through all the dust.
