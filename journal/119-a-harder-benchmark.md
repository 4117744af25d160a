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

## A failure

Two small federations at five providers, run at once on two processors, both failed their tests. One of them alone takes 1.1 processors. In the report that we read, the benchmark's own thread had stood still for 6.4 s, the log for 69 s, and 214 requests were never decided. No promise broke. So the new tests at five providers have a step of their own in CI, with three processors each. The older tests of the benchmark first moved there too, which a second reader found milder than before, and they are back.
