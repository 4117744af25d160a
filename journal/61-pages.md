# 61. Accounts in pages

## The problem

Accounts that were opened after the founding were one map, which every snapshot copied. With 20 million, a signer peaked at 2,432 MiB, each snapshot wrote 669 MB, and a restart took 5.4 s.
The targets were 1,000 MiB, 50 MB and 2 s. The keys alone are 610 MiB. A list of as many addresses' owners would have added 640 MB to both.

## The options

Only the last was built. The others' figures are arithmetic, for 20 million accounts of which 100,000 change between two snapshots.

| Option | One snapshot writes | Verdict |
|---|---|---|
| Fold all balances into a sorted file at each amendment | up to all, until someone votes | It depends on cold keys, and a fold holds two copies. |
| Sorted pages of keys and balances, rewritten when they change | 800 MB | Even traffic touches every page. |
| The same with a list of changes, folded in turn | 80 MB at the best size of that list | A changed balance drags its page's keys along. Pages must also split, by a rule that ground keys cannot steer. |
| A store on disk, such as the gateway's | little | The state machine would do I/O, its clones would no longer be free, and members could not sign the bytes. |
| **Number the accounts, and keep keys, balances and owners as arrays** | 11 MB, measured | Chosen. |

Keys are numbered in the order of arrival, so a full page of them is written once, and grinding moves nothing. An owner is an account's number: 4 bytes and not 32.
Balances are as wide as their page needs. Up to 524,288 changes wait in the snapshot, and each one beyond that folds one page, in turn. So a round of all pages, 80 MB at 4 bytes, absorbs at least that many changes, whoever picks them.
Founders' changes go the same way. They too used to grow without bound, and below the limit they cost what they did.

The price is an index from key to number, of 5 bytes an account. It is no part of the state, so each process keys its hash at random. No library table has both cheap clones and keys that lie elsewhere, so it is a persistent map of 65,536 plain buckets.
Pages are files that are named by their hashes. They need no transactions, other processes read them, and a file server can serve them, so no database is involved.

## What we got wrong

- **Filling the index one key at a time** took 1.6 and 3.0 processor seconds, in cache misses. In batches of neighbouring buckets it takes 0.75 and 0.77. That is still the largest part of a restart, and it uses one thread.
- **We first built that index for every restored state.** A wiped node holds both its bookmark and what it fetches. It now shares their pages, and indexes only the one that it uses.
- **A bad page first just made its snapshots damaged.** But all three share it, so one bit sent a node back to a log that may be pruned. Its own snapshot vouches for the page, so it now fetches that alone. A node without sources still has this weakness, which three whole snapshots did not have.
- **The benchmark first gave everyone the same balance,** which fitted in 2 bytes, and showed 889 MiB. With one rich account in each page it shows some 40 more.

## The stall of 1.1 s

It came again with the old code, as 0.66 s and 0.92 s in two runs on a disk, and not in a third run without later depositors.
We suspected the allocator, since nodes give back 500 MiB at odd moments. But those moments had no stall.
In the second run we sampled every thread's kernel stack. Each wait above 300 ms came 3 to 12 s after the snapshot began, while the replica sat in `fdatasync` for up to 0.38 s at a time.
The kernel was writing back the gigabytes of all nodes' snapshots, and a separate probe's syncs were slow in the same seconds. The first run's stall came 20 s after its snapshot, with no stacks taken and a probe that saw only 62 ms, so we have not proven that it was the same.

Snapshots are now sixty times smaller. A fetch or an upgrade still writes a whole state, so beyond 32 MiB each page is synced as it is written. We did not measure what that gains.

## A wall in the gateway

With a million deposits, a page of held ones took 0.6 s, and the benchmark could not list them. Two thirds of the gateway's time went to reading and checksumming files, which points to tables' filters that are too large for the store's cache.
With partitioned filters and indexes, a page takes 27 ms. The store keeps the options that it was made with, so an index from rules 2 gains only once it is rebuilt.

## The benchmark

Twenty million transfers would take the log hours. So the benchmark makes them on the opening state, and gives all nodes that as a bookmark of block 1. All else goes through real processes, and the usual checker judges the history.
The idle log is that of a second, small federation, since only a genesis file can set Bitcoin's pace.

The table's runs had 20 million later depositors, 3-of-4 signers, folders in memory, and a host with a load average of 100 to 400. So trust the sizes, and not the times.

| Run | Peak, MiB | Snapshots, MB | Restart, wiped, s | Longest wait; at a snapshot, ms |
|---|---|---|---|---|
| equal balances, unbatched index, 1 rotation; stopped in the listing | 889 before the restart | 9.5, 11.8, 14.1 | 15 together | not reached |
| 1 rotation | 935 | 11.3 | 2.2, 4.8 | 5,885; 179 |
| 1 rotation, 100,000 dust, an address each | 1,145 | 11.7 | 19.3, 18.1 | 229; 127 |
| 40 rotations, with four ledger blocks a second | 992, and 920 before the restart | 8.7, 12.9 | 4.0, 8.5 | 175; 175 |

The second run's wait of 5.9 s is unexplained. Its load began as soon as the dust had settled, so the gateway may still have been indexing. The later runs wait for that and had no such wait, but needed under a second for it.
The dust cost a signer 8 MiB in the second run, and 25 in the last.
Snapshots grow by 2.2 MB each with the requests that the state remembers, until those expire. Those are not in pages, and nor are coins. With addresses, a restart is mostly the signer's table.

One later run, `bench growth --rotations 1 --snapshots 1` at `59b84f68`, had its folders on a disk, and 16 vCPUs of a host that ran only one other benchmark. **We killed it at our limit of 316 s, ten seconds into the checker, so it gave no report and no verdict.**
By its progress lines, signers had 885 MiB before the dust, and had reached 900 after the snapshot, which wrote 11.3 MB. The million deposits took 26 s to send and 27 to list. From the restart, through the wipe, to the checker's start took 12 s.

Coins were already in a snapshot only once, since the new fees removed the second pool.
