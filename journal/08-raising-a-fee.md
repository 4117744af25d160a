# Raising a fee without replacing anything

## The problem

P1 allows no replacement, so a transaction that pays too little can be helped only by a *child*: a second transaction that spends its change
and pays for both. With flat fees and a block a second, nobody had noticed how badly our first children worked. We saw all of this at
`c780bb3`, on a devnet of four signers.

- Two rises in fees evicted one payout, and every later withdrawal froze behind it.
- A child was planned only from settled blocks. With 30 s blocks, accepted withdrawals waited 204 s for it.
- A payout with 330 sat of change got no child at all once its key had been swept, and a move never did.
- For 41,000 sat, a recipient pinned 40 payouts, and the old epoch could not retire. No alarm was raised for any of this.

Our goal is that through any rises up to `max_fee_rate`, every payout is mined within three blocks of the last rise, whatever its recipient
does.

## Options

We ran the real state machine and the ledger's model in virtual time, so the figures do not depend on the machine. The market goes from 10
to 100 sat/vB and back, in four steps, at once, or with five blocks in a row. Each rise comes just before a block and evicts what pays less,
and there is a handover in the middle. Each cell is the worst of those three shapes and five seeds. No request was refused in any.

```sh
git checkout 6da4127
custody bench vault --scenario fee-market --seeds 5 --set change_outputs=1 --set children_wait=1
```

Each figure is the fees paid divided by the market's, with superseded children included. The first of a pair counts all transactions, and
the second only payouts and their children.

| | `change_outputs`, `children_wait` | 10-minute blocks | 20 s | 1 s | Overhead at 1 s, vB | Late withdrawals |
|---|---|---|---|---|---|---|
| one generous child | 1, 1 | 2.41 / 2.34 | 3.14 / 2.13 | 4.30 / 2.31 | 23 to 26 | 0 |
| always two outputs; the first child at once, a quarter above the market | 2, 0 | 1.89 / 1.93 | 1.34 / 1.46 | 1.28 / 1.65 | 31 to 34 | 0 |
| always two; the first child once fees stop climbing | 2, 1 | 1.40 / 1.41 | 1.39 / 1.60 | 1.30 / 1.97 | 31 to 34 | **41,844** |
| always two; the first child at once, at twice the market | 2, 2 | 1.48 / 1.50 | 1.39 / 1.59 | 1.29 / 1.89 | 31 to 34 | 0 |
| two where the risk is worth it; twice the market | 0, 2 | 1.48 / 1.50 | 1.49 / 1.88 | 1.31 / 2.40 | 23 to 26 | 0 |
| the same, and the last child outbids any recipient (`7937590`) | | 1.46 / 1.50 | 1.53 / 2.06 | 1.41 / 5.02 | 23 to 26 | 0 |
| **the same, and two for a while after a rise** (`789142a`) | | **1.46 / 1.50** | **1.39 / 1.59** | **1.32 / 2.63** | 24 to 27 | **0** |

The last two rows were run on their own commits with no `--set`, and also have a larger pool on slow ledgers, which came in meanwhile.

- **One generous child** misses the target of twice the market at every pace. The sweep is what it costs most.
- **Waiting for fees to stop climbing** was our first design, and the cheapest. It leaves the third block exactly for the whole climb's
  backlog, and on random 10-minute blocks that was not enough. Bidding double costs about as little, has a block to spare, and keeps no
  state.
- **Always two outputs** is best in a spike. In calm it adds a third to a fast ledger's overhead, before counting the 58 vB that it takes to
  spend each extra coin. Three outputs took the overhead on slow blocks to 2.09 vB, over the target of 2, and in one seed the vault never
  came to rest.

## The choice

These rules came with `e7dffe9`, `8ec32e3` and `51544eb`. [protocol.md](../docs/protocol.md#children) has them exactly.

- **Order is met once.** A payout that the ledger has taken holds back no later one, even if it is evicted.
- **Payouts have version 3** (BIP 431), so a recipient can attach one child of 1,000 vB at most, which ours evicts by paying for that much
  more. Sweeps, splits, merges and moves pay nobody else, so they keep version 2 and their size.
- **Members report what is stuck,** and a child follows the first block that passes a payout over. We had planned to report the mempool's
  floor instead. But Core's estimate is never below the floor, and the floor does not tell whether a transaction has been mined: the state
  would have bought children for six blocks' worth of payouts that were only waiting for their depth.
- **Each change output can carry one child, and the last pays the maximum.** A first child bids twice the market.
- **A spare output is insurance,** bought when it is cheap beside the risk: on a slow ledger, for a large transaction, and for a while after
  any rise. With a block a second and calm fees, a payout has one output as before.
- **Sweeps, splits, merges and moves get a child only for a rate that has lasted** `grace_blocks`.

**It misses its target on a fast ledger.** With a block a second, payouts alone cost up to 2.6 times the market over these 84 blocks. The
first rise after a calm finds payouts with one output, and each pays the maximum for 1,000 vB more than it has: about 650,000 sat. The lower
the market is beside `max_fee_rate`, the worse that ratio gets. A federation on a fast ledger should set the maximum no higher than it
means.

## What we got wrong

- **Our first figures showed no difference between any of the rivals' payouts.** The benchmark moved the market just after each block, when
  nothing was waiting. It now moves just before one.
- **We thought that the last child need not be padded to the maximum,** since a recipient would have to overpay and then be lucky with the
  next rise. One of 600 seeds of `simulate --profile hostile-ledger` did just that, after an eviction let the recipient in first.
- **A parent and its child can have different signers.** In a handover the old committee signs a payout and the new one its child. With a
  split between them and a floor that refused the parent alone, neither could submit anything, even after the split had healed. The
  simulator found it in 5 of 300 seeds. A member that cannot submit a child now publishes its signatures on the log (`2c774ff`).
- **A top-up must be under the key that the parent pays,** and a new key has no settled coin until its first sweep has. So a sweep's child
  may spend several of its outputs, an old key's payout takes a coin along if its change is small, and an old key keeps coins out of its
  sweep for the flights that still come to it. A child with inputs under two keys would have covered all three, but would need both
  committees at once.
- **A batch that takes a coin as it closes** could take the one that the next request had just been promised. The vault's assertion of P1
  caught that in a test, before it was merged.
- **We forgot orphans and poor change.** The simulator found that a transaction which a deep reorganisation had undone got no child
  (`2c774ff`), that a payout waited 176 s behind such a split (`8b38746`), and that a payout from a key's only coin could not pay its last
  child (`50e76bd`).

As we mended these, payouts were late or stuck in 18 of 300 simulated seeds, then in 7 of 300, then in 1 of 600, and at `789142a` in none of
600.

## A payment too large for version 3

More than about 170 coins do not fit in 10,000 vB. Merging them first takes a settlement, in which either all later payouts wait or the
request stays undecided: over an hour on Bitcoin. So it is paid at once in version 2, alone, at `max_fee_rate`. It then needs no child, and
a pin does nothing. That costs 5 to 47 million sat, which the owner of that much can bring about again and again. So it is paid only while
it is a tenth of the reserve at most; otherwise the payment goes at the usual rate, and its own recipient can pin it.

That bounds each payment, and not their sum: a depositor can repeat it until the reserve is ten such fees above its floor
(`oversized_withdrawals_are_prepaid_only_until_ten_times_their_fee_is_left`). The cure is to charge the account for it, or to refuse such a
request and have it asked for in parts. Either changes what clients are promised, so it is listed in
[SECURITY.md](../SECURITY.md#known-weaknesses) and left open.

**This is still open.** At `c780bb3` the same payment cost the usual rate, and could be pinned, so the drain is new. A cure that keeps the
interface, and that we mean to try, is to defer such a request and merge coins for it. A merge pays nobody else, so it cannot be pinned, and
it only brings forward inputs that the next sweep would pay for anyway. It would also make requests of more than 1,650 coins payable. The
price is a wait of one settlement for those requests, which has to be weighed against `bench vault`'s runs on equal coins, where they are
common.

## Does it still stand?

Yes, but for that drain on the reserve. These cases are not covered.

- A transaction that a reorganisation deeper than the confirmation depth undoes gets a child only if some of its change is unspent, and a
  move never does. Otherwise it waits for fees to fall, with all that descends from it. No design that keeps P1 can do better, short of
  leaving an output of every transaction unspent for `reorg_memory_blocks`.
- A late deposit's move pays for its child from its own coin, or gets none. Nor does it get one if it has been evicted and its key has
  retired.
- If the coins or the reserve are too few for the maximum, a last child pays less, and a further rise leaves it stuck. `transaction_stuck`
  says so.
- Children follow the members' fee estimates. The stand-in's is exact and instant; Core's lags a rise by some blocks, unless the floor rises
  too. None of this has run against Core, and the stand-in's version 3 is our reading of BIP 431.
