# The gateway's answers are for good: an index that is a prefix of the log, and a strict API

## The problem

The state machine remembers a request only until it expires, and says nothing when one is repeated. Yet a client that sends the same request
a year later, to any gateway, must get the same answer. The dangerous answer is `422 expired`. It means "this will never be paid", so the
client signs a new request. Said of one that *was* accepted, it pays twice.

So a gateway may say `expired` only if it has seen every block up to one past the expiry, and no decision among them. The index must have no
holes, after a kill, a power cut or a lost disk, and must take 5,000 withdrawals a second.

## The choice

The index is a function of the log, so it needs to be a **prefix**, not to be durable. Each block is one atomic batch in one keyspace,
together with the index's position. A restart reads that position, and tells the follower to start no later, whatever snapshots it has. Then
losing the end of the index costs a replay and nothing else, and the gateway never asks for a sync (`74eb86b`). The test zeroes parts of the
store's journal, and checks that a whole number of blocks is left.

- *One keyspace, not one for each table.* The store flushes keyspaces separately. With one, we need not reason about which of them a power
  cut left ahead.
- *A new request does not read the index.* The state knows every decision that has not expired. So the way to the log is: parse, verify one
  signature, look at the state, append.
- *The answer waits for the index's write.* We could answer first, but then a client could get 200 and read 404. The write takes 0.4 ms at
  5,000 a second (below), and is not on the way to the ledger.
- *Events are streamed from the index, the live ones too.* A broadcast channel would need a seam between replay and live, and a rule for
  slow clients. Pulling pages needs neither.

## Which store

This is the time to write one block of 125 withdrawals (25 ms of traffic at 5,000 a second), over 4,000 blocks, in ms. Run
`cargo run --release -p gateway --example stores` at `d187706`. We made two runs on 32 vCPUs (Xeon at 2.3 GHz) with a load average of 180 to
400 from other work, so only the medians and the order mean much.

| | p50 | p99 | max |
|---|---|---|---|
| `fjall`, never synced | 0.39, 0.37 | 8.5, 4.5 | 88, 95 |
| `fjall`, each block synced | 2.1, 1.5 | 11, 11 | 110, 123 |
| `redb`, synced once a second | 1.2, 1.2 | 170, 77 | 973, 102 |
| `redb`, each block synced | 5.7, 4.9 | 63, 64 | 240, 344 |

We built the index on `fjall` first, since keys that begin with an account are random and a B-tree rewrites a page for each. The table came
afterwards, and times the stores alone. Any row would keep up on average; `redb`'s syncs would hold up several blocks' answers.

We had planned to sync once a second in the background. `fjall` holds its journal's lock while it syncs, so that would have stalled the
writer all the same, and it turned out to buy nothing.

We then ran one gateway and four signers at 5,000 withdrawals a second, on the same busy machine.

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

In the second run the machine had ten or more runnable threads for each core, and the load generator itself sent up to 34 s late. A rebuild
takes about 30,000 withdrawals a second, signatures included, so the index is not the limit.

## What failed

**A damaged disk could leave a hole.** We zeroed the end of one of the store's journals, with a newer one behind it. The index opened,
claimed the newest position, and lacked the decisions in between, so it would have called them expired. Each block now leaves a key, and a
start counts the last two million. An index that lacks one is rebuilt (`84126ee`). The count took 0.53 to 0.59 s, and takes 0.17 s on four
threads (`56614f3`). We cannot count only when there are two journals, since a start that is killed after the store has merged them would
hide the hole for good.

**An account can look unknown when it is not.** `400 unknown_account` is wrong if another gateway has just shown the account's first
deposit, and "caught up" allows two seconds of lag. Without a wait for a newer block, the test of a paused gateway failed in two runs of
four. Our first wait went by the gateway's own clock, so a slow clock skipped it and a fast one never ended it. The gateway then waited to
pass the head that the replicas named after the request came (`62effc7`). Now it [goes by their votes](bugs/18-the-past-as-the-present.md), as every read does.

## Each withdrawal is kept once

The index kept each event as JSON, so it held a withdrawal five times: as its decision, and in the events that accept, plan, broadcast and settle it. Now the first event *is* the decision, in binary, and the other tables point
to it. A payout is kept once too, without its payments, and the events are put together when they are read. The store also compresses its newest tables, and not only the old ones.

Bytes for each withdrawal, with [the same runs as the replica's](38-archives-and-pruning.md#what-a-disk-holds), one of each. *At rest* is after a full compaction, as nearly all of an old index is. *On disk* is the folder's growth in those two minutes,
less snapshots. That is mostly the store's journal, which stays under 128 MiB.

| | At rest, 50 a second | At rest, 1,000 | On disk, 50 | On disk, 1,000 |
|---|---|---|---|---|
| every event as JSON (`bc88275`) | 668 | 528 | 1,211 | 843 |
| decisions once (`3f5f419`) | 333 | 195 | 595 | 434 |
| payouts once too (`ccf9f50`) | 289 | 191 | 517 | 427 |

The last two rows include 55 bytes for the sheets that proofs are made of, which the first did not have. Sheets add 18 more when a request expires, which these runs were too short to see.

We first meant to compress each block's events with Zstandard. On the recorded events of the slower run, that took 951 bytes to 351, or to 260 with a dictionary. By our estimate that would just have halved the journal, but not the index at rest, where
the store's own compression had already removed most of the repetition. Hex keys do not compress by more than half, so the gain had to come from not repeating them. The price is that a reader of old events costs a look-up for each payment.

## The API refuses what it does not understand

`GET /v1/deposits?account=X` returned everyone's deposits, since an unknown parameter was ignored. A bridge that was built on it would have
credited them all to X. We made the choices below by argument (`15ee8fb`).

`deny_unknown_fields` on each query type misses the routes that have no query, and the next one that someone adds. One layer checks every
API route against the schema instead, so the schema cannot drift from what is taken. The dashboard's files and the probes are left alone, as
links and scrapers add parameters of their own.

The gateway had its own shortened copy of three events, which the schema could not be derived from. The state machine's `Event` now
serialises that way itself, and the schema is derived from it. The JSON is unchanged. CI validates the schema with a third-party validator,
and holds one event of each kind from a live rotation against it.

CORS is open to every origin, for reads only: all that they show is on the public log, and no call carries credentials.

Half of all typos in a hex key are keys too, and a deposit to one is lost for good. Accounts are now shown in bech32m, which catches any
four wrong characters. Accepting hex as well would have left the hole open, so the two commands that direct money to an account take it only
as `hex:…`. Commands that only read take either form, as does the API, whose answers stay in hex.

## Does it still stand?

Yes. A decision in the index now also holds the price that was paid or asked, so a repeated request gets the same [price](31-prices.md) too. An honest
gateway's answers are for good, but a client cannot tell which gateway is honest, so it [asks them all](23-client-and-overload.md). The index has these costs.

- A wiped gateway replays from genesis, since a snapshot holds no old decisions, unless its operator gives it a [bookmark](39-bookmarks.md). It then says 503 to older requests.
- The index grows by 190 to 290 bytes a withdrawal, until the gateway is replaced by one with a bookmark.
- The store still syncs its journal under its write lock at each flush. At 5,000 a second that did not show: no request waited over 330 ms.
