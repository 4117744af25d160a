# 305. The guides for rules 5

Each change since [entry 85](85-the-shorter-guides.md) had added its sentence, and the manual had 59,000 words against a target of 42,000. We rewrote the guides, and kept every command block that tests run, byte for byte. The old pages are at `b4f9be67`.

| Words, by `wc -w` | Before | Aim | After |
|---|---|---|---|
| operating | 5,329 | 4,200 | 4,192 |
| runbook | 6,070 | 4,600 | 4,570 |
| API | 4,947 | 4,100 | 4,165 |
| testing | 3,917 | 2,000 | 1,940 |
| contributing | 517 | 450 | 444 |
| changelog, which is not counted | 5,564 | | 2,412 |

**The testing page is shorter by a move.** The stand-in's methods and the benchmarks' lesser figures are reference for whoever works on the lab. They now lie beside that code, in two READMEs of 2,000 words, which the manual's count leaves out. The counts behind the machines' sizes went to [entry 257](257-sizes.md).

The API page is over its aim, since it had to gain what it lacked. It saved most by one table for the four kinds of request, and one layout for the three signed messages.

## What was wrong

| Page | Said | Is |
|---|---|---|
| API | A pause defers withdrawals and transfers. | It defers openings too. |
| API | A cursor never skips. | One from a restored gateway of rules 4 can ([621](bugs/621-a-cursor-skipped-released-dust.md)). |
| API | Its table of codes lacked 15, of which six were nowhere on the page. | It has all that the schema names. |
| API | Nothing of `unreported`, `limit`, `Last-Event-ID` or the size of a body. | They are there. |
| runbook | A node on an old disk catches up before it votes. | Enough old disks can still lose a confirmed block ([641](bugs/641-former-replicas-began-a-rival-log.md)). |
| runbook | Messages about disks in other words than the nodes print. | It has their words. |
| operating | Nothing of Bitcoin's batches. | They take 10 s, and withdrawals wait for them. |
| changelog | The forged snapshot and required steps lay among 65 fixes. | They lead their release. |

## How we checked

- A script listed each name and number that a page had lost, and each that the code lacks. Others checked the links, the alarms' codes and the quoted messages. The routes were compared with a live gateway's schema.
- A small client, which shares no code with ours, signed as the new API page says. A 3-of-4 devnet gave the documented answer to each of 19 requests: all three tags, all four kinds, an order twice, a priority, deadlines, a pause and a freeze.
- The target `operating` ran the command blocks. A script followed the guide's rehearsal, and founded and funded a healthy federation of five.

Nobody who is new to the project has followed the new pages.

## Reasons and details that have no other home

- `request_lifetime_s` is at least 7,200 so that a request outlasts a leap of the replicas' clocks.
- A provider's name is folded: `Acme Cloud` is `acme-cloud`, but not `acme`. The verdict on its loss counts the nodes that are down already.
- Wallets and indexes slow a Bitcoin node's answer, and each payout waits for the one before to be taken.
- Replicas within 20 ms of one another make withdrawals faster, but one regional outage then stops the log.
- The forecast's 99% comes up to `seasoning_blocks` later if about 1% of the coins are too young to move.
- After an upgrade, `motion`, `vote` and `log export` cannot replay the old rules, nor a sponsor rules 2. A later release lets those up to rules 3 replay with no vote, which is why it must be adopted.
- An export lacks later payouts, which look like thefts to an audit. That is what `--as-of` is for.
- A late deposit's move must mature, since former members could spend the coin after a reorganisation.
- `reserve_draining` leaves sweeps out.
- Transactions whose memos differ are held, since a wallet may have reordered their outputs.
- An expiry needs no room on the log, so no overload holds it up.
- A control's id ends with its signer's first bytes, so that no other key can use that id up.
