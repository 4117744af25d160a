# When things are slow, nobody sends more

## The problem

On 74 machines with every link at 100 Mbit/s, the log stood still for seven minutes while the funding's 40,000 outputs waited to
settle. One replica received 5.3 GB, to order 5 MB. `custody bench handover --network regions --link-mbit 100` shows the same on one
host. Anyone who makes many deposits at once could cause it, and no node's log said anything.

We went through every retry, resend, stand-by and timeout that touches the log. Each answered slowness with more bytes:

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

All pauses come from one pure type, `service::Backoff`, which the signer's duties and the HTTP client use too.

## The real limit is what a replica sends

A replica passes every block to about 19 readers. So at 20 Mbit/s the log can grow by 125 kB a second, of which ordinary traffic takes
40, and a ceremony's dealings (326 kB) hold the link for almost three seconds. Stopping the resends is not enough: payouts would wait behind
whatever had been ordered. Large entries have to wait *before* they are ordered, where small ones can pass them.

| Option | Verdict |
|---|---|
| Offer a large entry by digest, and let the replica grant bytes | It protects what a replica receives, which is a nineteenth of the problem, and adds a round trip to every dealing. Not built; we enquire only for repeats |
| A configured rate for large entries | One that suits 20 Mbit/s makes key generation take 4 s everywhere, and an operator's figure goes stale. Not built |
| Readers fetch bodies from one another | The only way to raise the limit, but a new network with its own liars. Not built |
| Shrink the chunks | A real deposit is 64 bytes of txid and account, which do not compress. Not built |
| Only the lead's window of chunks | Built, and kept, as it also bounds what replicas receive. It does nothing for dealings or escrows |
| A fixed window of 256 KiB, by readers' receipts (`65c574a`) | Enough at 100 Mbit/s. At 20 a ceremony aborted, and in a second run key generation took 36 s and the median wait was 26 s |
| A window of 200 ms of the median reader's rate, and at least 160 KiB (`1bd353b`) | At 20 Mbit/s, a worst 5 s of 2.2 s on one host with 5,000 coins, but 11 s on real machines |
| **100 ms of that rate, and at least 64 KiB, which one entry may overrun** | Chosen |

## What we got wrong

- **Readers move in herds.** With the fixed window, readers left a replica 667 times in 140 s. All 17 in a region leave together, double
  the next replica's load, and are then left behind there. Patience that was reset by each delivered block never learnt. It now
  decays over 10 s, and the same run had 70 moves.
- We then let a reader go back to its nearest replica only while its source owed nothing. An overloaded source always owes something, so
  Asia's readers stayed in the west, and the log fell to three blocks a second. The choice is now made at the moment a debt is paid.
- **A replica's own two readers left it** when it was 100 ms late, and fetched the log twice more over the very link that made it late.
  They now wait a second.
- A [shorter leader timeout](leading-the-log.md) made views fail under the dealings at 20 Mbit/s, and the worst wait rose to 6 s. A
  window is now spread over two blocks, and timeouts double as soon as a load shows, before any view has failed.
- **One host hides lost packets, and they were the largest cost.** On 74 machines at 100 Mbit/s the worst 5 s stayed near 1.2 s whatever we did to the
  window (1,261, 1,137 and 1,289 ms). The sockets showed why: a block written to 19 readers at once overflows the link's queue, up to an eighth of a feed's
  bytes were retransmitted, and one replica had had 1,428 retransmission timeouts, of 200 ms or more. Near readers now take turns, with 128 KiB on its way to all
  together. The next run added no timeout, and its worst 5 s was 678 ms. The relays on one host lose nothing, so only a unit test guards this.
- A single reader of history, the command that proposes a rotation, stopped the log for a second by filling a replica's queue. Receipts now pace it.
- The benchmark charged a replica's link for what it read from itself, which was a third of what it seemed to receive.

## Results

[On 74 machines](leading-the-log.md#on-74-machines) the log's longest gap is 0.3 s at 100 Mbit/s with 40,000 deposits at once, and 3.1 s at 20 Mbit/s, where the
handover ends in 31 s. Bytes are counted on one host, with `--network regions --link-mbit 100 --deposit-burst 40000`: at `8465836` the busiest replica received
2.3 times the log's bytes, in one run. At 20 Mbit/s with 5,000 coins, where consensus weighs more, it was 2.8 to 3.8.

The regression tests count bytes. In `bulletin/tests/bulletin/thin_links.rs`, the old writer sent 2.0 MB where 0.4 is needed, and the old
readers had not got a megabyte through a thin link after two minutes. `signer/tests/duties/watching.rs` counts the outputs that are posted.

## What it costs, and what stays

- A flood of deposits settles at two chunks for each round trip of the log: 40,000 take about 17 s in four regions. Later blocks
  settle behind it, so a handover that meets one takes that much longer.
- A source that keeps sending junk can now hold a reader for 3 s, where it had a few hundred milliseconds. One that is silent cannot.
- Only large entries are paced. Thousands of requests at once still go into one block, and take a thin link seconds.
- A lying leader can still propose 1 MiB in each of its turns.
- At 20 Mbit/s the dealings of 64 members need more than half of the default `phase_deadline_ms` (key generation took 8.3 s). Thinner links, or many escrows, need a longer one.

### What a review found

- **One lying leader could keep every large entry out.** Large entries got a turn after a second without any, and the liar's junk counted. With the window shut,
  by its own blocks or by readers that it faked, no dealing or chunk entered. Now each leader counts only its own blocks. It waits 2 s, so that two leaders pass as much as before.
- **Lying sources could keep a reader.** Junk earned a source up to 96 s, and it was then shunned for 10. In a simulated hour, a reader had an honest source for 75% of the time
  with one near liar, for 16% if congestion had first raised its patience, and for under 0.1% with two. A source is now also shunned for twenty times what it wasted, and all those shares are above 85%.
- **The wait for a turn on the uplink had no bound,** so each reader that sat out its turn cost all the others 100 ms. It is now 500 ms at most.

None of the three was measured on thin links afterwards. What stays is in [SECURITY.md](../SECURITY.md#known-weaknesses). Serving authors' large entries in turn, and not by arrival, would close the worst of it.

## A stalled log says so

Every node has a reader, which sees the newest certificate of any replica even while it lags. So the reader is where a stall is noticed: after
5 s without a new one it warns, names the replicas that do not answer, and repeats that with backoff. `status` shows the same. The alert
for a stalled log existed; `CustodyLogCongested` is new, for the state before it. The gauge of queued bytes used to be set only when a block
became final, so it froze just when it mattered.
