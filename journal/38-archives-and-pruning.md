# Archives and pruning: a folder that every reader prefers, and a command that only an operator can give

## The problem

A replica kept every block for ever, which is about 1 TB a year. The log is now a series of volumes, so a finished one can go. But many still need old
blocks: an auditor, a wiped gateway, a node that was down, and a signer that must see the log extend its [anchor](16-anchor-and-restarts.md). None of them may be left with no way on,
and the adversary must not be able to cause a deletion.

## Who decides to delete

We weighed these on paper, and built the last.

| A volume is deleted | Why not |
|---|---|
| once the next has finished | two quick amendments would delete what nobody has copied. A replica cannot see archives |
| once two archives say on the log that they hold it | a new statement, and new state, for a claim that liars can make too. It would take n − t + 1 of them to mean anything |
| by a vote of the custodians | they cannot check each other's disks either, and one bad vote would empty every replica at once |
| **by each replica's own operator, with the archive's file in reach** | chosen (`1fb03f5`) |

`custody log prune` reads the whole file, with every certificate, and checks that it ends with the block that the next volume goes on from. It also waits for a snapshot after that block,
so that a node which has only just stopped does not need the archive. Seven operators decide apart, so one mistake costs one copy. The command leaves a number in a file, which the running
replica looks at each second. That spares us a control port, and a restart.

## The way back

The archive is a folder of ordinary exports beside the genesis file, and the one type that reads the log by position prefers it to the replicas. So the audit, the export, the search for a snapshot,
the anchor's check and a lagging node all got their way back from the same code, and none has a setting for it.

A signer that stopped in a pruned volume needs only that volume's file, since the state names the last block of each. We looked for a way without even that: let it skip its anchor for a snapshot that a threshold has signed.
That is safe while the committee is the same, but a fork could have activated a *new* committee whose members never signed on the other branch. Their word would carry the old signers over, to sweep coins that they had already spent. So it waits.

An audit can save what it knows, and go on from there. It saves its own snapshot and its own records, and believes nobody's bookmark. With 960,000 withdrawals on the log, an audit took 10.3 s, and the next one 0.8 s (one run).

## What failed

**One idle client kept a pruned volume on the disk.** The files were deleted, but each connection held them open, so anyone could have kept the space in use until the replica restarted. Our first test had no client.
A volume's connections now end with it (`efd81a0`).

**Replicas disown a volume that they have pruned,** in the same words as another federation's. A first start took that for a wrong genesis file. It now skips the question if it has an archive or a bookmark, and otherwise names both causes.

## What a disk holds

Bytes for each withdrawal, from `custody devnet up --signers 4 --replicas 4 --coins 4000 --depositors 100000` and `custody bench handover --attach DIR --steady 120 --rate N`, with one run of each. They include the founding.

| | 50 a second | 1,000 a second |
|---|---|---|
| a replica's log, before (`bc88275`) | 477 | 235 |
| the same, after (`ccf9f50`), until it is pruned | 467 | 235 |
| the same, once it is pruned | 0 | 0 |

The archive's files hold the same frames as the log, and grow for ever. With 64 signers, their reports add about 15 kB a second, whatever the load. [The gateway's figures](22-gateway-index.md#each-withdrawal-is-kept-once) are with its index.

## Does it still stand?

Yes. These are its costs.

- Disks are bounded only by the operators' routine. Nothing ends a volume or raises an alarm when a disk fills.
- A new or wiped replica asks for every pruned volume, and warns that each stands still, until its operator runs `prune` there too.
- A file of the archive has no index, so a reader that starts in its middle verifies the part before.
- An audit's progress keeps every coin that was ever spent, since that is how it checks P1.
