# 119. A harder benchmark

**Problem.** `bench handover` was kinder than the world. Nodes died cleanly, a burst lasted a second, and every client backed off when it was told to. [Outside testers](117-two-prototypes-together.md) had to patch it for each question.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who leads the log? | Work it out from the view; ask each replica; count proposals | **Count proposals** over 100 ms. The view's leader depends on the design that is being compared, and a deposed leader may not know it. Where leaders take turns, this finds one of them |
| How is a node made slow? | The relays' `Delay`, which sleeps before each read; a new `Lag` | **`Lag`,** which only moves each piece's arrival. `Delay` gives anything from none to all of its time, and caps a connection at 64 kB for each sleep, so it would have measured a thin link |
| Did the fault strike? | Trust the order; look at the product's symptoms; count in the relays | **Count.** A good design shows no symptom. A run whose fault hit nothing fails |
| Where do the bots run? | Among the honest clients; in a process of their own | **Their own.** At 10,000 calls a second they keep over 10,000 connections open. In one process they would take the honest clients' descriptors and runtime, and the wait would measure the benchmark |
| From which address? | Their own; the clients' | **The clients'.** That is how a gateway behind a proxy sees them, and a defence by address cannot pass the test |

A bot that has no descriptor left skips its call, so the report gives the rate that was really made.

## Each option, on the design of rules 4

`c106ef29` ran each row three times, with new seeds, on 32 vCPUs (AMD EPYC) that ran nothing else. Other tenants disturbed the second round. All runs were correct and refused nothing, and every fault hit. Rows have `--network providers --ledger-nodes own --signers 25`, unless they say otherwise.

| Options | Wait, ms | Target | Median | Longest gap in acceptance | Sweep, s; its limit is 2.3 to 2.6 |
|---|---|---|---|---|---|
| `--burst 1000 --fault slow-leader` | 1,262; 1,194; 1,098 | 1,000 | 560 to 574 | 528 to 567 | 3.5 to 3.8 |
| the same with `deaf-leader` | 1,078; 1,441; 1,230 | 1,000 | 521 to 736 | 473 to 667 | 3.6 to 5.2 |
| `flapping-leader` | 2,354; 1,578; 2,392 | 1,000 | 526 to 856 | 1,054 to 2,076 | 3.7 to 7.5 |
| `slow-provider --lose west` | 1,428; 2,077; 1,537 | 1,000 | 617 to 749 | 631 to 1,345 | 5.1 to 6.1 |
| `lose-provider --lose east --provider-sizes 8,7,5,3,2` | 1,631; 3,191; 1,527 | | 626 to 669 | 578 to 2,151 | 8.4 to 9.5 |
| `lose-provider --lose east --signers 100` | 1,452; 1,582; 1,356 | 900 | 733 to 856 | 576 to 618 | 11.0 to 12.5 |
| `--link-mbit 100 --run 1000` | 871; 999; 843 | 1,000 | 578 to 630 | 198 to 248 | 4.0 to 4.9 |
| `--run 500 --storm 10000` | 6,794; 5,271; 4,743 | 900 | 2,081 to 2,136 | 327 to 451 | 4.3 to 5.3 |
| the default case, with none of these | 140; 140; 137 | 138 | 77 to 80 | 57 to 61 | 3.2 to 3.4 |

The bots really made 9,914 to 9,949 calls a second, and about 2,200 withdrawals a second were paid.

**`210793fe` is no faster.** It ran two rows in turn with those, and has the fixes of bugs but not [the sweep's new rule](149-one-rule-for-the-sweep.md). The default case waited 125, 210 and 142 ms, and 100 signers without the east 1,401, 1,941 and 1,432.

## A failure

Two small federations at five providers, run at once on two processors, both failed their tests. One of them alone takes 1.1 processors. In the report that we read, the benchmark's own thread had stood still for 6.4 s, the log for 69 s, and 214 requests were never decided. No promise broke. So the new tests at five providers have a step of their own in CI, with three processors each. The older tests of the benchmark first moved there too, which a second reader found milder than before, and they are back.
