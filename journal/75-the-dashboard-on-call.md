# 75. A dashboard for a custodian on call

**Problem.** Tried as someone on call would use it, the dashboard failed in ten ways. It gave no verdict, cause or advice, and could not find a credited deposit. Some of its answers were wrong: see [bug 260](bugs/260-the-dashboard-gave-old-and-foreign-answers.md).

## Choices

The options that lost were rejected by reading, and never built.

| Question | Chosen | Rejected |
|---|---|---|
| Who judges | The gateway, in `answers/health.rs`. `/v1/alarms` carries the verdict, so `custody status` makes no further call, and works with a gateway of rules 2 | The page, which would be a second copy of the rules |
| What the page reads | One `/v1/overview` a second | Ten reads twice a second, as before. They showed different blocks, and one failure lost them all |
| A restart during a stall | `overview` gives whatever confirmed state the gateway can rebuild, and the browser keeps the last that it saw | `allow_old` for every read before the start. Programs rely on positions that do not go back |
| Unconfirmed blocks | `overview` takes only the missing signers from them | To filter `members` and `alarms` in the page, which would have to know each field's source |
| Sponsors' wallets | The gateway reads the metrics of those in its configuration, every 2 s, and takes only numbers | Reports on the log, which need a rule and which anyone could write. A ledger node for each gateway |
| Who may switch off | By name, with the function behind `may-leave` | By identity, as in `members`. After a renewal, that says "for good" beside a name that is still needed |

A stranger who overloads a gateway turns its verdict to a warning. We accept that, since the warning is true.

It costs about 640 lines of Rust, a third of them types and advice, and 390 of the page.

## Wrong guesses

- During a founding the first verdict was "the reserve is used up", with the advice to pay an address that did not exist yet. A founding now comes first.
- Screenshots showed three more. An alarm from the old state stood above the bar that calls data old. In a stall, `replicas_absent` named all four replicas when two were down. And "501 BTC will go when fees fall" was false, since large coins do not wait.
- To replace a panel's elements at each refresh would lose the keyboard's focus every second. The page now changes only what differs.

## Tests

`lab/gateway-checks/on_call.py` stages each trouble on a 5-of-7 devnet, and holds it until a desktop and a phone have shown it. It takes 105 s, beside the fuzzers.
It passed 10 times in 10, two at a time on four shared cores. To show that each state really holds, one more run waited 7 s before every look. It took 472 s, and passed.

The older check of a rotation had a race, which we found by reading and never saw fail. It kept a needed member paused while two browsers took full screenshots, and the ceremony's deadlines of 4 s ran on. It also had to catch the grace window in passing.
It now saves the gateway's answers at those moments, and shows them to the pages afterwards, with the same assertions. So it no longer stops the miner for its picture. `on_call.py` watches a handover that is held still, and a real halt in place of the mocked one.
Reads that assumed a 200 now wait for the present. The fuzzers had seeds already, and now also a fixed order of sets. We found no race in `deploy/check`, which passed 6 times in 6.

**Not tested in a browser:** a low wallet, shedding, a forfeited key, transfers among the results, and any browser but Chromium.
