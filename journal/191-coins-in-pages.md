# 191. Coins in pages

## The problem

With four million coins and 20 million depositors, on real machines, every snapshot wrote 164 to 168 MB, and a signer peaked at 1,787 MiB. [Entry 61](61-pages.md) had put only accounts in pages.
Three parts grow in that run: free coins, the inputs of the sweeps in the 65 blocks that a rewind needs (up to 50 MB, by arithmetic), and the marks of decided requests (22 bytes each).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Cut the snapshot's bytes where their contents say | It covers every part, and needs no new type. But each snapshot would still encode and hash everything, and a start would build the same trees. |
| Keep the tree, and pages beside it | A coin would be in memory twice. |
| Small pages, copied at each change | Thousands of files, and deposits of random amounts touch them all. |
| **Sorted pages, each with a few changes** | Chosen. |

A set is its pages, with each change turning one item on or off (`federation/src/paged_set.rs`). A page of up to 8,192 items is made anew after 512 changes, so whoever picks them gets at most 768 bytes written for each, and a search skips at most 512 items that have left.
The encoding is the plain list of changes. So **a snapshot of rules 4 is already a set without pages,** and needed no conversion but an empty list. Its first change makes the pages.
A settled block never changes, so a large one is encoded once, into pages, and decoded only for a rewind.

**We first paged every set above 512 items.** Nine tests of the follower failed, four of them since they copy a snapshot as one file, as an operator of a small federation might. A set now has no pages up to 16,384 items, like the accounts.

## What it gains

[This test](191-explore.patch) paid four million coins to the state machine alone, which merged some meanwhile. It is one run of a development build on an overloaded host.

| Snapshot | Coins | Its own bytes, MB | New pages, MB | Encoding and hashing, ms | Decoding, ms |
|---|---|---|---|---|---|
| the first | 3,374,162 | 5.4 | 163 | 248 | 141 |
| after 200 withdrawals, and merges of 207,000 coins | 3,167,217 | 5.1 | 8.6 | 21 | 166 |
| four in a sweep, each after about 53,000 coins | 3,109,490 to 2,952,050 | 4.8 to 5.0 | 2.3 to 2.7 | 14 to 18 | 114 to 145 |

Real processes ran once too, in that build and on four vCPUs of that host: `custody devnet up --signers 4 --replicas 1 --gateways 1 --coins 4000000 --depositors 20000000 --set block_interval_ms=250 --set snapshot_interval=1000`. The depositors were founders, and nobody withdrew.

| A signer | |
|---|---|
| its peak, through the funding and the first 1.2 million coins of a sweep | 1,158 to 1,171 MiB |
| from `kill -9` to `/readyz`, three times, less half a second that we waited | 3.3, 3.1 and 3.3 s |
| a snapshot at rest wrote | 6.8 MB |
| one in the sweep | 20.8 and 20.5 MB |
| one in the funding, with some 200,000 coins of random amounts since the last | **52 to 131 MB** |
| applying a block, at the mean | 1.2 ms |

A coin now takes its 48 bytes in memory. A flood of deposits still rewrites most pages, since it touches them all. The peak is not comparable with the 1,787 MiB above, whose run had withdrawals and a storm.
Snapshots are taken from a shared state on another thread, as before, so the follower waits for none.

## What is left

- Every snapshot still writes each page's changes, the pending transactions, young coins, and all held deposits.
- Each settled block passes over the ordinary coins under frozen keys. A key retires only once it has none, so they come from a rewind or a late transaction.
- A rewind passes over all free coins, and the alarm `deposits_stranded` over all held deposits when it is asked for.
- A page of coins is shared by a node's snapshots until it changes. If it rots after every source has dropped it, the node must fetch a newer snapshot or replay.
- A source drops a changed page three snapshots later. So under load a wiped node must fetch the pages that change, which come first, in about half a minute. It tries three snapshots, keeps what it has got, and then replays. That was not played at full size.
