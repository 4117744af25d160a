# An idle log, and bounded disks

## The problem

An idle log grew by 265 MB a day: ten empty blocks a second, and a report from each member every 5 s. A hundred members' reports would have added 260 MB. A replica could be pruned only after a vote with
cold keys, and a gateway not at all.

All figures are from debug builds on four cores of a host with a load of 30 to 270, so trust sizes more than times.

## The idle log

| Option | Verdict |
|---|---|
| no empty blocks | Not built. Uptime, expiry, presence and "the log stands still" all go by blocks, and each would need a new proof of life |
| a longer `idle_interval_ms` | Not built. It must stay under the leader's timeout, so a dead leader would cost a payout seconds |
| leaders skip their views | Not built. The log stays short, but replicas still sync ten votes a second, and a skipped view is the sign that stretches timeouts and stops early proposals |
| **stop the engine's clock** | Chosen. The engine already had a clock of its own. It sees the old pace, so no timeout changes, and an entry starts the clock again |

Blocks are 2.5 s apart because readers call 5 s a stall, and a signer repeats a report after 3 s.

For reports, a longer `presence_ms` would have kept payouts going to a dead committee for minutes. So only idle time counts for less, and a signer that misses a peer wakes the others. Sheets set the floor: the released client takes a proof
for two minutes, so there is one every 80 s. With a ledger block each second there is nothing to save, so only slow ledgers do this.

| One run each, with the miner stopped | Blocks a second | MB a day | Cores: signer, replica |
|---|---|---|---|
| before (a release build): 4 signers, 4 replicas | 9.7 | 265 | 0.011, 0.055 |
| resting blocks alone, on a devnet's parameters | 0.41 | 21.2 | 0.010, 0.035 |
| and rare reports, with Bitcoin's `block_interval_ms` | 0.40 | 10.8 | 0.008, 0.027 |
| the same with 16 signers and 7 replicas | 0.40 | 17.2 | 0.009, 0.027 |

A report takes 150 bytes. So 100 signers and 7 replicas come to 31 MB a day by arithmetic, and to about 36 with two reports for each of Bitcoin's blocks. A signer syncs once a block. Its processor time did not fall: most of it is on the threads
that serve polls and ask replicas for their heads.

The first request after a rest was answered in 21 to 136 ms, and one 1.5 s later in 17 to 203 (eight of each). With the timing for regions, but no delay, they took 22 to 146 and 43 to 204. The price is that a signer that restarts waits for the next block: 1.7 s, where it was 0.3.

## Ends by size

`Succession` must find the same ends without the money, so the rule can use only bytes, ceremonies, activations and checkpoints.

- Counting signed checkpoints would have left `State::apply` as it was. But junk and large statements count for nothing there, so liars could make a volume of any size.
- Members could say when a volume is full, and they know when a sweep is over. That is a new statement, and a new duty.
- **Counting bytes** won. A retirement depends on money, so "during a handover" became a ceremony and the day after its activation, in which the valuable coins move.

A volume also needs a signed checkpoint. Otherwise a lying leader could fill volumes while the signers are down, and their two volumes would reach back to no signed snapshot.

An end stops the log for 399 to 732 ms (six ends at 50 withdrawals a second; the longest wait was 927 ms). Replicas vote again 70 to 190 ms after they learn of it. We take the rest to be dialling, since the library waits a view's time after a call that comes too early.
To keep the links across volumes would mend that, and was not tried. So a handover that writes more than 2 GB can still meet such a pause.

## Pruning

Signers used to drop all but two volumes unasked. With ends by size, that would have left the replicas with the only copies of a federation that had never chosen to prune. Now they wait until f + 1 replicas have archived a volume.
So that this is soon, a replica archives at once, and prunes only near its limit.

For the gateway, an index for each volume would make deletion free, but every read would visit all of them, and `index-5` must stay readable. A compaction filter ignores snapshots, so a read in progress could lose a record. We chose mark and sweep, with one
table of rules in an order that may be cut short anywhere. It reads the whole index, and needs room for a second copy.

At 1,000 withdrawals a second and volumes of 4 MB, a replica with a limit of 80 MB peaked at 73, and a signer at 22, while the archive grew to 103. The gateway passed its 200 MB, with 221: the store deletes replaced tables only at its next flush, and we had left no room for its memtable.
With both mended, and 192,014 withdrawals at 800 a second, it peaked at 140 of 150 MB and a replica at 37 of 40. The checker passed, and so did the audit.

A run between those two shared its cores with four other federations, and a third of its requests expired. Its limits held. Its checker failed, and the twenty violations that it showed were all deposits that the gateway had pruned.

## Tests that changed

| Test | Was | Is | Why |
|---|---|---|---|
| `a_signer_that_starts_from_a_snapshot_fetches_the_last_two_volumes_and_keeps_no_more` | volume 0 goes when volume 2 opens | it stays until it is archived, and then goes | the rule changed |
| the simulator's log | an empty block every 400 ms | every 1 or 2.5 s while the state allows it | as the replicas do |
| the checker of amendments | each volume needs a motion that names the one before | or it ends by size, and keeps the parameters | the rule changed |
| uptime in both Python checkers | one cap | a second cap while idle | the rule changed |
| the recorder | a gateway may lack only what lies before a bookmark | or before its `history_after`, if it has a `disk_limit_mb` | it took a pruned list for a wrong one |
