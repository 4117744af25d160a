# Chaos on real processes

The simulator covers the duties and the state machine. It has no sockets, no consensus engine, no files and no
scheduler, and those are where restarts go wrong. [`custody chaos`](../docs/testing.md#chaos) covers them.

## Choices

**Relays of our own, not packet filters.** Filters and network namespaces need privileges that a
contributor or a CI runner may lack. The price is that a cut looks like a silent peer, and that every link costs file
descriptors: all pairs of 67 signers would need 22,000, and our hosts allow 20,000. So at most 16 signers are exposed to
faults of the network. The relays began in the test's own process, and [have since left it](#clients-without-a-cap). Signers gained `endpoints`, a table of addresses to dial instead, as replicas already had.

**Faults wait for the log to show their phase.** Healthy members finish a whole ceremony in about a second, so faults at
random times would seldom meet one. Even a trigger needs time to kill a process, so entries are delayed by up to 400 ms
while a ceremony runs. Of 9,278 faults, 9,064 were in place while the log still showed the phase that they were aimed at.

**Liars are limited to n − `min_ready`,** and deal bad shares only if t honest members fit into `min_ready` beside them.
More could stop a ceremony for good, or leave a member that slept through the verdicts without a share, which the
design counts as one more faulty member. The tests with 21 liars have no other faults for that reason.

## Campaigns

All measured: `lab/chaos` on debug builds with liars, on hosts with 8 vCPUs. A host ran one full devnet (43-of-64, 40,000
coins), two medium ones (11-of-16, 7 replicas) or five small ones (5-of-7) at a time.

| Code | Seeds | Passed | Faults |
|---|---|---|---|
| just before 98fa72d | small 1–140, medium 101–124, full 1–30 | 191 of 194 | 4,998 |
| 98fa72d | small, 90 from 1001 on, in six mixes of 3 or 4 kinds, some with small blocks, 2 s deadlines or 200 requests a second | 90 of 90 | 2,520 |
| just before 8e2d193 | full 1–9, 15, 31–40 | 19 of 20 | 278 |
| f07d2e8 | small 1–40, medium 101–108, full 2, 3, 6, 12, 15, 22, 41–44 | 57 of 58 | 1,482 |

**No run broke a promise.** Each of the 16 kinds of fault hit each of the 7 phases, and all 19 lies were told. Faults
aborted 52 ceremonies, which were then tried again. The longest wait was 66 s, in a run that killed every node three times.

## Every failure

| Run | What happened | Cause | Fix |
|---|---|---|---|
| a first campaign, not counted above | many nodes could not listen | these hosts give outgoing connections ports from 16384, and we reserved ours up to 32767 | ports stay below the kernel's own range (98fa72d) |
| medium 103 | a gateway "stopped by itself", and then logged on | `spawn` returns before the child has a command line, by which the devnet knows its nodes. A look straight after missed 101 of 300 processes | the devnet waits for it (56c3cb1) |
| full 3 | a restarted signer found its folder locked | most likely its killed predecessor, whose low-priority threads must run in order to end; the node waited 1 s | it waits 5 s, and the devnet waits for the last thread (8e2d193) |
| full 15 | the test ran out of file descriptors | in a long outage each waiting request held up to six | its clients kept 500 requests open (8e2d193), which weakened the test; see [below](#clients-without-a-cap) |
| full 39 and 42 | the old key had not retired 180 s after the last fault | see below | **open** |

Medium 103 and full 3 and 15 have passed since. `.ci/run` repeats medium 103 and full 39 and 42, and
`tests/cluster/devnet.rs` starts and kills a node as 103 and 3 did.

## Clients without a cap

The [last check](final-check.md) found the cap of 500 open requests weaker than the 7,500 before it, and proposed moving the
relays to a process of their own. One would not have done: 7,500 requests at two gateways are 30,000 descriptors in a relay,
and during a cut it also holds every connection that a client has given up on. So eight processes listen on every route, with
`SO_REUSEPORT`, and the kernel deals the connections. A fault counts as struck once all eight have confirmed it. A relay
that runs out of descriptors now fails the run, where it used to drop the connection in silence.

Clients have their 7,500 again, and a run also fails if a withdrawal takes two minutes from its *scheduled* send. Scripts are
drawn as before, so each seed has the faults that it had. We tried both ends by hand, on 32 vCPUs at a load average of 40 to 100:

| Run | Result |
|---|---|
| `--signers 4 --replace 1 --coins 5000 --depositors 20000 --set block_interval_ms=500 --handovers 1 --rate 800 --faults partition,pause --seed 5` | passes. The clients' process held up to 11,872 descriptors and the relays 25,134. Gateways said `busy` 106 times, which 500 requests could never make them do |
| 5 requests a second, with both gateways frozen from outside for 125 s | fails, for the wait of 125.2 s and nothing else: counted from acceptance, P4 held. The capped test ran out of descriptors here too, so the cap had not even cured that |

Seven runs then tried the new relays on a debug build, while other work took the load average up to 340. Full 15, which had run out of
descriptors, passed with 5,871 `busy` answers and a longest wait of 85 s. So did medium 103 and small 1, 4 and 5. **Small 2 and 3 failed.**

## A killed replica that would not end

In both, a restarted replica found its port or its folder taken, and no promise was broken. The faults before each came 20 s late, which
is how long the devnet waits for a killed process. The last thread to end frees the memory, and only then the files and sockets, and a
replica's snapshot thread had been in the idle class since 896f939, which meant it for the sweep. We timed a kill of a 50 MiB process
that shares a processor with ten busy ones, twice each:

| Its second thread | The lock is free after |
|---|---|
| normal | 0.06 s |
| nice 19 | 4.8 to 5.0 s |
| idle class | 22 s |

Snapshots are back at nice 19, and the test's limits are unchanged. **Signers and the stand-in ledger keep idle-class threads,** so on a
host that overloaded they can still fail a run in this way, and their restart waits as long. Small 2 and 3 passed once after the
change, but at a load average of 50 or less, which does not show that it suffices. (It did not: [a successor now waits](a-dying-predecessor.md).)

## Liars on a busy host

The test with 21 stalling or lying signers passed at first, but with a wait of 112 s of the 120 allowed (32 vCPUs at a load
average of 400). We repeated it on 8 vCPUs, where the debug build's sweep takes all the processors for minutes.

| Code | Runs | Longest wait | Bad answers | Not retired in 180 s |
|---|---|---|---|---|
| 98fa72d | 10 | 20–53 s | 4,800–16,500 | 2 |
| known liars come last, and sit out longer each time (5a897fa) | 4 | 36–39 s | 1,400–2,100 | 0 |
| the same, with the sweep on idle-class threads and its nonces made ahead (22ef269) | 6 | 7–8 s | 1,300–1,600 | 2 |
| the same, with waves that go by whether the queue moves (92f5c3d) | 10 | 7–15 s | 1,100–1,500 | 1 |

The first guess was half right. With 21 liars every honest member is needed, and whenever one was late the coordinator took
a known liar in its place, because liars answer fast. Ending that saved three bad answers in four, and no waiting.

The second guess was that a backlog made all 64 members coordinate every payout. We changed the waves, saw waits fall to a
quarter, and landed it before the control had finished. The control, which had only an unrelated change that arrived in the
same minutes, did as well. f07d2e8 takes ours back.

**What remains.** Under liars the signers make two to four times the 1.7 million partial signatures that the sweep needs.
We think that is because each of 64 coordinators has to find each liar for itself, and loses a large session every time.
Full 39 and 42 had made 4.9 and 5.2 million when their time ran out, and withdrawals were still being paid. That looks slow
rather than stuck, but we did not see them end. The limit stays as it is.

The test with 21 liars missed the same limit once, at f07d2e8, on 32 vCPUs at a load average of 400 to 550. At a91c859,
where a member coordinates one sweep at a time, seeds 39 and 42 passed on that host, with 4.3 million partial signatures
each, and so did that test (load average 130 to 250: retired after 99 s, longest wait 9.8 s).
That is another machine and little less waste, so we do not call it fixed. Coordinators that tell each other whom
they have caught would be the next thing to try, though a liar can tell tales too.
