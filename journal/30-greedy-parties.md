# Greedy parties are played by the harness, all at once

## The problem

At `7ebe2eb` one member could stop all settlement, one account could fill a gateway, and one gateway could keep a client. Every fault test
passed all the same. Their faults were crashes, cuts and lies about *content*. None of them had a party that simply takes as much as it can.
Each of those weaknesses has since got a fix and a regression test of its own. `custody chaos --profile greedy` asks what those cannot:
whether the fixes hold together. [docs/testing.md](../docs/testing.md#fault-tests) lists its attacks.

## Where the attacks live

| Option | Verdict |
|---|---|
| lies inside the nodes, behind a feature, as for signers | not built. The profile would not run on a normal build, and the bulletin would hold code for lying |
| scripts in Python | how the weaknesses were first shown. They made junk cheaply by sending one signed entry again and again, which stopped being an attack when replicas began to drop repeats |
| **the harness, with the parties' keys and the documented wire** | chosen (`8d4ec7c`) |

A leader's own blocks cannot be forged from outside without writing consensus again. So the greedy replica is the bulletin's own engine,
started inside the harness under `b2`'s key, with an admission that takes only junk and a budget that is a quarter too large. A proxy on its client
port tells the lies, and its own link makes it late or silent. It cannot vote selectively or equivocate. The bulletin's own tests cover equivocation.

**Each party has a link and an address of its own.** Our relays used to reach every node from 127.0.0.1. A limit for each address would then
have counted the attackers and the honest as one. The other profiles keep the one address.

**An attack must be answered before the votes start.** Otherwise a change of the wire would turn it into a malformed request, and the run would
pass. The report counts each victim's answers. For the replica's stalls it can only say that they were imposed, and its stuffing counts as
answered by its own engine, so look for `final` there.

## The old code fails

These runs are of the profile as first written, on `03df5aa`, whose log and gateway are those of `7ebe2eb`. They had 7 signers and seed 1, in a debug build on
four busy vCPUs, one run each. The account did not yet flood with paid requests.

| Greedy | Result | Worst 5 s p99, ms |
|---|---|---|
| nobody | passed | 550 |
| the outsider | passed | 670 |
| the member | passed | 1,133 |
| the replica | passed | 4,174 |
| the account | passed | 4,270 |
| the gateway | **failed:** 439 of 1,701 honest requests never reached the log | never |
| all five | **failed:** 238 of 5,661 requests were accepted, the first vote took 104 s, and its ceremony aborted with all seven members named | never |

The profile does not forge receipts, since they were about to be deleted. That is why the outsider and the member did so little harm alone.

## The new code keeps its promises, and was slow under all five

At `1d7a223` every run that ended was correct. These are `custody chaos --profile greedy --seed 1 --handovers 1 --only …`, one run each, on 32 idle
vCPUs of AMD EPYC. Up to five ran side by side, on 4 to 32 vCPUs of their own.

| Greedy | Worst 5 s p99, ms | Median |
|---|---|---|
| nobody | 476 | 367 |
| the gateway | 473 | 364 |
| the outsider | 478 | 372 |
| the account, with requests that are not accepted | 497 | 388 |
| the account, with paid requests | 639 | 479 |
| the member | 864 | 529 |
| the replica, which censors and lies | 694 | 432 |
| the same, and it stuffs its blocks | 1,198 | 727 |
| the replica, which only stalls | 1,201 | 543 |
| all but the replica | 1,517 | 778 |
| the replica and the member | 4,297 | 1,299 |
| **all five** | **10,162** | 6,137 |
| all five, with 16 signers (the control had 449) | 8,946 | 4,278 |

**The harms multiply.** No party alone cost more than 2.5 times the control, and together they cost 21 times. A trace of the replica and the member, on a busy host, showed
why. With few readers the budget came to 2.1 MB a second, and junk made nearly every block 300 to 480 kB long. The honest leader then needed much of a timeout just to send
a block to its peers and readers. Some of its own views failed, the timeouts doubled, and the stalling leader got twice as long to stall in.
A test of each defence by itself would not have shown this.

## With the smaller budget

The budget is now at most a sixteenth of the link, however few the readers (`001eb9c`), and [the entry on flow control](14-log-flow-control.md) has what that gained.
**The target of twice the control is still missed.** A leader whose proposal starts and never arrives costs a whole view timeout of 900 ms in every round, and that alone is more than the target allows.

These are `custody chaos --profile greedy --seed N` at `fe0fad2`, with its two handovers, on 32 idle vCPUs of AMD EPYC without AVX-512 IFMA. **All 14 runs passed:** no ceremony
aborted, and every honest request was accepted and paid. The first two rows had the host to themselves. The others had 8 vCPUs each, beside one another and `bench vault`.

| Greedy | Seeds | Worst 5 s p99, ms | Median, ms | Longest key generation, s |
|---|---|---|---|---|
| **all five** | 1, 2, 3 | **5,222, 2,840, 3,061** | 1,804, 1,717, 1,886 | 7.6, 7.5, 7.9 |
| nobody | 1, 2, 3 | **12,050**, 446, 441 | 371, 343, 343 | 1.2, 1.1, 1.2 |
| nobody, again | 1, 1, 2, 3 | 456, 448, 466, 451 | 343, 346, 344, 348 | 1.2 in each |
| the replica | 2, 3 | 2,398, 1,303 | 629, 590 | 2.3, 2.8 |
| all but the replica | 2, 3 | 775, 957 | 510, 539 | 1.5, 1.7 |

So all five cost 6 to 12 times the usual control. The replica alone costs 3 to 5 times, and the other four together about twice, so the harms still multiply.

**One control had a wait of 12 s, and we do not know why.** Nobody was greedy, and nearly all of it passed before a leader proposed the request. Other tenants took only 1 s of processor time in that run,
and we did not keep its logs. It did not recur in four more controls, during which a probe saw no pause of the clock or the disk above 0.4 s. It may have been the host's disk, or a rare stall of the log.
We do not count seed 1 as meeting the target.

### On a busy host

These earlier runs are of `7f34706`, on 32 vCPUs that were shared with builds and other tests, at a load average of 100 to 290. They say little about speed.

| How it ran | Result |
|---|---|
| seed 1 with one handover, kept to two vCPUs | passed, with a worst 5 s p99 of 5,442 ms |
| seed 1 with one handover, on any vCPU | its handover ended, and we stopped the run during its checks |
| seeds 1 to 3 and their three controls, all at once and on any vCPU | the controls passed, with 1,166 to 1,924 ms. **All three greedy runs failed:** their first ceremony aborted |

We suspected the feeds' new slices, since a feed that is woken late never makes the time up. So we ran three seeds with that mended beside three without, in the same way.
None of the six had a key after 80 s, so that was not the cause, and we dropped the change. A starved host is the likely one. The same three seeds of later code passed on an idle host, which fits that but does not prove it.

## What we got wrong

- **One attack starved another.** The greedy replica's small forgeries kept its own large junk out of its blocks. That is probably why one run, with the replica
  alone, had not ended after 110 s: it would have been waiting for that attack to be answered. The two now wait in different queues.
- **The simulator's first greedy member was too even.** It drew each entry from nine kinds, and a planted bug, by which one custodian could use up everyone's
  room for motions, was not reported in 1,000 seeds. Each seed now has a favourite kind, the account's payouts end with the honest load, and the bug is caught within 30.

## Does it still stand?

Yes. CI runs the profile, and fails if a promise is broken. It does not judge the waits, and those still miss their target of twice the control's.
