# Flow control on the log: when things are slow, nobody sends more

## The problem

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
| a leader | proposed up to 1 MiB, and the next leader again if that timed out | proposes what its readers can take; timeouts double under load |
| a reader | left a source 100 ms after another had the block, and fetched it again from its first byte | stays while bytes keep coming, and remembers a slow link for a while |
| a wiped node | dropped a snapshot that came at under 1 MB/s, and in the end read the whole log | takes 64 kB/s |

All pauses now come from one pure type, `service::Backoff` (`eea764d`), which the signer and the HTTP client use too.

## Options for pacing large entries

Stopping the resends is not enough, because the real limit is what a replica sends. It passes every block to about 19 readers. So at 20
Mbit/s the log can grow by 125 kB a second, of which ordinary traffic takes 40, and a ceremony's dealings (326 kB) hold the link for almost
three seconds. A payout waits behind whatever has been ordered. Large entries therefore have to wait *before* they are ordered, where small
ones can pass them. The *window* below is the number of bytes that may be ordered and not yet received by the readers.

| Option | Verdict |
|---|---|
| Offer a large entry by digest, and let the replica grant bytes | It protects what a replica receives, which is a nineteenth of the problem, and adds a round trip to every dealing. Not built; we enquire only for repeats |
| A configured rate for large entries | One that suits 20 Mbit/s makes key generation take 4 s everywhere, and an operator's figure goes stale. Not built |
| Readers fetch bodies from one another | The only way to raise the limit, but a new network with its own liars. Not built |
| Shrink the chunks | A real deposit is 64 bytes of txid and account, which do not compress. Not built |
| Only the lead's window of chunks | Built, and kept, as it also bounds what replicas receive. It does nothing for dealings or escrows |
| A fixed window of 256 KiB, by readers' receipts (`65c574a`) | Enough at 100 Mbit/s. At 20 a ceremony aborted, and in a second run key generation took 36 s and the median wait was 26 s |
| A window of 200 ms of the median reader's rate, and at least 160 KiB (`1bd353b`) | At 20 Mbit/s, a worst 5 s of 2.2 s on one host with 5,000 coins, but 11 s on real machines |
| **100 ms of that rate, and at least 64 KiB, which one entry may overrun** | Chosen (`c24e3ac`, `64554e7`) |

On 74 machines the log's longest gap is now 0.3 s at 100 Mbit/s with 40,000 deposits at once. At 20 Mbit/s it is 3.1 s, and the handover
ends in 31 s. We counted bytes on one host, with `--network regions --link-mbit 100 --deposit-burst 40000`. In one run at `8465836` the
busiest replica received 2.3 times the log's bytes. At 20 Mbit/s with 5,000 coins, where consensus weighs more, it received 2.8 to 3.8
times. The regression tests count bytes too. In `bulletin/tests/bulletin/thin_links.rs` the old writer sent 2.0 MB where 0.4 is needed, and
the old readers had not got a megabyte through a thin link after two minutes.

## What failed, and what we guessed wrong

- **Readers move in herds.** With the fixed window, readers left a replica 667 times in 140 s. All 17 in a region leave together, double the
  next replica's load, and then fall behind there. A reader's timeout was reset by each block that arrived, so it never learnt. It now
  decays over 10 s, and the same run had 70 moves.
- We then let a reader go back to its nearest replica only while its source owed it no block. An overloaded source always owes one, so
  Asia's readers stayed in the west, and the log fell to three blocks a second. A reader now decides at the moment when an overdue block
  arrives (`75dc6b0`).
- **A replica's own two readers left it** when it was 100 ms late, and fetched the log twice more over the very link that had made it late.
  They now wait a second (`5632eea`).
- A [shorter leader timeout](15-leading-the-log.md) made views fail under the dealings at 20 Mbit/s, and the worst wait rose to 6 s. A
  window is now spread over two blocks, and timeouts double as soon as a load shows (`8465836`).
- **One host hides lost packets, and they were the largest cost.** On 74 machines at 100 Mbit/s the worst 5 s stayed near 1.2 s whatever we
  did to the window (1,261, 1,137 and 1,289 ms). The sockets showed why. A block that is written to 19 readers at once overflows the link's
  queue. Up to an eighth of a reader's bytes were retransmitted, and one replica had had 1,428 retransmission timeouts of 200 ms or more. A
  replica now sends to its near readers one after another, with 128 KiB on its way to all of them together (`c29ddb4`). The next run added
  no timeout, and its worst 5 s was 678 ms. The relays on one host lose nothing, so only a unit test guards this.
- One reader of history, the command that proposes a rotation, stopped the log for a second by filling a replica's queue. Receipts now pace
  it (`a3ad20d`).
- The benchmark charged a replica's link for what it read from itself, which was a third of what it seemed to receive.

Our review of `c29ddb4` then found three ways for a liar to steer these mechanisms. We did not measure the fixes (`5fb598c`, `4a47184`) on
thin links.

- **One lying leader could keep every large entry out.** A large entry was let through a closed window after a second without any, and the
  liar's junk counted as one. So it could close the window, with its own blocks or with readers that it faked, and no dealing or chunk
  entered. Each leader now counts only its own blocks, and waits 2 s.
- **Lying sources could keep a reader.** Junk earned a source up to 96 s, and it was then shunned for 10. In a simulated hour a reader had
  an honest source for 75% of the time with one near liar, for 16% if congestion had first raised its timeout, and for under 0.1% with two
  liars. A source is now also shunned for twenty times what it wasted, and all those shares are above 85%.
- **The wait for the uplink had no bound,** so each reader that sat idle in its slot cost all the others 100 ms. It is now 500 ms at most.

## A limit on the number of entries

Bytes are not the only cost, since every follower checks every entry's signature. We patched one replica of four to fill each block that it
led with well-formed, badly signed statements of 130 bytes. (The patch is a few lines in `propose`, and was not kept.) Beside it ran
`custody bench handover --attach DIR --steady S`, with 4 signers and 50 withdrawals a second. The machine had 32 vCPUs (Xeon) and much other
work, and each row is one run, so the figures show orders of magnitude.

| Entries a second allowed | Junk in a block | Processors, load | S | Median wait | Worst wait | Junk checked a second | Log, kB/s |
|---|---|---|---|---|---|---|---|
| any | 7,300 | 32, 104 | 15 | 5.2 s | 13 s | 29,000 | 4,000 |
| 30,000 | 3,000 | 32, 104 | 15 | 0.5 s | 1.4 s | 14,000 | 2,100 |
| any | 7,300 | 8, 150 | 130 | 82 s | **146 s** | 13,000, and falling behind | 2,200 |
| 30,000 | 3,000 | 8, 150 | 130 | 2.7 s | 32 s | 11,000 | 1,500 |
| 2,000 | 200 | 8, 78 | 60 | 0.10 s | 1.0 s | 1,000 | 160 |

The third row breaks P4's two minutes, although nothing was lost or paid wrongly. When the liar was stopped, that row's signer was 193
blocks behind. A junk entry cost a signer 50 to 80 µs.

Since `cbc2dd0`, a leader proposes no more entries than `entries_per_s` allows for the time since the last block. A replica holds back its
vote for a larger block until that time has passed on its own clock, and never votes for more than the idle interval allows. The rule looks
at no entry and no state, so it also binds a lying member, and a depositor with many accounts. We weighed these others, and built none of
them.

| Option | Why not |
|---|---|
| Followers look at the author first | The liar names a real account |
| No vote for a badly signed entry | The liar signs well, and is checked in batches: by arithmetic a third to a half of the cost, bought with signature checks before every vote |
| No vote for entries that the voter has not admitted itself | A client that writes only to one honest replica would then cost it its blocks |
| A small shared budget for requests that would be refused | A replica cannot tell. One balance passes for any number of requests until the first is final, and a copy under a new tag is as good as the original |
| Room by the blocks' timestamps | The liar stamps ahead, and takes the room of those who follow |
| A bucket that saves up for bursts, with a lower rate | A liar can drain it at one voter only, which then cannot vote for an honest burst in time |

The default of 30,000 is high because the benchmark's bursts reach 23,000 a second at a mean of 5,000. As the fourth row shows, it protects
only followers that have about two cores to spare. A federation that pays 50 a second should set 2,000.

The limit costs honest traffic nothing that we could measure. At an even 5,000 a second the median wait was 131, 133 and 122 ms with it, and
128, 130 and 121 without. The p99 was 232, 253 and 219 ms against 271, 244 and 223. Bursts gave us a false alarm, on a host at a load
average of 40 to 210: the p99 was 11, 29 and 10 s with the limit, and 1.4, 28 and 3.2 s without. With equal seeds it was 5.1, 7.2 and 23 s
against 5.2, 5.4 and 41, and at most 6 blocks of 389 came within a tenth of the limit.

A replica's queues needed a rule too. Markers from 256 addresses filled the queue that heartbeats use, and one member's well-signed junk
could fill the one for ceremonies. Since `1d4a7d8` the second half of each queue is kept for authors that have nothing waiting.

## A stalled log says so

Every node has a reader, which sees the newest certificate of any replica even while it lags. So the reader is where a stall is noticed
(`c79b255`). After 5 s without a new certificate it warns, and names the replicas that do not answer. The gauge of queued bytes used to be
set only when a block became final, so it froze just when it mattered.

## Does it still stand?

Yes, but it is three flow controls on top of TCP, and it has these limits.

- A flood of deposits settles at two chunks for each round trip of the log, so 40,000 take about 17 s in four regions. A handover that meets
  such a flood takes that much longer.
- A source that keeps sending junk can hold a reader for 3 s, where it once had a few hundred milliseconds.
- Only large entries are paced. Thousands of requests at once still go into one block, which takes a thin link seconds.
- Large entries are served in order of arrival. Serving their authors in rotation would close the worst of what
  [SECURITY.md](../SECURITY.md#known-weaknesses) lists.
- A lying leader can still propose 1 MiB in each of its blocks. The liar above added 2.1 MB a second to each replica's disk, or 180 GB a
  day. The remedies are a price on refused requests, and a way to remove a replica.
- At 20 Mbit/s key generation among 64 members took 8.3 s, more than half of the default `phase_deadline_ms`. Thinner links, or many
  escrows, need a longer one.
