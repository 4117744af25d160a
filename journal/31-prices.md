# Each user pays for what it adds

## The problem

The withdrawal fee was flat, and deposits were free. So every vbyte that anyone could cause was a gift from the reserve, each way of causing
vbytes was a drain, and each had grown a guard of its own. Our benchmark hid this behind a reserve of 800 BTC. Once it showed the reserve, a year
of fees like those of 2023, with 4,300 withdrawals and as many deposits a day, cost 178 BTC even with [today's children](08-raising-a-fee.md).

We wanted three things of a price. While the market stands still, no account takes more from the reserve than it pays in. Nobody can raise another's
price. And it is known, and final, when the request is accepted, since P4 allows no second thoughts.

## Options

Only those with figures were built. The figures are from `custody bench vault`, whose time is virtual, so a seed always gives the same ones.

| Option | Verdict |
|---|---|
| A higher flat fee | It would have to be 12,000 sat to carry that year, which is 85 times what a payment costs on a quiet day. A request for many coins would still drain the reserve |
| Share out each payout's real fee afterwards | Exact, but the balance is not known at acceptance, and a pinning recipient raises the bill of everyone in its batch |
| Charge the output and the inputs that a request happens to take | Our first plan. It leaves out the header and the change, which are 212 of a lone payout's 243 vB. And a whale who leaves only crumbs free sets everyone's price |
| Charge every request as if it were alone | Nobody can steer that, but at 50 requests a second it is seven times what a request adds |
| Charge inputs by the amount alone | Nobody can steer that either, but a formula that is safe for every vault charges a small one for a hundred inputs where it takes one |
| **Built:** whoever makes a coin pays for spending it (`dbf783f`) | See below |

## The choice

A deposit makes one coin, so it pays for one input, and for the pieces that a large one is cut into. The request that starts a batch makes a payout, which
takes one coin and gives two back, so it pays for all that and for one later input. A request that joins a batch pays for its output. So other accounts can
make a request cheaper than it would be alone, and never dearer. [protocol.md](../docs/protocol.md#prices) has the arithmetic.

Further inputs are where our first two aims conflict: the state cannot tell a whale who eats many coins from the victim of one who has left only small ones.
A request pays for those that it takes, but for no more than one in each 0.01 BTC of its amount, or more in a large vault. A quote's `max_fee` covers that many. Smaller coins
were paid for by whoever made them. The founders' own coins were not, so the reserve pays once for any small ones among them, as it would in the first handover.

A payout too large for version 3 must pay `max_fee_rate`, and its account is charged for all of it. The rival was to defer the request and merge coins for it, which would make
an honest request wait an hour on Bitcoin, and needs a queue that anyone could fill. The cost is real: in `run-equal-1s`, where all 40,000 coins are
0.2 BTC, some honest requests are oversized, and the mean price is 5,638 sat against 1,172 with heavy-tailed coins. Asking in parts avoids it.

What a payment to P2WPKH costs, in satoshis, with the defaults:

| Market, sat/vB | Starting a batch | Joining one | The quote's `max_fee` | Alone on the ledger, at the market's rate (142 vB) | A deposit |
|---|---|---|---|---|---|
| 1 | 1,911 | 1,116 | 5,860 | 142 | 217 |
| 10 | 5,252 | 1,542 | 12,542 | 1,420 | 1,015 |
| 100 | 39,576 | 5,921 | 81,190 | 14,200 | 9,207 |

So at 100 sat/vB a request in a busy federation pays 0.4 of what it would alone, and one in a quiet federation 2.8 times as much.

**How much cover.** The `year` scenario, seed 1, at `316ca67`:

| `fee_cover_percent` | The reserve gains | Mean price, sat |
|---|---|---|
| 0 | −178 BTC | 1,000 |
| 100 | 20 BTC | 10,847 |
| 125, with estimates that lag by three blocks | 79 BTC | 13,326 |

100 would have carried this year, but leaves nothing for merges in a market that stands still, nor for a handover in a spike. `genesis assemble` chooses 125. Nothing pays
a surplus back yet. [performance.md](../docs/performance.md#the-reserve) has every scenario.

**What a later rise can cost.** A charge is final, so the reserve carries the risk. For a payout of v vB it is at most `max_fee_rate` × (2v + 1,222), which is 0.008 BTC for a lone
withdrawal and 0.11 BTC for a full batch. For a coin it is 58 × `max_fee_rate`, or 29,000 sat, each time that it is spent or swept, and as much again for each child of that transaction.

**The alarm.** `reserve_draining` compares the reserve with its highest point of the last 36 blocks. It is kept in the state, so every gateway says the same, even one that has just started.

## What failed

- **A bound of twice the rate does not survive a tenfold jump.** We expected to lose only the few requests that start a batch. But a refused request starts none, so the next is charged for
  starting one too, and every request that was on its way failed: 72 of 21,132 in `fee-market-jump-1s`, where we allow one in a thousand. A bound wide enough would be nine times the price.
  Prices now follow a rise two seconds late (`316ca67`), and none fails. That gives nobody anything new: whoever watches the mempool sees a rise before the members report it.
- **`hostile-clients` does not show that prices are needed.** With a flat fee its reserve also gains, 3 BTC against 7, since its crowds pay 1,000 sat for 31 vB. What shows it is the test
  `whatever_an_account_does_in_an_unchanged_market_the_reserve_gains`: each of its six abuses costs the reserve 9,000 to 251,000 sat with a flat fee, and brings it 17,000 or more with prices.

## Does it still stand?

Yes. A deposit that lacks only a memo now [pays when it settles](11-dust.md#a-handover-that-the-reserve-cannot-pay-for), and a large withdrawal also [pays for splits](07-planner.md#splits-in-a-vault-that-shrinks).

Two rules still ask whether prices are on, so a devnet with flat fees differs from production in both. We looked for one rule for each, and found none.

| Rule | With prices on | Why flat fees cannot have it |
|---|---|---|
| An oversized payout | pays `max_fee_rate`, so a pin does nothing | Either the reserve pays 5 to 47 million sat each time, or the fee is not flat |
| A handover | waits for no reserve, and withdrawals overlook its cost | Dust would empty the reserve for nothing |
