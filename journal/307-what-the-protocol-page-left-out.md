# 307. What the protocol page left out

**Problem.** The manual was to have at most 42,000 words, of which [the protocol](../docs/protocol.md) was given 15,000. It had 19,982. Outside clients and auditors read the log by it, so no format or rule could go.

**It now has about 18,600, and misses that budget.** What went is below: what replicas, members and sponsors do among themselves, and no reader of the log needs. Nearly all that is left is a format, a row of a table or a rule of the state machine.

| Option | Why not |
|---|---|
| Drop the rules that only time transactions: lists of early members, closing a batch, reshaping | That is about 2,300 words, and would still miss. Each planned txid enters the fingerprint, so a replay needs them all |
| Move those rules here | The journal is not kept up to date, and the manual would only seem shorter |
| Shorter sentences | The page was already too dense. Naming its terms, and turning conditions into lists, added several hundred words |

"Early" had four meanings, and "fresh" and "busy" two each. A request is now *postdated*, the reports that an opening needs are *recent*, and a block is *eventful*. What earlier rules leave in a log stands in one section.

## What a reading against the code found

We read the state machine's rules and the client port's frames beside the page, and ran nothing. Of key generation, and of the formats of blocks, exports, cut files and credentials, we compared only the tags. Those sections are as they were.

| The page said | The code does |
|---|---|
| The fingerprint has nine kinds of decision | It has a tenth, `9 Announced`, and counts a control as `Accepted`. **A replay by the page would have differed from the first announcement on** |
| The queue's time goes by the steps that close a batch, with T at most A, and without parts | Every step is a whole T, and parts count. Only the bounds use min(T, A), and only the counts leave parts out |
| A snapshot is due about every `snapshot_interval` | That doubles during a handover. The page also lacked when a checkpoint is taken |
| A site needs n ÷ 16 members, rounded down | Rounded up |
| An amendment is signed under the current namespace | Under that of the segment that it names, which differs after an end by size |
| An amendment brings the market rate within the new bounds | No stored rate changes. The bounds apply wherever a rate is used |
| A further output holds "`min_deposit` and 101,000 vB" | That is their sum |
| Nothing of dealings that sum to no usable key | The ceremony aborts |
| Nothing of the form of a card's name and endpoint, or of the votes that a resume drops | Both are rules |
| A transfer's price is a withdrawal's | It has no input cap |
| Seven deferrals had no name | `founding`, `halted`, `short`, `paused`, `overloaded`, `fees_too_high` and `limited` |

## Reasons that the page gave

- A request's hints spare readers two square roots.
- A transaction's sequences make Bitcoin ignore its lock time, which can thus carry the term.
- The outflow limit bounds how fast stolen accounts can be emptied.
- Withdrawals and deposits pay the reserve for the block space that they cause. With a `fee_cover_percent` of 0, a withdrawal costs `withdrawal_fee` and a deposit nothing. A deposit of `min_deposit` keeps at least 330 sat.
- The price rate follows a rise only after 2 s, so that none catches a request on its way from its quote.
- A grace window can rise because the share proofs' observations may be old, and members' nodes may lag.
- A coin is immature while a reorganisation could still undo it. A halt lasts until the next block is agreed, which shows that t members have the block that it resumed from.
- An opening's deferral is an event, so it ends idleness, and members report.
- An agreed block keeps its `watched`, since anyone can pay an address before it is watched.
- Segments end by size so that they can be archived, and keys are bequeathed because someone may still pay a retired address.

## Between replicas

A *leader's term* has 2³⁰ views, and term `k` is led by the replica at place `(k − 1) mod (f + 1)`. Links are `commonware`'s, under the namespace `"bulletin/links/v2"`, and last while the replicas stay the same. Of two replicas the earlier calls, and the later tries only every 2.5 s. Each message ends with the first 8 bytes of its segment's namespace, and those alone say that their sender has come to that segment. Channels 0 to 2 are the engine's. Channel 3 carries blocks, and channel 4 [beats](../docs/architecture.md#the-leader).

```text
outline = 0x00 ‖ block hash [32] ‖ height u64 ‖ timestamp_ms u64 ‖ parent [32] ‖ (0x00 ‖ append | 0x01 ‖ name)*
name    = tag u64 ‖ SHA-256(entry)
want    = 0x01 ‖ block hash [32] ‖ ancestors u16 ‖ place u32*    asks for those appends in full, or for all
beat    = clock_ms u64 ‖ echo_ms u64 ‖ objections u32 ‖ view given up u64 ‖ first term to lead u64
          ‖ mood u8 ‖ time_ms u64 ‖ count u32 ‖ held [8] * count ‖ piece*
piece   = sender's height u64 ‖ offset u32 ‖ length u32 ‖ that part of a demanded append
```

The answer to a `want` is that outline, after those of up to min(`ancestors`, 40) ancestors, oldest first, within the asker's allowance.

Bit `i` of `objections` is for the replica at place `i`. `mood` is 0 at rest, 1 with entries to order, and 2 if blocks are wanted without any. Each `held` starts the hash of an entry that the sender has admitted as other than doubtful, or got as a demand. It may have found no room for a request. A piece costs its sender's share at least 256 bytes.

## Notes in reports

After its epochs, `unable` can hold **notes**, which are the numbers 2^62 + epoch × 2^40 + part × 2^32 + 32 bits. In part 0, bit 0 says that the author lacks its share, and bit 1 that its Bitcoin node does not keep up. In part p > 0, bit b says that the present member of index 32 (p − 1) + b has no link to the author, or does not answer its pings. A note with no bit set is left out. Two parts of epoch 0 are for operators, and no rule reads them. Part 255 has the milliseconds of a slow disk, and in its low 16 bits those of a slow Bitcoin node. Each of part 254 has the low 12 bits of an unsigned payout's number, and then the low 20 of the Unix millisecond at which the author's node took it. `Signed` has that whole time as `taken_at`, or 0.

## A member without an estimate

A member whose node has no estimate takes the last market rate that its own reports had not raised, or its mempool's floor if that is higher. Call that its guess, and call the (n − t + 1)-th highest rate that the other present members report the upheld rate. The first case that fits applies:

| Case | It reports |
|---|---|
| The guess is above the estimate. | the guess |
| That last market rate is the estimate. | none |
| The upheld rate is at least the estimate. | none, unless the guess equals it and the member's identity key is higher than that of the member who gives it |
| Otherwise. | the guess, or the upheld rate if that is higher |

Once the upheld rate has been over twice its guess for two Bitcoin blocks, it takes today's market rate as the last one.

## What a sponsor raises

No rule raises a fee. A **sponsor** does, with a child that spends the anchor output and coins of its own. It raises stuck payouts and their undone ancestors first, oldest first. It then raises stuck reshapes, while the estimates are within `max_fee_rate`, if one of these holds:

- Its work would go now. That counts as due from the reshape's planning, unless an old key signs it.
- An old key signs it, and it spends a valuable coin, or that key has one free and no pending sweep of one, or has over a hundredth of the vault in other free coins and sweeps. A move needs only be worth 4 times its fee at r.
- It is no move, holds half a piece, and requests lack coins.

A child has one output, to the sponsor's own key. No sponsor outbids a child that pays the market rate, so several sponsors pay once. But while its mempool holds half a block, a sponsor raises a stuck payout or sweep that is `fee_patience_blocks` old, whatever the estimate. A sweep without a child gets the bid. Whatever has paid one sufficient rate for 3 blocks gets twice that, up to `max_fee_rate`. With its parent of v vB, a child pays at most the sponsor's bid for v + 1,153 vB, unless an eviction takes more. That means beating both the fees and the own rate of what it evicts, as Bitcoin Core 28 to 30 demand. The child then has one coin, which the sponsor merges first if it must, and pays just that price. Against a stranger, the pair never pays more than the bid for 153/65 × (v + 65) vB. If a reorganisation returns the sponsor's own spend of a payment from the parent, the child spends that payment in place of the anchor output, and statements count its fee as upkeep. It is submitted again after each block that passes it over.

A sponsor that has not caught up with the log is not ready, but still raises the payouts of its last state that a block has passed over. It then bids by its own node's estimate, up to `max_fee_rate`.

## Pages of a snapshot

It begins with its last block's version of the rules, as a `u32`. Then comes `[Digest]`: the SHA-256 of each page, in this order: each epoch's free coins, each remembered block, accepted requests, refused ones, held deposits, balances, owners and keys. A list of how many pages each of the parts before balances has comes next. A page of accounts has 16,384 places.

- **Keys.** Account `2^31 + i` is the one at place `i` of the opening balances. Any other gets the next number from 0 when it is first credited or given an address. Each 16,384 of those keys make a page.
- **Balances** are an array by account number, of one more than the balance, or 0 if that is as at the founding. **Owners** are an array of account numbers, from address 1 on. A page's numbers are little-endian, and as wide as its largest needs.
- Places that have been set stay in the snapshot itself. When an array has more than 524,288 of them (16,384 for owners), those of one page are folded into it: the first page with any after the one that was folded last, going round.
- **Coins and requests** are sorted sets, of 48 and 22 bytes an item, which get pages once they exceed 16,384 items. Each page has the range from its first item to the next page's, and what has come or gone there stays in the snapshot itself. With over 512 such changes a page is made anew. If that leaves under 2,048 items, the page before it joins it, or else the one after. Over 8,192 items are cut into as few equal pages as hold them.
- **Held deposits** are batches of `[OutPoint, Held?]`, which are played in order, with the snapshot's own changes last. The first 2,048 of those make a batch once there are as many. With over one page for each 1,024 deposits, each such batch is followed by up to four that copy the deposits in order. The earlier pages go once all are copied.
- **A remembered block's** transactions are cut into pages of 512 KiB, if they take 128 KiB or more.
