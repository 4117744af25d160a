# 512. The client and the example bridge can answer wrongly while a gateway is down

**Status:** fixed.

**Found** by a tester. Each showed in three runs of three, and each control held.

| Id | How it showed |
|---|---|
| TG11 | One block was replaced, and 1 BTC to an opened and proven address was held as `no_memo`. Bug 388's fix compared only heights. Fixed as [550](550-a-replaced-block-held-a-deposit.md). |

The tester's other finds are fixed: see [478](478-the-bridge-keeps-a-cursor-without-the-past.md) and [479](479-a-dead-gateway-hides-a-refusal.md).

**Tests.** See those files.

**Cost.** See bug 550.
