# The gateway's index never syncs, and never starts late

## The problem

The state machine remembers a request only until it expires, and says nothing when one is repeated. Yet a client that
sends the same request a year later, to any gateway, must get the same answer. The dangerous answer is `422 expired`. It
means "this will never be paid", so the client signs a new request. Said of one that *was* accepted, it pays twice.

So a gateway may say `expired` only if it has seen every block up to one past the expiry, and no decision among them. The
index must have no holes, after a kill, a power cut or a lost disk, and must take 5,000 withdrawals a second.

## The decision

The index is a function of the log, so it needs to be a **prefix**, not to be durable. Each block is one atomic batch in
one keyspace, together with the index's position. A restart reads that position, and tells the follower to start no later,
whatever snapshots it has. Then losing the end of the index costs a replay and nothing else, and the gateway never asks
for a sync. The test zeroes parts of the store's journal, and checks that a whole number of blocks is left.

- *One keyspace, not one for each table.* The store flushes keyspaces separately. With one, we need not reason about
  which of them a power cut left ahead.
- *A new request does not read the index.* The state knows every decision that has not expired. So the way to the log is:
  parse, verify one signature, look at the state, append.
- *The answer waits for the index's write.* We could answer first, but then a client could get 200 and read 404. The write
  takes 0.4 ms at 5,000 a second (below), and is not on the way to the ledger.
- *Events are streamed from the index, the live ones too.* A broadcast channel would need a seam between replay and live,
  and a rule for slow clients. Pulling pages needs neither.

## Which store

The time to write one block of 125 withdrawals (25 ms of traffic at 5,000 a second), over 4,000 blocks, in ms. Run
`cargo run --release -p gateway --example stores` at `d187706`. Two runs on 32 vCPUs (Xeon at 2.3 GHz) with a load
average of 180 to 400 from other work, so only the medians and the order mean much.

| | p50 | p99 | max |
|---|---|---|---|
| `fjall`, never synced | 0.39, 0.37 | 8.5, 4.5 | 88, 95 |
| `fjall`, each block synced | 2.1, 1.5 | 11, 11 | 110, 123 |
| `redb`, synced once a second | 1.2, 1.2 | 170, 77 | 973, 102 |
| `redb`, each block synced | 5.7, 4.9 | 63, 64 | 240, 344 |

We built the index on `fjall` first, since keys that begin with an account are random and a B-tree rewrites a page for
each. The table came afterwards, and times the stores alone. Any row would keep up on average; `redb`'s syncs would hold
up several blocks' answers.

We had planned to sync once a second in the background. `fjall` holds its journal's lock while it syncs, so that would
have stalled the writer all the same, and it turned out to buy nothing.

## The whole gateway

`custody devnet up DIR --signers 4 --coins 40000 --depositors 200000`, then
`custody bench handover --attach DIR --steady SECONDS --rate 5000`, with one gateway, on the same busy machine.

| | 30 s, load average 220 to 250 | 120 s, load average 160 to 470 |
|---|---|---|
| Accepted | 151,451, with no 503 | 433,726, with 159,000 503s: **it fell behind** |
| Promises | kept | kept |
| p99 wait for the ledger | 1.0 s | 42 s |
| The gateway's CPU for each | 0.18 ms | 0.26 ms |
| Its peak memory | 530 MiB | 870 MiB, with 12,000 connections open |
| The index on disk | 148 MiB | 706 MiB |
| Ready again after `kill -9` | 1.2 s | 1.9 s |
| Ready again after a wipe | 4.3 s | 15 s |

In the second run the machine had ten or more runnable threads for each core, and the load generator itself sent up to
34 s late. A rebuild takes about 30,000 withdrawals a second, signatures included, so the index is not the limit.

## What it costs

- A wiped gateway replays from genesis, since a snapshot holds no old decisions. The design allows a gateway that starts
  from a snapshot and says 503 to older requests. We did not build that second mode: it would have to tell "never decided"
  from "decided before my time" in every read, and copying another gateway's folder does the same job.
- The index grows by 1 to 1.7 kB a withdrawal, for ever. Most of that is events, which are kept as JSON.

## An unknown account

`400 unknown_account` is wrong if another gateway has just shown the account's first deposit. "Caught up" does not rule
that out, as it allows two seconds of lag. So the gateway first waits for a block that was made after the request arrived.
With that wait taken out, the test of a paused gateway failed in two runs of four.
