# Flow control on the log: a fixed budget, shared fairly

## The first problem: when things were slow, everybody sent more

On [74 machines](27-real-machines.md) with every link at 100 Mbit/s, the log stood still for seven minutes while 40,000 new deposits waited
to settle. One replica received 5.3 GB in order to put 5 MB on the log. `custody bench handover --network regions --link-mbit 100` shows the
same on one host. Anyone who makes many deposits at once could cause it, and no node logged a word.

We went through every retry, resend, stand-by and timeout that touches the log. Each of them answered slowness by sending more bytes.

| Who | Did | Does now |
|---|---|---|
| a writer | sent an entry again every 2 s, and everything again on a new connection after 3 s of silence | *enquires* by the append's name (45 bytes), with backoff, and sends the entry only to a replica that lacks it |
| a signer, or a gateway's client | gave up after 3 to 5 s, and appended the same bytes anew | the new call joins the append that is on its way |
| the lead | posted 16 chunks at once, 1.2 MB | posts 2,000 outputs, and the next when it has read those on the log |
| its 63 stand-bys | posted the same 16, in waves 0.5 s apart | allow for the size, on a clock that stops with the log |
| every member | reported whenever it had news | has one report on its way |
| a leader | proposed up to 1 MiB, and the next leader again if that timed out | proposes what its share of the budget allows |
| a reader | left a source 100 ms after another had the block, and fetched it again from its first byte | stays while bytes keep coming, and remembers a slow link for a while |
| a wiped node | dropped a snapshot that came at under 1 MB/s, and in the end read the whole log | takes 64 kB/s |

All pauses now come from one pure type, `service::Backoff` (`eea764d`), which the signer and the HTTP client use too.

## The second: anyone could steer the window

Stopping the resends is not enough, because the real limit is what a replica sends. It passes every block to about 19 readers. So at 20
Mbit/s the log can grow by 125 kB a second, of which ordinary traffic takes 40, and a ceremony's dealings (326 kB) hold the link for almost
three seconds. A payout waits behind whatever has been ordered. So entries have to wait *before* they are ordered, where others can pass them.

Our first answer adapted, as TCP does. Readers sent *receipts*, and a leader kept only a *window* of large entries on its way to its median
reader. We had rejected a configured rate, because one that suits 20 Mbit/s makes key generation take 4 s everywhere, and because an operator's
figure goes stale. That was the wrong guess: a receipt proves nothing, so whoever reached a replica set its window. At `7ebe2eb`, in single runs:

- One member of 16 queued junk and posed as slow readers. Nothing settled, and the vote to expel it never reached the log.
- Someone with no key forged receipts, and aborted six of six ceremonies of 64 members.
- Entries just under 2 KiB were not "large", and passed the window. At 100 Mbit/s a flood of them for 50 s made a withdrawal wait 117 s.
- 500 honest withdrawals a second aborted a ceremony at 20 Mbit/s.

## Options

| Option | Verdict |
|---|---|
| Offer a large entry by digest, and let the replica grant bytes | It protects what a replica receives, which is a nineteenth of the problem, and adds a round trip to every dealing. Not built; we enquire only for repeats |
| Digests on the log and bodies beside it, or readers that fetch from one another | The only way to raise the limit, but a new network with its own liars, for about 350 kB in a handover. Not built |
| Shrink the chunks | A real deposit is 64 bytes of txid and account, which do not compress. Not built |
| Only the lead's window of chunks | Built, and kept, as it also bounds what replicas receive. It does nothing for dealings or escrows |
| A fixed window of 256 KiB, by receipts (`65c574a`) | Enough at 100 Mbit/s. At 20 a ceremony aborted, and in a second run key generation took 36 s and the median wait was 26 s |
| A window of 200 ms of the median reader's rate, and at least 160 KiB (`1bd353b`) | At 20 Mbit/s, a worst 5 s of 2.2 s on one host with 5,000 coins, but 11 s on real machines |
| 100 ms of that rate, and at least 64 KiB, with near readers served one after another (`c24e3ac`, `64554e7`, `c29ddb4`) | On 74 machines the log's longest gap was 0.3 s at 100 Mbit/s with 40,000 deposits at once, and 3.1 s at 20. It lost to the attacks above |
| A budget that all leaders share, by the time since the last block | A prototype that we did not keep. It survived those attacks, and gave a worst 5 s of 701 ms against 881 at 100 Mbit/s. But a lying leader could wait and take the others' time, and add 128 KiB in each view |
| **A budget with a token bucket for each leader, and fair queues** | Chosen (`a53f006`). [docs/architecture.md](../docs/architecture.md#the-budget) has the rules |

## The choice, part by part

**Founders give a link speed, and not a byte rate.** The prototype ran at 600 kB/s on 100 Mbit/s and at 165 on 20, which is 91% and 125% of what
19 copies leave. With 125 kB/s it made waits of 2 to 3 s. But a budget above the link is no limit at all once somebody fills it, so we take 85%:
559 and 112 kB/s. The price is that at 20 Mbit/s only about 300 withdrawals a second fit. A ceremony's deadline is derived too, so that its dealings pass on a twenty-fourth of the budget. It was an eighth at first, until a review worked out that 21 liars and a lying leader could use all of that time.

**Each leader has its own bucket.** We had once rejected a bucket, because a liar could drain it at one voter, which then could not vote for an honest
burst. That is true only of a shared one. The price is that a dead leader's share is lost. A bucket first held 200 ms of the budget. But a liar can
make each of its views last 900 ms, which would have left the honest leader under 40% of its own share, so it now holds 400 ms (by arithmetic; not measured).

**Members are served evenly, and requests that would be refused wait apart.** A refusal is free, so it must not compete with a request that pays. We weighed two ways to tell.

| Option | Verdict |
|---|---|
| Mark an account whose requests were refused or deferred | A lying leader can replay an honest account's deferred request to mark it, and an overload marks everybody. An expired request or a second one with the same id causes no event at all. Not built |
| **Ask the state machine's own rule at admission whether the request would be accepted** | Chosen. It remembers nothing, so there is nothing to spoil |

That foresight can be made false, so it is not enough by itself. We first served these requests in their order of arrival, and now [by rank and in rounds](33-free-places.md).

**Nobody can save up turns.** Our first fair queue estimated how far an even service would have come, and forgot an author as soon as it had nothing waiting. Two liars could then
run that estimate up with one small entry after another, while the others' largest entries waited. Those all fell due together, ahead of any honest entry: a dealing waited for 122 blocks,
where even shares take 13. On a devnet of 31 with ten liars and 112 kB/s, no honest entry reached the log for 8 s; now the longest gap is 1 s (one run each). An exact estimate would not do, since a lying leader advances it by serving its friends out of turn. So there is no estimate now: an entry starts where its author's last
one ended, or at the earliest start of those that wait. The price is that liars can hold that start back for a while, so that an honest member's recent reports count against its dealing. Authors must also be remembered, so requests have a simpler order.

**Processor time is charged in bytes.** An entry costs at least 256, so the budget also bounds signature checks, which `entries_per_s` (`cbc2dd0`) did before.
That limit came from this trial. One replica of four filled its blocks with badly signed statements of 130 bytes, beside 4 signers and 50 withdrawals a
second, on 32 vCPUs (Xeon) with much other work. Each row is one run. A junk entry cost a signer 50 to 80 µs.

| Entries a second allowed | Junk in a block | Processors, load | S | Median wait | Worst wait | Junk checked a second | Log, kB/s |
|---|---|---|---|---|---|---|---|
| any | 7,300 | 32, 104 | 15 | 5.2 s | 13 s | 29,000 | 4,000 |
| 30,000 | 3,000 | 32, 104 | 15 | 0.5 s | 1.4 s | 14,000 | 2,100 |
| any | 7,300 | 8, 150 | 130 | 82 s | **146 s** | 13,000, and falling behind | 2,200 |
| 30,000 | 3,000 | 8, 150 | 130 | 2.7 s | 32 s | 11,000 | 1,500 |
| 2,000 | 200 | 8, 78 | 60 | 0.10 s | 1.0 s | 1,000 | 160 |

The third row breaks P4's two minutes. The limit cost honest traffic nothing that we could measure: at 5,000 a second the p99 was 232, 253 and 219 ms with it, and
271, 244 and 223 without. We did not make voters check signatures, since a liar can sign well. Nor do they refuse entries that they have not admitted themselves, since a
client that writes to one honest replica would then cost it its blocks. Buckets go by each replica's own clock, since a liar would stamp ahead.

**Each feed is paced, and each address has a ration.** One host hides lost packets, and on 74 machines they were the largest cost: at 100 Mbit/s the worst 5 s
stayed near 1.2 s whatever we did to the window (1,261, 1,137 and 1,289 ms). A block that is written to 19 readers at once overflows the link's queue. Up to an eighth of a reader's bytes were
retransmitted, and one replica had had 1,428 timeouts of 200 ms or more. Serving near readers one after another gave 678 ms, but whoever posed as many readers delayed each block by half
a second. `SO_MAX_PACING_RATE` needs no word from the reader. In a trial through a real queue of 100 Mbit/s it took the p99 from 246 to 92 ms, but it
[lost on real machines](#pacing-on-real-machines).
We limit an address's bytes and not its number of feeds, because one reader of history once stopped the log for a second, and many nodes behind one address are harmless.

## Results

These are single runs of `a53f006` on 32 vCPUs that were shared with builds, at a load of 90 to 210, so the times are rough. The junk was varied, since equal bytes are now one entry.

| Run | At `7ebe2eb` | Now |
|---|---|---|
| one member of 16 floods, and poses as slow readers | nothing settles, and its expulsion never reaches the log | every block settles, and the new key activates; 6,500 of its entries were ordered |
| an outsider forges receipts, with 64 members | every ceremony aborts | there are no receipts; it activates in 1.5 s |
| a member floods with entries of 1.8 kB at 100 Mbit/s: the longest wait | 117 s | 1.0 s, while the log carried 15 MB |
| `custody bench handover --network regions --link-mbit 20 --coins 2000 --depositors 10000 --rate 500` | the ceremony aborts | it activates in 11.2 s, and nothing is refused. The load does not fit, so requests wait up to 100 s to be accepted |
| the same at 50 a second: the worst 5 s p99 | 1,366 and 1,311 ms | 1,621 ms |

Under overload with four signers, a budget of 112 kB/s accepted about 400 requests a second, of the 430 that it has room for.

`custody chaos --profile greedy --handovers 1 --seed 5`, with seven signers on the same host at a load of 100 to 160, had a worst 5 s p99 of 763 ms with nobody greedy. With `--only` one party it
had 738 for the outsider, 1,244 for the account, 1,507 for the member and 1,658 for the replica, nearly all of that from its stalls. With all 33 attacks on four shared cores it had 7.3 s, and every withdrawal was still accepted.

We first blamed the processors, and were wrong: on a quiet host it was 10 s. Seven signers are few readers, so the derived budget was 2.1 MB/s. A full proposal then
took the leader's link longer than its timeout, and one address's ration was half of that link. With 664, 559 and 300 kB/s the same attacks gave 3.5, 2.6 and 2.8 s, in single runs on a busy host. So the budget is now at most a sixteenth of the link, however few the readers.
That still misses our target of twice the run with nobody greedy, which a leader's stalls alone exceed: a proposal that starts and never arrives costs the view's timeout of 900 ms.

## Pacing on real machines

The budget made the hardest case slower at first. With every node at 100 Mbit/s and 40,000 deposits at activation, the window had given a worst 5 s p99 of 905 to 1,145 ms on
[the machines in four regions](27-real-machines.md), and the budget gave 1,368. Requests were accepted on time, but their blocks reached the signers 300 to 600 ms late, for as long as dealings or chunks flowed.
We sampled each machine's traffic and TCP counters, and tried one change after another. Each row is one run. The trials were switches on `5f80f13` that were never committed.

| Design | Worst 5 s p99, ms | Key generation, s | A leader's retransmissions a second, at the peak |
|---|---|---|---|
| the kernel paces each feed at 3 budgets (`cf7df24`) | 1,368 | 2.4 | not counted |
| the same, and signers pace their sweeps (`a0d10b6`) | 1,319 | 3.3 | about 110 |
| the same, with statements kept to half of a block, and chunks of 200 outputs | 2,202 | 2.7 | 100 to 150 |
| the same, and the kernel paces at 1.2 budgets | 1,558 | 4.4 | about 100 |
| the replica writes slices of 5 ms, at 1.15 budgets, with whole blocks and chunks of 1,000 (as `7f34706`) | 783 | 1.8 | not counted |
| slices, half of a block, and chunks of 500 | 684 | 2.3 | not counted |
| **slices, half of a block, and chunks of 200** (as `7828388`, which has 250) | **635** | 2.4 | none while chunks flowed |

**We guessed wrong twice.** We first blamed the sweep, but the waits were highest after it had ended. Then we blamed the mean rate, since the leaders sent 70 to 97 Mbit/s. But with half of that rate
they lost as many packets, and the waits grew. The cause was the burst. The kernel paces whole segments, and with an MTU of 60,000 bytes one segment holds a block, so seventeen feeds still reached the
link's short queue in the same instant. Slices that the replica times itself end that on any MTU, need no word from a reader, and removed our only `unsafe` call outside `eightfold`.

Once nothing is lost, a payout waits for its block's size, since the replica sends it to every reader. That is why smaller blocks helped only then. They have three costs. Key generation takes half a second longer at 100 Mbit/s.
A report names four times as many chunks, so reports took 25 kB a second of the log during this flood, where they had taken 19. And a flood of deposits settles more slowly on thin links.

At 20 Mbit/s the kernel's pacing gave 2,895 and 3,291 ms, with the log standing still for over 2 s in the ceremony. Slices and small blocks gave 2,053 ms in one run, and the longest gap in the log was 0.5 s. That run also had a
leader timeout of 200 ms. Its peak was in the sweep, when every signer downloads 9 MB of ledger blocks over the link that its payouts use. It also showed that 1.15 budgets is too slow for catching up: the benchmark's own reader took a minute over the
log of the funding. A feed that is a full block behind now gets its address's whole ration (`ca1c316`).

## What else failed

- **Readers move in herds.** With the fixed window, readers left a replica 667 times in 140 s. All 17 in a region leave together, double the
  next replica's load, and then fall behind there. A reader's timeout was reset by each block that arrived, so it never learnt. It now
  decays over 10 s, and the same run had 70 moves.
- We then let a reader go back to its nearest replica only while its source owed it no block. An overloaded source always owes one, so
  Asia's readers stayed in the west, and the log fell to three blocks a second. A reader now decides at the moment when an overdue block
  arrives (`75dc6b0`).
- **A replica's own two readers left it** when it was 100 ms late, and fetched the log twice more over the very link that had made it late.
  They now wait a second (`5632eea`).
- A [shorter leader timeout](15-leading-the-log.md) made views fail under the dealings at 20 Mbit/s, and the worst wait rose to 6 s. Timeouts were then doubled
  as soon as a load showed (`8465836`). That went with the window, since anyone could make a load show.
- The benchmark charged a replica's link for what it read from itself, which was a third of what it seemed to receive.
- Two earlier ways to steer the window were mended one at a time (`5fb598c`, `4a47184`): a lying leader's junk kept it shut, and idle readers
  cost the others 100 ms each. We should have seen the class then.
- **Lying sources could keep a reader.** Junk earned a source up to 96 s, and it was then shunned for 10. In a simulated hour a reader had
  an honest source for 75% of the time with one near liar, for 16% if congestion had first raised its timeout, and for under 0.1% with two
  liars. A source is now also shunned for twenty times what it wasted, and all those shares are above 85%. The extra time for a source that keeps sending was 3 s, and is now what the budget needs for one block.
- Keeping half of each queue for authors with nothing waiting (`1d4a7d8`) let entries in, but they still waited behind all the junk.

## A stalled log says so

Every node has a reader, which sees the newest certificate of any replica even while it lags. So the reader is where a stall is noticed
(`c79b255`). After 5 s without a new certificate it warns, and names the replicas that do not answer. The gauge of queued bytes used to be
set only when a block became final, so it froze just when it mattered.

## Does it still stand?

Yes. [SECURITY.md](../SECURITY.md#known-weaknesses) says what a liar can still do with its own share. Beside that:

- An honest member's entry waits for as many bytes of each other author's as that member has lately posted. One liar counts as four authors, since its custodian can post too, and chunks wait apart from other statements.
- A flood of deposits settles at 2,000 outputs for each round trip of the log, so 40,000 take about 17 s in four regions, and longer on thin links.
- The budget assumes that readers spread evenly over the replicas. When one replica is down its readers move, and a full log then overfills another's link.
- The derived deadline allows for dealings, and not for many escrows while liars also flood. Each escrow that arrives puts its deadline off, but the first must come in time.
- The ration's three budgets and the slices' 5 ms are reasoned and not tuned. The relays on one host lose nothing, so only real machines can judge them.
