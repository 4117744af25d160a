# 295. Waits that nobody steers

**Problem.** Under a storm a gateway gave a p99 near 5 s, where the benchmark read 1,383 ms from the ledger ([250](250-why-it-is-slow.md)). There were three causes.

| Cause | Now |
|---|---|
| An arrival was noted before its signature was checked, under its account and id. Junk that came back waited, and a forged copy erased a true arrival | A request waits only once it is well signed and the log would accept it. Until then its tries are kept under a name that covers all its bytes |
| The bots' valid withdrawals wait behind their own, as admission means them to, and outnumber all others | Accounts that flood are timed apart, as `flooding` |
| A request that came to another gateway counted from its block. With five gateways that is most of them | Those that came here stand for all, if they are at least a tenth |

A call that is turned away is still not checked, with two exceptions: a request that comes back in a stall, or nobody would be waiting; and the few that prove a flood. Junk could always have itself checked by naming an idle account, so this gives it nothing new.

An outsider could also raise "More is asked than can be served" by sending a body slowly. That no longer counts. It was found by reading, and has no test.

## What a flood is

`lab/gateway-checks/storm.py` compares each second's answer with the benchmark's honest requests of the same ten seconds. An answer agrees if its median and its p99 are both within a fifth. These runs had four signers and two gateways on three cores of a host with a load of 120 to 280. To make a crowd at that size, `log_bytes_per_s` was 50,000 for 600 calls a second beside 70 honest ones, and 100,000 for 1,500 beside 110. Each figure is one run.

| An account floods once | Answers that agree, at 600 | At 1,500 | What went wrong |
|---|---|---|---|
| never, as before | 0 of 47 | | The p99 was typically 3.15 times the ledger's |
| it is turned away while two of its own wait | 40 of 46; 41 of 44 | | Honest accounts with a short burst were set apart, and a forger could bring that about |
| four valid ones are turned away while another waits | 37 of 46 | 34 of 44; 27 of 47 | Some bots queue for seconds and are seldom turned away. One such bot is 1% of the samples |
| **in a crowd, four valid ones come in quick succession while another is open** | 21 of 47; 26 of 47 | **45 of 45; 47 of 47; 46 of 46.** 19 of 44 on starved cores | See below |

**It does not always agree.** The median was within 3% in every answer that we read, but on starved cores. The p99 misses in two ways.

- Both runs at 600 had one seed. In the second we traced the long waits: an honest account sent eight requests in 2.5 s, admission queued it as it does a bot, and its last waited 10 s. The benchmark counts it as honest, and the gateway as a flood. The first answers of so gentle a storm are also too high, until each bot has shown itself.
- On starved cores, shared with four fuzzers and other devnets, the gateway gave as little as two fifths of the ledger's figures. It cannot time a call that it has not yet read, which we take to be the cause. An earlier such run of the old code left a call to `/v1/waits` unanswered for 30 s. Neither was traced.

Nothing was run at 100 signers or 10,000 calls a second.

**A wrong guess:** the third rule's errors were about 550 ms, which is what the reports' way takes, so we blamed payouts without a `taken_at`. The stages showed that all of it lay before acceptance.

Not built: to weigh each account once, which leaves the p99 to the bots; and to set apart whatever steps back in line, which in a federation with few accounts is nearly all.

## Who can still move it

- Whoever pays for withdrawals from many accounts, each of them modest, makes a true crowd, and the figure says so.
- An honest account that asks as a bot does is timed with the bots. If no other asks, `now` counts from acceptance, and `flooding` has the whole wait.
- A member that posts a payout's signatures first can misstate that payout's end, but not beyond the blocks around it. This is unchanged, and names nobody.

## Links that a member denies

A member's word that it lacks links named their other ends, and advised to mend the paths ([bug 965](bugs/965-a-liar-shows-as-a-broken-path.md)). One member must deny over two thirds of its links to lower a margin. From there on it now counts as not reached itself, and only it is named. Several liars together can still lower a margin with fewer each, and the alarm then gives that as their word.
