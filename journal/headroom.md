# Five thousand withdrawals a second, and more than that

The targets, at 43-of-64 on one host with 32 vCPUs: a p99 of at most 1 s at a steady 5,000 a second; and beyond capacity
503s, every accepted request paid, and normal waits within 10 s of the overload's end.

## The problem

At `8cb87b4`, on a quiet EPYC, both failed. At 5,000 a second the p99 was 13 s. Every signer checks and applies every
request, so the host has 100 µs for each of 320,000 a second, and a signer alone took 106. In a surge of 15,000 a second
nothing shed load: gateways said `catching_up` or nothing, sends were 41 s late, and waits stayed above 30 s to the end.

## The cost of a request

A profile of 8 signers put a little over half of their time in the signature check, and a quarter in the balances. We had
suspected snapshots, events and starting threads. None of them showed, and we left them alone.

**Balances** (`bc96bd1`). They were a persistent vector, beside a sorted array of 2 million keys. Finding a key missed the
cache a dozen times. Changing a balance copied a path of 64-way nodes, and then dropped the old one: each copy touches 64
reference counts that lie all over memory. Now a table of the keys' first two bytes shortens the search, the opening
balances never change, and those that differ are in a small B-tree. The two no longer show among the leading symbols. The
price is that the tree grows with the accounts that have moved; we have not run `bench recovery` again to see by how much.

**Signatures** (`e2f18ef`). libsecp256k1 has no batch verification, but we had Pippenger's method
[already](checking-nonce-points-in-batches.md). In µs a signature, reading the key included, from
`cargo run --release -p threshold --example batch` on a Xeon at 2.3 GHz at a load average of 300; three runs:

| At once | 1 (libsecp256k1) | 16 | 32 | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|---|---|
| | 63, 64, 67 | 81, 82, 83 | 72, 68, 72 | 57, 58, 58 | 48, 50, 49 | 41, 41, 42 | 37, 37, 38 | 32, 33, 35 |

So batches start at 64, and an ordinary day's entries are checked by libsecp256k1 as before. A block at 5,000 a second has
about 125 entries, which saves only a quarter. What matters more is the slope: a follower that is behind takes all the
blocks that have arrived as one batch, so it gets cheaper just when the host runs out. For the same reason a second
thread now starts at 1,024 entries, not 128.

This puts code of ours between a forged request and a payout. It is 40 lines, sees only public values, passes BIP 340's
vectors, and is tested with every single bit flipped and with errors made to cancel. Our first version gained far less:
`XOnlyPublicKey::public_key` takes a second square root to recover a point that it has just parsed.

Both changes together, as `signer_cpu_s` of `bench handover --signers 16 --steady 10 --rate 5000`, alternately, on 12 vCPUs
of the same busy machine: 59, 72 and 57 s at `d30f084`; 50, 47 and 49 s after. That is about a sixth, less than the profile
had promised. It includes signing, and the other changes between those commits.

Not tried: another allocator (about 4% of a signer's profile, and more of a gateway's), other build options for libsecp256k1,
and adding points in affine coordinates, which would speed up batches further but needs field arithmetic of our own.

## Overload

The state machine already deferred requests when payouts fell behind. But a deferred request costs every signer its
signature check all the same, the bound of 40,000 was eight seconds of work, and each gateway let 10,000 more on to the log.

- A gateway now turns a request away before it checks the signature: when it is itself behind, when 2,500 are undecided, or
  when those and the backlog come to more than `max_backlog`. That is a window, as in TCP: the log gets new requests only
  as fast as the signers report old ones paid.
- `max_backlog` is 15,000. Reports can be 1.2 s apart, so at 5,000 a second the backlog seems to be 10,000 when all is well.
  At 50 a second only the age limit of 10 s can be reached, and that is unchanged.
- With 2,000 undecided, a run on a starved host collapsed: 75,000 requests drew 408,000 `busy` answers, because our clients
  came back after 50 ms. They now keep to `Retry-After`. With 4,000, two gateways held more requests than the load
  generator had descriptors for, so the queue moved into the generator and nothing was shed in time. Hence 2,500.
- The generator signed on the thread that keeps the schedule. That is now done by the tasks that send.

**In a surge, the benchmark's clients give up at a 503** (`--on-503`). If they all tried for ever, 12 s at 15,000 a second
would leave 120,000 of them at the door, and the overload would last another half minute whatever the federation did. Those
who give up count as refused, so a surge's overall percentiles are endless; its own figures are under `surge`.

## Results

At `2930368`, on 32 vCPUs (hyperthreads) of an AMD EPYC in a virtual machine that ran nothing else. The two commands ran
in turn, three times each, and every run kept every promise. "Stolen" is how long the vCPUs waited for the physical host,
which has other tenants. The figures of `8cb87b4` above were taken earlier, and not alternated with these.

| `custody bench handover --steady 30 --rate 5000` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| wait p50, ms | 2,478 | 468 | 511 |
| **wait p99, ms** (target 1,000) | **9,841** | 740 | 978 |
| worst wait, ms | 22,583 | 938 | 1,958 |
| 503s, all sent again and paid | 170,778 | 0 | 3,638 |
| signers' CPU, s (1,022 before) | 658 | 604 | 609 |
| stolen, s | 172 | 30 | 18 |

| `custody bench handover --steady 36 --rate 1000 --surge 15000` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| turned away, of 180,000 | 137,588 | 150,472 | 142,328 |
| accepted a second | 3,551 | 2,461 | 3,140 |
| accepted and not paid | 0 | 0 | 0 |
| p99 of the accepted, ms | 4,575 | 4,038 | 2,097 |
| of which the generator's own lag may be, ms (its p99) | 2,890 | 2,100 | 508 |
| **seconds until waits are normal** (target 10) | 4.7 | 3.1 | 0.9 |
| stolen, s | 22 | 142 | 7 |

**The overload target is met. The steady one is met in two runs of three, and has no margin.** The host is nearly full at
5,000 a second. In run 1 it lost about a tenth of its processor time, fell behind after 9 s, and did not recover while the
load lasted. The surges show why: turning requests away costs processor time too, in the gateways and in a generator that
shares the host, so the federation accepts only about 3,000 a second while it sheds. Clients that retry then keep it there.

[A later entry](23-client-and-overload.md#when-to-come-back) has clients that do retry.

Still open then ([a later entry](a-cheaper-request.md) gives the steady target its margin):

- Every 503 in these runs was `busy`. On one host the gateways starve with the signers, so the bound on undecided requests
  acts first. The backlog's window is exercised only by a test, with the signers paused.
- Four fifths of a wait at 5,000 a second pass between a payout's planning and the ledger's taking it. We have not
  profiled that part.
- The index's store syncs its journal under its write lock at each flush, which stalls a gateway's answers. It may be the
  hiccup late in run 3; we did not confirm that.
