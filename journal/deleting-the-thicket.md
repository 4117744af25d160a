# Deleting what served only a crowded host

## The problem

Our cheap test runs 74 processes on one host, and our customers run each on its own machine. Several mechanisms had been added to get the test
through on hosts with too few processors. Each had state, constants and a paragraph of documentation, and a reader could not tell them from what
a deployment needs.

## What went, and on what evidence

| Mechanism | What our own figures had said |
|---|---|
| A starved signer reads the log in gulps, stretches its timeouts and looks at the clock less often | [no gain for payouts](a-starved-sweep.md#what-it-costs-elsewhere), and on 8 vCPUs one run's median wait doubled. It also caused a bug: a starved signer often did not count as caught up |
| The stand-in ledger verifies a starved sweep in the foreground | needed only with the sweep at normal priority, an option that we did not keep |
| Members take turns to report and to speak in a ceremony | [no gain in the worst 5 s](taking-turns.md#measured) when the two versions ran in turn, and key generation on separate machines went from 0.2 to 0.6 s |
| A payout's first session is hedged after 5 ms | "not shown to help" |
| Pings slow down as a sweep ages, and a busy coordinator reviews the sweep less often | fewer messages in virtual time, and no measured gain |

All went in `f42e6cc`. The eight tests of these mechanisms went with them, and every other test passed unchanged.

In the same spirit, members near the ledger no longer submit for a distant lead, since [one of them now leads](choosing-the-lead.md). The
coordinator became its sessions and three policies with [one clock for stand-bys](who-coordinates-a-key.md#stand-bys-count-waves-not-seconds), and
the signer's folders now show its three parts: the duties, the shell, and the contract between them.

## Still to be judged

The stockpile of nonces, the idle scheduling class and the wait for a dying predecessor are still there. Whether each earns its lines depends on
what a signature costs, so they are to be measured with the cheaper arithmetic, on one host and on a machine for each node.
