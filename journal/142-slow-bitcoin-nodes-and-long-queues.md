# 142. Slow Bitcoin nodes, and long queues of payouts

Our stand-in answered at once and had one mempool, which hid three faults. A proxy that imitates Bitcoin Core's 16 threads, its queue of 64 and a mempool for each node showed them. A fourth showed under overload. Core itself did not run.

Each change mends one of them, so its gain is its own row. Real figures are one run each of 3-of-4 on a busy host, against three earlier runs. Virtual ones are exact.

| Fault | Change | Before | After |
|---|---|---|---|
| [770](bugs/770-a-signer-drowned-its-node.md): a node takes 5 s over a submission | Calls have seats, and one that times out keeps its seat | 80 calls at once, 220 to 317 refused in a minute, and `no_margin` | 9 at once, none refused, no alarm |
| [771](bugs/771-one-refusal-cost-seconds.md): nodes refuse a tenth of all calls | A payout without a verdict is tried three times without a pause, and then as a lead would | p99 of 2.2 to 2.9 s | 0.12 s |
| [772](bugs/772-a-nodes-delay-counts-three-times.md): nodes take 0.5 s | Signatures go on the log only after our node's answer | p99 of 2.1 to 2.6 s | 1.50 s |
| [773](bugs/773-a-queue-called-up-stand-bys.md): twelve payouts queue | Each turn that another member signs takes a wave off the stand-bys' wait | in virtual time, 5 stand-bys of 20 members coordinate within 24 payouts | none |

## Seats

Core goes on with a call whose caller has left. So a bound on the calls that we wait for bounds nothing: with a timeout of 3 s and calls of 5 s, the node has nearly twice as many, and a stalled node gets more for ever.
A call that has timed out therefore keeps its seat until the node answers. We give that up after 15 s, since a connection can be lost without a word. So a node that stalls for minutes still gets 12 more calls every 18 s, and fills its queue in two minutes, when it is of no use anyway.

Submissions have six seats, the tip and looks four, and blocks two. So none can starve another, and four of Core's 16 are left.

We did not skip the payouts that others have vouched for. The log's `relayed` needs most members' own word, and a member that skips can give that only once relay or a block has reached it.

## Why the delay still counts three times

A batch closes when fewer than two turns are unsigned on the log. Signatures used to go there before any node had answered, so a request waited for its batch, two earlier payouts and its own. It now waits for one earlier payout.
To drop that too, the log must know how long a turn takes, which needs a new format. The cost of posting later is one answer of the node in a loop that has two rounds of the log.

## Stand-bys

Their clock ran for every queued payout, and a signed one gave back only 8 ms for each input. A full payout mostly has one.
A turn of our own gives nothing back. Otherwise a stand-by that has taken over from idle liars would stand by again for each payout. A lying lead can now spend nearly a wave on each payout of a queue, as it always could on each lone one.
