# 221. Restarts and snapshots at four million coins

**Problem.** A signer must stay under 2 GiB and restart within 5 s, with four million coins and 20 million depositors, and a snapshot must write only what has changed. In [entry 205](205-the-run-at-full-size.md) one took 31 s, and every snapshot wrote every held deposit.

## Restarts

With 10 million depositors and 2 vCPUs, after the first row below, a restart took 4.3 s: 2.05 to read the opening balances and the snapshot, 0.8 to replay 300 blocks, and 1.4 for the table of five million addresses.

| Change | Why | Gain by itself |
|---|---|---|
| A block counts one entry for each 256 bytes | A request has about 200 bytes and takes about 40 µs to replay. An output has about 45 and takes 7. So bytes measure both | A restart after the funding replays at most 25 MB, not 180 ([bug 920](bugs/920-a-restart-replayed-millions-of-deposits.md)) |
| `snapshot_interval` is 40,000, not 100,000 | A handover doubles it, which in the run was 50 s of the log | 20 s of the log at most, by arithmetic. It costs two and a half times as many snapshots, of 26 to 28 MB each in the run |
| The interval no longer stretches with remembered requests | They have lain in pages since [entry 191](191-coins-in-pages.md). With real coins' `request_lifetime_s` the run would have stretched it to 740,000 | One rule less |
| Opening balances are hashed 2,048 records at a time, into room for all | There were two calls of the hash for each record. Beyond 16.7 million the array grew, and was copied | With 20 million depositors and one million coins, a signer peaks at 1,304 MiB. With four million it is still 1,733, against 1,791, so that peak has another cause |
| The table of addresses is built during the replay | It waited for the first scan | The shorter of the two, if a second processor is free. Not timed alone |

**The target of 5 s is missed.** With all of these, 20 million depositors, 2 vCPUs and no IFMA, three restarts took:

| After | Reading, s | Replaying, s | Ready after, s |
|---|---|---|---|
| the run | 2.5 | 3.0 | 6.0 |
| the run with one million coins | 3.5 | 2.7 | 7.7 |
| the funding of one million, which all matured at once | 3.1 | 7.9 | 11.7 |

Reading 800 MB of opening balances is mostly the zeroing of fresh memory, and the hash. Mapping the file would spare the first. Maturing and sweeping coins cost time that no bytes of the log stand for, so they should count toward a snapshot too. Neither is built.

We did not take a snapshot at each clean stop. It would help no crash, and nodes compare snapshots only at agreed positions.

## Held deposits

Anyone can make hundreds of thousands, at about 110 bytes each. They have random keys and records of any length.

| Design | Writes at 400,000, by arithmetic | Why not |
|---|---|---|
| as before | 44 MB | |
| the coins' `PagedSet`, with records of 160 bytes | 3 to 6 MB, since every page's changes stay in the snapshot | A deposit's trail has no fixed length, and 40 callers borrow a record |
| cutting the whole snapshot where its content says | 8 kB for each change | It encodes and hashes everything each time, and makes 5,000 files |
| batches of changes, with the oldest page's live records written again | as below | A block could have to pass over 200 live pages in a row |
| **batches of changes, with copies at a fixed pace** | **under 230 kB, and the new batches** | chosen |

It is `federation/src/paged_map.rs`. Once half of the pages are outdated, each batch of 2,048 changes is followed by copies of 8,192 deposits, until all are copied. So no change costs more than five batches, and the pages have at most about three times the bytes of the deposits. They are in memory too, which is the cost: 44 MB more at 400,000.

In the test, 100 new deposits beside 16,400 make a snapshot write under 200 kB. A start still builds the index of all of them.
