# 161. A sponsor out of its own way

**Problem.** Three bugs left a payout unmined although its sponsor had the money. In [800](bugs/800-a-sponsors-own-child-pinned-a-payout.md) its own child was in the way, in [588](bugs/588-a-sponsors-split-pinned-a-payout.md) its own split, and in [491](bugs/491-a-small-child-kept-the-sponsor-out.md) its cap. Each time it offered, block after block, a fee that it could have known to be too low.

To evict a transaction, Bitcoin Core 28 to 30 ask for more than its fees with all descendants, and for more than its own rate. A child's own rate is huge, since it pays for its parent. So the price grows with the size of what evicts it, and the cap knew only the first demand.

**The rule.** An eviction pays all that Bitcoin asks, and where size makes that dear, the smallest transaction makes it. `Rival::price` is that price, for children and upkeep alike.

| In the way | What follows from the rule |
|---|---|
| Any child, when a new one with many coins would pass the cap | The coins count as lacking, so they are merged, and the next block's child has one. |
| Its own child, with whatever a reorganisation has hung on it | It pays their fees, whatever the cap. None of them is mined, so that money was pledged already. It now knows its child also when the change is spent. |
| Its own spend of a payment from the payout | The child spends that payment in place of the anchor output. A direct conflict is exempt from version 3's count of descendants, and evicts nothing of a stranger's. A node does not say which spend is ours, so the prices are tried from the lowest. |
| Its child of a sweep, whose coin payouts need | Each is taken back by a spend with one output, which is smaller than the child. |
| A stranger's tiny child | It pays that rate for 153 vB. |

**What a stranger can still do.**

- Pin a payout for `fee_patience_blocks` − 2 blocks, with a child just under the market. It pays that child's fee if fees dip meanwhile, and otherwise nothing. The sponsor and the payout then pay up to the bid for v + 1,153 vB, as before. For a payout of over 739 vB a child of 65 vB does better: up to 153/65 = 2.4 times the bid for v + 65 vB. At 500 sat/vB and 10,000 vB that is 11.8 million sat, where the cap was 5.6 million and the payout stayed unmined. Miners get it, and the stranger does not.
- Keep a child out with two spends that a reorganisation returns ([bug 94](bugs/94-spends-that-a-reorganisation-returns.md)), or pay enough with a child that miners then lose ([bug 490](bugs/490-a-lost-child-was-never-sent-again.md)).

**The promise about the cap is looser for it.** The promises to mine within the patience and to stay within v + 1,153 vB cannot both hold against those versions of Core. Fees only rise along a chain of replacements, so no two steps are cheaper than one. We keep the first promise. The checkers of chaos, the simulator and the storms allow more than the old cap only to a child with one coin, and only the price of an earlier spend of its parent.

**Not chosen,** all by argument.

- No cap at all. After a reorganisation, strangers' descendants can be 100,000 vB.
- A higher cap alone. In bug 800 each coin of 50,000 sat adds 58 vB that must pay about 190,000, so no number of them is enough.
- Never spending a coin that an unsettled payout or child has paid. A wallet with one coin then helps one payout in `confirmation_depth` blocks, and deeper reorganisations stay open.
- Asking the node who spends an output. That is one more call for every operator to allow.

**Measured** in `lab/sponsor-model`, with 200 seeds of two spikes each. They mix four wallets, payouts of up to 40 inputs, further rises, pins of 111 vB, replaced blocks and wipes. CI plays the first 100.

| | Before | After |
|---|---|---|
| Spikes that leave a payout unmined after 12 blocks | 11 of 400 | 0 |
| Most blocks that a spike took | over 12 | 9 |
| The 189 seeds that passed before: blocks in all | 895 | 873 (14 spikes faster, 1 slower) |
| The same seeds: the sponsor's fees | 392.2 million sat | 394.2 million sat, 0.5% more |
| The other 11 seeds: its fees | 17.8 million sat, and it failed | 32.5 million sat |

All 11 have the wallet that a payout funds, so the histories find bug 588 and not the other two. Those have tests of their own, which failed before. A child of its own with a later one on it took 4 blocks, and now takes 2.

`bench vault` gives the same figures to the byte before and after, with two seeds each, in the nine `fee-market` scenarios, `outbid`, `hostile-clients`, `quarter` and `full-blocks`. They have no such pins. `year` was not played.

**Wrong guesses.** Our first histories were one long run of rising fees. A rising bid raises the cap too, and so lifts earlier pins, and nearly every run ended in one block. Each spike now ends on its last fault. The size of a child on our own output was at first an upper bound, and the model's check of the price caught the 4 sat. We chose that child's coins for the dearest of the prices, and a second reader saw that a stranger's spend could then starve it. They are now chosen for each offer.

**Left,** by reading. A wiped sponsor does not know its child while that child's own coin is undone too, and treats it as a stranger's. A wallet must hold the new fee beside what its old child has tied up. Taking coins back for several payouts now takes a block for the split. Nothing here has run against Bitcoin Core itself.
