# 512. The client and the example bridge can answer wrongly while a gateway is down

**Status:** open.

**Found** by a tester. Each showed in three runs of three, and each control held.

| Id | How it showed |
|---|---|
| TG11 | One block was replaced, and 1 BTC to an opened and proven address was held as `no_memo`. Bug 388's fix compares only heights. |
| TG18 | The bridge started with an empty database while the only gateway with all the past was down for 6 s. Its books stayed at −5,000,000 sat, against a true 0. |
| TG12 | The bridge fails an order that the one before it would make payable. |
| TG14 | The bridge shows deposit addresses in a halt, and writes no `failed/N` for a malformed order. |
| TG15 | With one gateway dead, `account withdraw` waits out its patience, and hides the other's refusal. Bug 424's fix brought that in. |
| TG13 | `account deposit --genesis --amount` fails if one gateway is down. |

**Tests.** None yet.

**Cost.** Nothing yet.
