# 250. Why it is slow

**Problem.** With three of seven signers limping, withdrawals took ten times as long and the verdict was "All is well". At other times it said "CANNOT SIGN" while they were paid. `/v1/waits` gave a median of 630 ms where the ledger's record had 108, since it ran until most members had reported. In a stall it froze. The gateway, the dashboard and `status` each worked out what was wrong with a node.

## The wait

It runs from a request's first arrival at the gateway until a Bitcoin node takes its payout.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The start | The gateway's own clock, and the first try. A request that came elsewhere counts from its block | The request's id. Clients date it back for a deadline, and a wrong clock would raise alarms |
| The end | `taken_at` in `Signed`, by the poster's clock, kept between the payout's block and that one | The time of the signatures' block, or an age in it. Both include the way to the leader, and a whole stall of the log. A Bitcoin node for each gateway |
| The same, if the reports come first | Notes in those reports, for unposted payouts only | Notes for every payout: about 11 kB/s at 100 signers, by arithmetic |
| Unfinished waits | They count once they are a second overdue | All of them. With batches of 10 s that puts the median a quarter too low, by arithmetic |
| What is slow | A quarter are overdue, in three seconds of ten | The median. Signers that stop for 2 s in 2.5 could leave it near 0.75 s. A multiple of the usual wait, which would learn a long trouble as usual |

## The nodes

**A node is named only by the gateway's own timing of its signed answers, or by its own word.** So a liar can blame only itself. `follower::lateness` serves signers and replicas alike, over the polls that were made already. `service::stages::Part` keeps only waits of 250 ms or more, so a sound node records nothing.

We did not read `/stamps` or `/metrics` from other nodes: those ports are private, and their answers unsigned. Nor do we ask coordinators who came last, since that is one member's word against another.

**Who can steer it.** A liar can call itself slow. That names it, and keeps others from leaving as its silence would. It changes no other alarm, unless the slow nodes are needed for a quorum. It can understate the wait of a payout whose signatures it posts first. A client can raise `withdrawals_slow` by a flood, and is then named by the log's count. A lying relay can hold an answer back for 200 ms, and late begins at 500.

## What it showed

`lab/gateway-checks/slow.py` plays each case at 5-of-7 and 20 withdrawals a second, with two browsers. The host had a load of 100 to 300. Each row is one run, and the times include the page's.

| Case | Named after, s | Cleared after, s | Median and p99 meanwhile, ms | The ledger's |
|---|---|---|---|---|
| Three Bitcoin nodes are 2 s late, with blocks of 15 s | 4.4 | 9.2 | 105; 312 | 110; 292 |
| The same with a block a second | 4.7 | 9.3 | 165; 367 | 171; 426 |
| Three signers stop for 2 s in 2.5 | 7.6 | 8.2 | 1833; 3925 | 2035; 3941 |
| Two are stopped, and a third for 2.5 s in 3 | 5.7 | 8.0 | 1422; 3567 | 1418; 3567 |
| Two replicas stop for 2.5 s in 3 | 5.2 | 7.8 | 1133; 2727 | 1126; 2730 |
| Three signers' syncs take 0.6 s | 4.9 | 8.4 | 1666; 2258 | 1683; 2258 |
| A signer's way to the replicas takes 0.8 s | 5.5 | 9.7 | 103; 169 | 103; 162 |
| The leader's syncs take 0.6 s | 4.5 | 8.3 | 93; 196 | 95; 196 |
| One account has 200 requests open, at a gateway with two places | 3.8 | 10.6 | 5766; 11265 | 5761; 11285 |

Once named, each stayed so in every answer for the next 15 s, and no sound node was ever named. Afterwards the figures were within 7% of the ledger's.

**A calm hour** at `c1b66387`, at the same size and load, raised nothing: all 7,036 verdicts were healthy. Other devnets shared its four processors, and the host compiled. In 29 samples its median was within 3% of the ledger's, and its p99 within 19%. The later commits were not run for an hour.

## What was wrong at first

- **Slow Bitcoin nodes gave a median of 600 ms, against the ledger's 103.** A maker posts its signatures only once its node has answered, so the reports ended the wait first. The notes mend that: 158 against 146. We had also expected this case to be slow, as it was before signers answered early. It no longer is, and raises `nodes_slow`.
- **Flapping signers were named in 2 answers of 13.** A member that resumes drops all but its last four questions, so the roll call never saw a late answer. An answer now counts from the oldest question that is owed: 11 of 11.
- **A replica with a slow disk was "healthy" for two minutes,** and the test was at fault. `slow_syncs.c` slowed `fsync`, but a replica's journal writes with `RWF_DSYNC`. The outside checker's slow disks still miss those writes, since we left its workload as it was.
- With a block a second, flapping signers raised `transaction_stuck`, which asks for a sponsor. Slow Bitcoin nodes raised `settlement_behind`, which named nobody and hid the alarm that did.

## At 100 signers

One gateway's answers were saved from a run across regions, with a provider lost, 2,000 withdrawals and a storm of 10,000 calls a second. It named the 33 lost signers and the two lost replicas, and no other. It did not name the one member that was slow only at sweeps.

**Its figures were not the benchmark's:** a median of 1,191 ms in its typical second, and a p99 near 5 s, against 830 and 1,383. The benchmark times only its honest clients, and the gateway all that ask, the storm included. Part of that was our fault. A request that was turned away counted as waiting for three more seconds, even if it never came back, as junk does not. It now does so only once it has been tried again. That was not run again at this size.

## The dashboard's faults

| Fault | Cause, and fix |
|---|---|
| "Act now" for good after an abandoned deposit | The alarm counted all orphans. It now ends once none is awaited and no shortfall is left |
| `txid:22` showed other outputs | The page dropped the number |
| "5 too few" where one was enough | Starting signers cannot catch up without a threshold, and now count while they lack one |
| Running signers were "Missing" | The log had no report of theirs yet. That is now `unreported` |
| A death marked the survivors | They report a lost link before the polls miss its other end. A cut now shows only if that end has answered since. An overdue answer marks the dead one |
| An unpaid withdrawal was off the first page; no mark in a halt | `withdrawals?unpaid=true`; a line on the deposits |
| "Switch off no other" beside "May restart" | The advice now goes by the margin. Leavers have tiles until their keys are inherited |
| The alarm summed one of two deposits; no amount for the reserve | Both are now given |

Each has a scene in a browser or at the API, and each scene failed on the code before. Where a scene has two faults, only its first was seen to fail.

## Readiness, and calls that block

A yes to `/readyz` now lapses after 5 s, which replaced the sponsor's own thread for that. We held one thread at a time with `ptrace`, once each:

| Thread | Not ready after, s |
|---|---|
| The main one of a signer; of a gateway | 5.0; 5.1 |
| That of a replica, which then answers no probe | 2.0, the probe's limit |
| The follower's, in each of the three | 1.9 to 2.0 |
| A sponsor's worker, whose rounds may be long | 30.0 |

The scripts for bugs 801 and 802 both hold. A search for file and name calls found three more on threads that matter, by reading:

- **A signer read its Bitcoin node's cookie before every call, on the thread that pays.** A hung disk of that node would have frozen it. The cookie is now kept until it is refused, and read on another thread.
- The look for a cut's file ran on the thread that answers polls.
- `/metrics` was rendered on threads that carry requests.

We left a replica's look at `first-kept` each second. It lies on the replica's own disk, without which it cannot vote.

## Cost

At 4,000 withdrawals a second, the gateway's count of waits took 6 ms of each second, and 15 ms while none was paid for 30 s. That is one run of that code alone, with making its requests. `Signed` has 6 bytes more. A report has 9 more for a slow part, and for each payout that is taken and not yet posted. No node asks a new question. Nothing was timed at 100 signers.

It added 738 lines of Rust, where we had hoped for none. `status` lost only 26 with its judging, and the three measures are new.

## Left

- A link that adds under 500 ms names nobody, nor does one between two signers alone. A leader that is slow and yet within the lookout's patience is not named.
- If over two thirds of the nodes are equally late, none is named, since the gateway cannot tell that from its own link.
- A gateway sees the first two stages only of its own requests, and of 131,072 at once. Beyond those it understates the wait.
- The busiest accounts go by what the log has accepted, which covers all gateways and needs the account's signature. One whose requests are all turned away is not named.
- For the first seconds of a flapping quorum, the verdict can still be "Unknown".
- A request's arrival is noted before its signature is checked. So junk that is turned away and sent again raises the wait and names nobody, and a forged copy of a request can erase its arrival.
- CI plays three cases, and waits for each verdict. It does not compare the figures or demand 15 s, and fails on a sound node's name only within the expected sentence, since a busy host can make any node truly slow.

## A second reading of providers and the forecast

By reading, and for `drain.rs` and the tests also against what they replaced. No changed test is milder.

| Files | Verdict |
|---|---|
| `providers.rs`, `committee.rs`, `genesis.rs` | Sound. Old cards keep their bytes, and the signatures cover the provider |
| `settlement/forecast.rs`, `grace.rs`, `seasoning.rs`, `drain.rs` | Sound. Only `drain.rs` changes the state that rules keep |
| The gateway's `http/forecast.rs` | It kept a forecast without an end for the whole handover, and ran at full priority on anyone's call. A panic in it would end the gateway, and few states tested that. Its author has mended all three |
| `preflight.rs`, `progress.rs`, `review.rs`, `renewal.rs`, `config/check.rs`, `books.rs`, and the options of `cli` | No fault found. The rest of those two commits that shortened the commands was not read |
| `forecasts.rs`, `replacement.rs`, `archives.rs`, `bench/vault` | They assert figures. The check of `watch` allows 200 blocks between activation and the first call |
