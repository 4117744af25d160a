# A hostile review of the edges: bulletin, gateway, operator's commands and ledger

Someone who wrote none of the code read what the reviews of [the state machine](review-of-the-state-machine.md) and of
[the nodes](review-of-the-nodes.md) had left out, with the powers that `SECURITY.md` grants. It was one short review, and is no
audit.

**Read:** `bulletin`, `keys`, `chain`, `operator`, `gateway` with its dashboard, `follower`, `service`, the ledger's model, and
the new batch check with its affine buckets. **Not read:** the ledger's server and store, and the inside of `commonware`.
**Tried:** about 60 odd calls to a gateway and a ledger, from a client that shares no code with ours.

No way was found to spend a coin twice, to make a cold key sign what it is not shown, to pass a forged export, or to get a wrong
200, 409 or 422 from an honest gateway. **One member could kill every replica, and the network could send a deposit to a retired
key.**

## Found and fixed

Each has a test that failed first. The fixes are `cefe93a`, `62effc7` and `ae7c075`.

| Attack | Before | Fix |
|---|---|---|
| **Idle connections to the metrics port**, which every member must reach for snapshots. The client port was bounded; this one was not. | Under a limit of 1,024 open files, as many connections made the engine panic at its next vote. With two replicas hit, the log had not grown after 180 s. | Every metrics port takes 128 connections, and closes idle ones. A gateway's limit also stays below its open files. The separate count of downloads went. |
| **The network repeats old heads.** Blocks were certified, but "this is the newest" was anybody's word. | With the log at 20, a client took it to end at 10. So a gateway would hand out a retired address as `caught_up`, and `account deposit --genesis` would confirm it. | A replica signs its head with the asker's challenge. |
| **A wiped replica is cut off**, or fed old heads, just after it starts. It took silence for a log that stands still. | It began to vote, with no memory of its votes, while the others went on. | Only signed answers from the rest of a quorum show a standstill. |
| **A gateway's clock is wrong.** It called an account unknown once the log's time had passed its own. | An hour slow, it said 400 without waiting for a newer block. An hour fast, it kept saying 503 (seen by hand; the test first failed on the slow one). | It waits to pass the head that the replicas name after the request came. |
| **Escape codes in a file** reached the cold machine's terminal through the error that quotes it. A gateway's words took the same way. | An error could wipe its own line, and print another. | Errors go through the same filter as results. |
| **A piped core dump** ignores the limit on its size, and an abort or a bad access still makes one. | All of a signer's memory was to be included. (The test reads the setting; no dump was made.) | `coredump_filter` is 0. |

**Why sign heads.** Comparing the newest block's time with the reader's clock needs no new format, but then a signer or gateway
with a wrong clock stops working, and the readers were built to need no clock. Asking that the log be *seen to grow* does nothing
against an attacker who plays history back slowly. Signing costs each reader 13 checks a second, and the replicas as many
signatures. We did not measure that. Neither alternative was built.

The relay that lies in `liars.rs` now signs the heads that it alters. Otherwise its false head would fail on the signature, and
the check of its certificate would go untested.

The two tests of the wiped replica first waited for 400 blocks, as a way of waiting ten seconds. Both failed once, at a load average
of 250. We kept only the end of that run's output; it fits a disk so busy that 400 blocks took over two minutes. They now wait by
the clock, and cut the network when the replica's marker shows that its first survey is done, where they had guessed a second.

One member could also fill the replicas' queue for ceremonies and reports with well-signed junk. Half of each queue is now kept
for authors that have nothing waiting.

## Suspected, and disproved

| Suspicion | Why not |
|---|---|
| After a power cut, the index's old journal shadows a newer table, and leaves a hole or a crash loop | `fjall` syncs the journal before each flush, and skips what is flushed |
| An open motion outlives its committee, and its proposer's index crashes every gateway | activation voids all motions |
| A collision among the state's 80-bit marks makes a gateway call a paid request expired | the index has the whole key, and a request that collides is never decided |
| An export that starts late, is cut short or has lost its certificates passes | the auditor counts from 1, and the header's end must be reached by a certificate |
| A report with an over-long variant number slips into a wiped node's succession | it can, but fewer than t reports change nothing there |
| A replica's key with a torsion part lets its owner reuse another's votes | the challenge covers the key's bytes |
| A motion's file shows one thing and signs another | the id is the hash of all that is signed, and the cold machine prints from the same value |
| Names or reasons inject markup into the dashboard | all is set as text, under a content security policy |
| A wrong hint or a doubled point splits the batch check from the single one | a hint must be the one even root; equal and opposite points have their own cases |
| The ledger takes something of ours that Core would not | from what we know of Core, with no daemon to ask, its limits on weight, dust, clusters and signatures match or are stricter. It is kinder in three ways: it returns every disconnected block to the mempool, expires nothing, and drops its fee floor at once. `sim_evict` stands for the first two |

Upper case, escapes, extra fields, chunks, HTTP/1.0, amounts of 0 and 2⁶⁴ − 1, and ids from 1970 and from the end of time all got
the answers that the interface gives.

## Left open

These come from reading, but for the last. [A later round](14-log-flow-control.md) reproduced and fixed the log's stopped clock, "final"
and the index's rot, and bounded the entries that the log can carry.

- **The log can carry more than followers can check.** A lying replica can fill each of its turns with 1 MiB of junk, or of its own
  account's requests, which cost nothing when they are refused. By arithmetic that is up to 7,000 signatures ten times a second at
  every node, and 900 GB a day on each replica's disk. A depositor with many accounts can do nearly the same. Voting only for
  well-signed entries would not stop it. That takes a price on refusals, or a way to remove a replica.
- **A lying replica can stop the log's clock for a second**, again and again, by stamping its block as far ahead as is allowed.
  Batches close by that clock, so payouts wait up to that second more.
- **The log's clock never comes back.** If a quorum of replicas' clocks jumps a year ahead, then once they are put right every
  request has expired, and no batch closes, for a year.
- **A gateway's 422 is that gateway's word.** A liar can say it and pass the request on, and a depositor who signs anew pays twice.
- **"Final" is not signed.** An attacker who can *forge* packets can tell a returning replica that its marker is final. It then
  votes from the head at its start, in a view that it may have voted in before.
- **Rot in the index.** If the store drops the damaged end of an older journal and reads on in the newer, the index has a hole,
  and would call a paid request expired. A crash cannot cause that. Delete the index of a disk that has shown errors.
- 128 idle connections now keep others from a metrics port, 30 s at a time. A wiped node then replays from genesis.
- While the log stands still, `audit` of the live log gives up after 20 s. An export [no longer does](mending-what-was-left-open.md).
- A client that closes its sending side before the answer comes gets none, and must send again.
