# Fault tests: a simulator, chaos on real processes, fuzzers, and two checkers that are shown to fail

## The problem

The bugs that worry us need two or three faults to meet inside a phase that lasts a fifth of a second. A run on real processes takes tens of
seconds, and never happens the same way twice. And a test that passes says little unless we know that it can fail. This entry has the design
of each kind of test. [verification.md](verification.md) has what they found, and every run.

Two rules hold for all of them. A new fault gets a profile of its own, so that old seeds keep their scripts and still meet the bugs that
they once found. And when an author changes a test, someone else checks that it is as strict.

## One history checker

Benchmarks, chaos and the simulator all need to know whether a run kept the five promises. One checker serves them, as a pure function of
plain data (`0d1fd4a`). There were three things that it could believe.

1. *The gateway's API and the ledger alone.* That is what an outside client has. It cannot judge P2, since the dealings are only on the log,
   and it cannot tell a payout that custodians let pass from one that was lost.
2. *A replay of the state machine.* That is the audit. It finds a tampered log, but a bug in the state machine replays with it, and agrees
   with itself.
3. *The log's entries as facts, and the state machine's events as claims.* Chosen. The checker derives each key from the dealings, each
   deposit's fate from the chain and each balance from a sum, and only then compares. It has its own memo parser. It does share the
   `threshold` crate and the check of an entry's signature, so a bug in those is not caught here.

**The confirmation depth leaves no trace.** Afterwards, a block that settled one block early looks like any other. Header times count whole
seconds, and the tips in members' reports are the word of the code under test. So the recorder asks the ledger for its tip each time that it
sees a block settle. It uses the highest tip so far, or a shallow reorganisation would frame the federation. A late question can miss a
violation, but does not invent one. Against a real history, raising the depth by one is caught.

**A rejected transaction counts only if it is really signed.** P1 covers spends that the ledger turned down, but anyone can submit one of
our coins with a junk witness. So the checker verifies the signatures of those that were never taken.

Histories written by hand would only test our idea of a history. So the checker's test records one real handover, and falsifies it in 33
ways. Each must be reported under the right promise and in the right words, so that one broad check cannot cover for a dead one.

## The simulator

We could have run everything on a deterministic async runtime, consensus and sockets included. But every node would then verify every
certificate and entry, and our shells use Tokio and threads directly. So the simulator (`355a380`) runs only the synchronous cores,
unchanged and with real cryptography.

Each block of the log is applied once, and all signers share the state. That is what makes a seed cost 0.29 s of CPU for 21 simulated
seconds. It would hide a state machine that differs from node to node, so the log goes on from a restored snapshot whenever one is due, and
at the end a replay from genesis must give the same bytes.

**Lies wrap the signer; they are not in it.** A `Liar` changes the honest core's inputs and actions. The duties hold no line that lies, and
the simulator and real processes tell the same lies. Cargo merges the features of whatever it builds together, so a simulator that simply
depended on `misbehave` would put the lies into the `custody` that `cargo build --workspace` makes. The crate is therefore empty unless that
feature is asked for.

**We count what a run reaches.** The first 100 seeds passed, with about 200 lies taken up. The counts showed that **not one dealer had been
excluded for a bad dealing or share**: a signer that turns liar during a ceremony has dealt already. Since then, in six seeds of ten, the
corrupt members lie from the start. Later, 10,000 seeds had a bad share found after activation only 5 times. One severe seed in eight now
pairs bad shares with sleeping members: 21 times, and 22 keys changed by a late complaint.

Ordinary seeds have too few stand-bys, and liars that do not agree, so they missed that liars could keep a key from being proven. *Sieges*,
in which n − t members of a large committee tell the same lies, found it (`9427811`). And the first 10,000 seeds at `e828a1c` all passed
with a bug in the ledger still in, so a clean run is evidence and not proof.

To show that its checks can fail, one patch plants bugs behind environment variables, and `lab/simulator/plant-bugs` demands a report that
names the right promise. The first twelve were all caught at once, by seeds from 0 to 187. Planted bugs go stale, too: one planted nothing
once several members could lead.

At `d30f084`, 10,000 seeds played 58 hours in 2,906 s of CPU, with 15,435 handovers, 265,425 withdrawals and 2.7 million partial signatures.
The longest wait with at most n − t faulty members was 17.9 s.

## Chaos

The simulator covers the duties and the state machine. It has no sockets, no consensus engine, no files and no scheduler, and those are
where restarts go wrong. [`custody chaos`](../docs/testing.md#chaos) covers them (`9d03ac9`).

**It uses relays of our own, and not packet filters.** Filters and network namespaces need privileges that a contributor or a CI runner may
lack. The price is that a cut looks like a silent peer, and that every link costs file descriptors: all pairs of 67 signers would need
22,000, and our hosts allow 20,000. So at most 16 signers are exposed to faults of the network.

**Faults wait for the log to show their phase.** Healthy members finish a whole ceremony in about a second, so faults at random times would
seldom meet one. Even a trigger needs time to kill a process, so entries are delayed by up to 400 ms while a ceremony runs. Of 9,278 faults,
9,064 were in place while the log still showed the phase that they were aimed at.

| Code | Seeds | Passed | Faults |
|---|---|---|---|
| just before `98fa72d` | small 1–140, medium 101–124, full 1–30 | 191 of 194 | 4,998 |
| `98fa72d` | small, 90 from 1001 on, in six mixes of 3 or 4 kinds, some with small blocks, 2 s deadlines or 200 requests a second | 90 of 90 | 2,520 |
| just before `8e2d193` | full 1–9, 15, 31–40 | 19 of 20 | 278 |
| `f07d2e8` | small 1–40, medium 101–108, full 2, 3, 6, 12, 15, 22, 41–44 | 57 of 58 | 1,482 |

No run of those four campaigns broke a promise, and each of the 16 kinds of fault hit each of the 7 phases. Three failures were in starting
nodes and in the test's own resources, and the others were [sweeps that ran out of time](20-scheduling-sweeps.md).

**One of our fixes weakened the test.** Chaos ran out of file descriptors in a long outage, so we cut its open requests from 7,500 to 500
(`8e2d193`). A second reader noticed that 50 of 65 runs reached that cap, and that gateways could then never be made to say `busy`. The cap
had not even cured the shortage. Since `4f86148` the relays run in eight processes, clients have their 7,500 again, and a run fails if a
withdrawal takes two minutes from its *scheduled* send.

A devnet must find its nodes without ever killing a stranger's process. A recorded pid may have been recycled, and a pid with its start time
misses a node that someone else restarted. So a node is whichever process runs its command in the devnet's folder. A temporary devnet starts
a shell that stops it when a pipe closes, which happens however the owner ends. All nodes share one session, or Linux would give one
signer's sweep the same weight as another's payouts. The 2 million depositors have consecutive secrets, which cost an addition each, where a
multiplication of 16 µs each would have taken 32 s.

## Lying replicas and gateways

At first only signers had ever lied in a whole federation. We added scenarios (`8fd3ffe`), since a new kind of chaos would have changed
every seed. A liar that nobody listens to proves nothing, so the honest replicas are made to seem 60 ms further away, and the test goes on
until all twelve lies have been told twice. A lying gateway alone would only test admission, so it has an accomplice: a replica that admits
anything.

These tests found no bug. We removed each protection in turn, and all but two removals failed their test. The test still passed when writers
believed one replica, because the entry had already gone to the honest ones; the log's own tests cover that. And one test of the anchor
passed with the sync moved after the work, which is why there are two.

## A hostile ledger

Thousands of seeds passed while one evicted payout could freeze all withdrawals and a recipient could stall a handover. The fault tests had
a fee spike, but it always ended within 12 s, nothing kept an evicted transaction out, and no recipient ever spent its output. And the five
promises say only that a payout is *broadcast* in time, so a test that waited for the spike to end was satisfied.

So we added a profile (`453ec3f`) with healthy members and hostile outsiders, which is held to
[stricter guarantees](../docs/testing.md#fault-tests). Half of its rises in fees never end, and a split ends only when the handover
has, so waiting a fault out does not pass.

| Option | Verdict |
|---|---|
| Add the faults to the existing lists | Every seed would get another script, and those that are kept for a bug would stop meeting it. The first 30 classic seeds had the same fingerprint before and after the profile was added |
| Mix them with crashes and liars | "Within three blocks" is then not owed, and a judge that excuses every overlap excuses nearly everything |
| Evict by flooding a small mempool with real transactions | Built first (`eb8fa6d`). Removed for the stand-in's own floor, which is one call and higher |
| Count every block toward the three | Random blocks can come within milliseconds of one another. A block counts only 1.5 s after the last that did |

On the old planner, 30 of its first 60 seeds failed. The reworked planner had passed its own tests, and the profile found seven more bugs in
it. The profile was also wrong five times itself.

- The first run on real processes passed on the old planner, because the end of any rise also ended the lasting ones.
- Fees could rise before the founders' own payment was mined, and nobody bumps that. Faults now wait for the funding.
- Requests had 20 s of patience even with 20 s blocks. They now have what `genesis assemble` chooses.
- One in forty lean vaults inherited a large `pool_coins`, and spent on splits the reserve that was meant to pay for its handover.
- **It asked for something that P1 forbids.** A deep reorganisation can undo a transaction whose every output we have spent since. If fees
  have risen above what it paid, nothing can bump it, and it and its descendants wait for fees to fall. The simulator lets them fall in just
  that case, which came up in 24 of 400 seeds. It is a real limit: seasoning means that no withdrawal is lost, not that none is late.

It is weakest on the spacing of payouts. With that switched off, the first refusal came only after 434 seeds, so the spacing has direct
tests.

## Fuzzing

Nearly every byte that a node reads is covered by a signature or a hash. A fuzzer that only mutates bytes fails that check at once, and
never reaches the code that a lying member or a damaged disk would.

So each target makes valid inputs when it starts, and signs or hashes a mutated input anew wherever an attacker could (`275528c`). `signing`
replays to a whole signer what three honest peers said to it. `state_machine` reads its input as a list of things that happen, and reuses
the world of the state machine's own tests, with its checks after every block.

The first long run gave each of twelve targets ten minutes. Ten of them ran 1.9 to 16 million inputs. `signing` ran 129,939 and
`state_machine` 28,829, since they sign for real, so those would gain most from hours. It found one bug, a damaged length in a snapshot that
ended the process. The targets themselves were wrong three times.

- `signing` ran for minutes without ever signing: its payout was two seconds old, so the signer waited for a ledger node that the target
  does not have. Its seeds now assert that they end in a signature, and edges rose from 2,734 to 3,708.
- `ledger_rpc` hung on a request to mine 66,612 blocks. We first blamed the ledger, but a served one stops when its caller hangs up. The
  target had called it outside a task, where it never yields to a timeout.
- `log` died silently in about one start of 24, of SIGPIPE from the replicas that make its seeds. `lab/fuzz/run` now ignores it.

## A second checker

The history checker shares its authors, its types and its parsers with the system. So one of us who had written none of it listed the
promises, and wrote a client and a checker in Python from the documents (`6eaea34`). Only the gateway's answers were learnt from its code, as
the API had no document yet. That checker is
[`lab/outside`](../lab/outside/README.md). It is the project's own work, and no audit. The formats in `docs/` were enough to verify the
log's certificates and to derive every key at the first try.

One step records what clients send and get back while nodes fail, and another judges the record, clause by clause. The recorder mines every
block itself, so it can put deposits on both sides of a grace height, and then reorganise them across it. Each clause is shown to fail on a
falsified record. There were 38 clauses at first, then 52, and 71 in the profile with a hostile ledger and partitions. At first no ceremony
ever lost a dealer, because the faults missed it, so rotations now start while signers are down.

It found two serious bugs that our other tests had missed, [in a split](19-coordinating-payouts.md) and
[after a lost deposit](10-seasoning.md).

All its profiles had flat fees, which no real federation has, so another second reader added `priced` (`07ff51b`). It could have believed the rate that a gateway
shows. It replays the members' reports instead, and the documents were enough to get every price, quote and deposit fee to the satoshi at the first try. It also runs our own
client among lying gateways, and found that a silent one could make the honest quote stale. Signing as soon as one gateway has quoted would let a quick liar set the bound,
so the client still waits for all, and asks the early ones again (`5ccb37e`). [Its README](../lab/outside/PROMISES.md) lists each promise with its clauses.

A third reader added `amended`, for transfers, the brake, amendments, releases, archives and proofs. It could have taken each volume's namespace and replicas from a gateway or from
the export's headers. It works them out from the amendment's bytes on the log instead, and it replays the outflow limit and the votes to pause, so that each is exact at every position. The documents were
enough for all of that, and for proofs whose votes include an amendment. They left four things to guess, and now say them: that a transfer is `Accepted` in the fingerprint, that its price has
no part for splits, what `outflow_room` is, and how a released deposit is listed. It found no defect in the system. The recorder can now also
[drive nodes that run elsewhere](../lab/outside/README.md#nodes-on-other-machines).

It cannot see the following.

- **Most of P5**: memory, messages between signers, and what a group below the threshold could work out. A secret on disk is found only as
  32 big-endian bytes, and only if it is still there at the end.
- **A signature that was never submitted.** P1 is checked on what reached the ledger.
- **Lying members and replicas**, and so complaints, and a forked bulletin. A normal build cannot lie.
- **Delay, thin links and power loss,** unless the nodes run elsewhere. A killed process loses no written page. The ledger is paused, but never killed or cut off.
  Partitions are relays that hold bytes back, so a node sees a silent peer and not lost packets.
- **What takes months or a thief**: the bound on the number of coins, keys that expire, forged snapshots, and floods between signers.
- **Ranks in the request queue, and upgrades.** Our load never fills a queue, and an upgrade takes a second build.
- **The planner's choices.** `insufficient_liquidity` would be believed, though no run got one; `early` deposits are not sent.
- **Some positions are the gateway's word**: where a block settled, a phase closed and a motion was carried. Each is held against the log's
  signed entries, which shows that it was not too early, but not that it was the first possible.
- A seed fixes the load and the faults, but not how they interleave with the nodes. A failure's evidence is its record.

## Does it still stand?

Yes. Nothing has run against Bitcoin Core's daemon. Liars run only in debug builds and in the simulator. Power is cut only in
[runs on real machines](27-real-machines.md). And twenty repeats do not find a test that fails once in a hundred, so we also read tests for
what they leave to chance.

No test has a client read `missing`, `shortfall`, `stranded` or `orphaned` while nodes fail, and the classic chaos profiles seldom make a
gateway say `busy`.
