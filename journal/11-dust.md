# Dust: hold what cannot pay its way, and let small coins wait for the reserve

## The problem

`min_deposit` was 1,000 sat, while spending a coin costs 58 vB at up to 500 sat/vB. Anyone could pay in thousands of such coins at 1 sat/vB,
withdraw the credit again, and leave the reserve to sweep them. In `federation/tests/federation/dust.rs`, 2,000 of them at a lasting 16
sat/vB overdrew a reserve that would have paid for three handovers, and every withdrawal was then refused. Coins without a memo did the same
through their moves, which cost 111 vB each. One of them, of 5,000 sat, held up a retirement for good when fees rose by 2 sat/vB.

## Options

| Option | Verdict |
|---|---|
| Charge each deposit its sweeping | The only way to make the sender pay. We first rejected it, and now do it when prices are on. It covers the fee rate of the deposit's day, so the rules below are still needed |
| A least deposit that follows the market | A depositor could not know it when paying, and dust is paid in while fees are low. P3's fates would depend on more than the chain |
| **Built:** `min_deposit` is at least 58 vB at `max_fee_rate`, and 330 sat; 30,000 by default | No credited coin is ever worth less than its input. Smaller ones are held, and enter no pool |
| That alone | Our first guess. It bounds what one coin costs and not how many there are: 2,000 coins of 30,000 sat overdrew the same reserve |
| Hold dust under the reserve memo too | Opening coins come under that memo, and some are small. Such dust is a gift. We thought that it could cost no more than it brought, which was [wrong](bugs/11-a-gift-of-dust-drains-the-reserve.md) |
| No sweep ever overdraws the reserve | Simple, but small coins could then use up the reserve before the float is swept, and leave half the vault under a key that may be compromised |
| **Built:** small coins and held ones get only the *spare* reserve | See below |

## The choice

A coin is small if sweeping it at `max_fee_rate` takes more than a quarter of it. The *spare reserve* is what exceeds the floor and twice
the cost of the other coins' inputs: once for this handover, and as much again so that payouts go on after it. Sweeps of small coins, and
all moves, wait for that (`996cbcf`). `sweep_cost`, and so the alarm `reserve_short` and the check before a rotation, ask for all of this.

Each later fix asked the reserve a question of its own, until there were seven, and they disagreed. A sweep could overdraw the reserve and its child could not,
so with a small reserve one jump in fees kept the old epoch from ever retiring. Since `b45ad23` every fee has one of [six priorities](../docs/protocol.md#planning), and
`State::affordable` alone says what each may spend. Small coins wait only so that withdrawals can go on: once those have stopped, they are swept with the rest.

**What it costs.** With flat fees, enough small coins can make a retirement wait until fees fall or the reserve is topped up. The large coins are handed
over meanwhile, and withdrawals go on. Dust is free there, so nothing else keeps it from emptying the reserve.

## A handover that the reserve cannot pay for

*The overdraft and the advance of this section are gone: see [bug 10](bugs/10-rises-in-fees-overdraw-the-reserve.md).*

A hostile review showed that a depositor could use that wait to stall a handover, and that with an overdrawn reserve one coin of 330 sat was enough, since nothing was written off.
There are two cases. In an unchanged market the depositor should have paid for its coins. After a lasting rise nobody has, and something must give way: the retirement, the
withdrawals, or for a while the reserve's floor.

| Option, with prices on | Verdict |
|---|---|
| In the final pass, sweep or leave every coin whatever the reserve holds (`cd3267e`) | We assumed that every deposit had prepaid its input, but one without a memo paid only when it was released. Seeds 497 and 1243 of `cargo simulate --profile priced` failed: 200 or 400 such coins overdrew the reserve in a steady market, and in 1243 honest withdrawals were refused |
| Only a reserve that is overdrawn already writes off what is not worth its fee (`5ff0ed1`) | A thin reserve still held up a retirement |
| The first, and a deposit without a memo pays when it settles | That mends the steady market. After a rise, the same depositor overdraws the reserve, and so stops withdrawals instead of the retirement |
| Every deposit prepays its input at `max_fee_rate` | Not built. No rise could then hurt, but each deposit would cost 36,250 sat instead of 217 on a quiet day |
| Charge that only while the reserve is thin | Not built. Whoever sends many coins would set everyone's price |
| With prices on, refuse no withdrawal for the reserve's sake | Not built. Recipients who pin payouts through rises could then spend depositors' money without end |
| **Built** (`803bb18`): the third, and withdrawals overlook what the handover has cost | See below |

A withdrawal that pays its price leaves the reserve richer, so refusing it repays nothing and helps nobody. The state therefore adds up what handovers cost, as the *advance*, and a
withdrawal needs only the floor less that. Every other loss stops withdrawals as before. The advance ends once the handover has, and the reserve is that much above its floor.
We first meant to excuse only the sweep that crossed the floor. But the room that is left is then anything down to nothing, and the fee of one open batch could use it up for good.

**What it costs.** After a rise, the federation may pay withdrawals while it is short by up to 29,000 sat for each coin, and whoever withdraws last would bear that if nobody paid it in. `reserve_low` is raised
throughout. In the test, 2,000 coins that were paid in at 1 sat/vB are swept at 16, against a reserve of 0.002 BTC. The epoch retires, and none of 40 withdrawals is refused.

A held deposit whose coin is kept apart still pays only when it is released. Its move waits for spare reserve and no epoch waits for it, so it can overdraw nothing. Charging it
at once would count dust that may never be spent as reserve.

## Crumbs

A transaction has one signer, so a sweep or move of dust alone cannot add a coin of the new key. Its output, or its child's, can be below the least change. We call that a *crumb*, and a later
handover at a higher rate used to leave it.

| Option | Verdict |
|---|---|
| Make no such coin, and leave the dust | A possible loss becomes a certain one: a lone deposit of 50,000 sat would be left at 1 sat/vB |
| Keep one large coin under the old key for the last sweep | Every retirement would take a settlement longer, and moves from a retired key would not be helped |
| Give the sweep a child at once, which adds a coin of the new key | It needs no state, but no coin of ours may depend on a move, and the new key may have no coin yet |
| Sweep a crumb whatever it is worth, when its key is handed over | It pays up to 29,000 sat to save less than that, where joining it sooner costs 169 vB at the rate that made it |
| **Built** (`803bb18`): join it to a larger coin of its key when it has settled | One rule covers sweeps, moves and children, and a key that has become old meanwhile |

We first joined a crumb to the smallest coin that left the least change. Priced seed 1320 then failed to retire: the key was swept while the join was stuck, so its only child had no coin to add,
bid less than the maximum, and was overtaken by a second rise. The larger coin must now hold the money for each child. Any other transaction of small coins can still be outrun,
if the key that it pays has no free coin. Its epoch then waits until fees fall back.

## A held deposit is a debt, and not a coin

Each held deposit used to keep a coin of its own, so every handover moved every one again, at 101 vB each, for ever. After 600 late deposits and 600 without a memo, a later
handover of 20 other coins spent 1,220. It now spends fewer than 60.

| Option | Verdict |
|---|---|
| A coin for each deposit, for ever | It made "is it releasable?" easy. It also needed moves that a retirement waits for, and children that keep a coin whole |
| One shared coin for all held deposits | Not built. A release would need a transaction, and that coin would still need rules of its own |
| **Built** (`b45ad23`): the coin becomes an ordinary one as soon as that is safe | That is at once if the deposit lacks only a memo, and otherwise after one move, which joins many. Held money can then fund withdrawals, as every depositor's does, and the books still owe it |

No epoch waits for a move, so a move can arrive after the key that it pays has retired too. Its deposits are then not released until that key has been swept.

## A spike in fees decides nothing for good

An earlier review had found four ways in which a short rise in fees lost money. The tests are in `federation/tests/federation/fees.rs`, and
the fix is `96f916f`.

| Case | Before | After |
|---|---|---|
| Fees go from 1 to 400 sat/vB for four blocks of the final pass | 50 coins, a million satoshis, written off for good | none |
| The same, with a held coin | its epoch retired and left it behind | it is moved first |
| A late deposit is not worth its fee when it settles | not looked at again until the next rotation | it moves once fees have fallen |
| A handover starts in a four-block spike, with a thin reserve | the reserve ended below zero | it does not |

The cause was the same each time: a decision for good, taken at the fee rate of one moment. The state now remembers the rates of the last
`grace_blocks` blocks, and more than twice the lowest is a **spike**. In a spike nothing is written off,
and a sweep goes only if the reserve can pay. Fees that stay high stop being a spike, so a handover still ends. `grace_blocks` was chosen
because it already says how long the old operators can be asked to stay.

We weighed writing off only what is not worth its fee at `min_fee_rate`. But on a ledger whose fees never fall that far, one small deposit
would hold up a retirement for ever.

## What failed

Our review of `db7eec5` found the first three of these, and `37a8ecf` mends them. Each has a test in
`federation/tests/federation/reserve.rs`.

- **Dust was moved with the money that the sweep needed.** A sweep is planned over several blocks of the log, and its small coins come last,
  while all moves were planned in the first. So 4,000 held coins of 2,000 sat stalled a retirement that the reserve could have paid for.
  Moves now leave as much for each unswept small coin as is kept for a large one.
- **Dust crowded the reports.** A report lists 1,000 stuck transactions, oldest first, and moves from a retired key may never be signed. A
  thousand of them hid every later sweep, which then got no child. What may stay in flight for ever is now listed last.
- **Dust lowered a payout's bid.** The reserve had to last for a like child of every transaction that was due one, moves of dust included.
  With 100 of those stuck, a payout spent its last output on a fifth of the maximum. Only what an epoch waits for now counts.
- **A sweep of small coins asked more of the reserve than `sweep_cost` said,** so it waited with no alarm. Seed 13 of the simulator's
  hostile ledger found that, and both now count alike (`7d9b13b`).
- **Anyone could pay an old address and have the reserve pay for the moves,** below zero. Such moves now wait until the reserve can afford
  them (`b39197c`).
- **The alarm `reserve_low` stayed silent while every withdrawal was refused.** A request is refused when its payout *would* take the
  reserve below the floor, so the reserve stops just above it, and the alarm asked whether it was below. It now asks what acceptance asks
  (`96f916f`).

## Does it still stand?

With prices on, [bugs 10](bugs/10-rises-in-fees-overdraw-the-reserve.md), [11](bugs/11-a-gift-of-dust-drains-the-reserve.md) and [16](bugs/16-crumbs-under-a-retired-key.md) have replaced these priorities with one budget.
With flat fees it stands, but it does not cover everything. Coins are still swept with an empty reserve once high fees have lasted, since a handover must
end. Someone who sends tens of thousands of coins of more than 116,000 sat raises the cost of the next handover as honest depositors would,
and `reserve_short` says so beforehand.

A crumb is still left if its key has no larger coin when it arrives, or the reserve nothing to spare, and fees then rise above what it is worth.
