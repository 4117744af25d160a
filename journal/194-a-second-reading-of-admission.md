# 194. A second reading of admission

A model that had not written them read the gateway's line and places, the shares of block space, the shared pages of streams and the sponsor's raising of sweeps, with every test that they changed. It ran nothing. **It found no wrong answer and no panic.**

- A repeated request skips its signature's check. That is sound: its name covers the account, the body and the signature, and is recorded only after a check.
- A stream's shared page is made from confirmed blocks alone, and each reader checks for itself that pruning has not overtaken it. A shared overview is begun after all its callers came.
- The changed test of the room is as strict as the old one.

It left three remarks.

1. Two tests that no account with refusals is starved went with the old ranks, and have no successor. By reading, such a request is the oldest after 16,384 more tickets.
2. A request gets its ticket before it is known to be deferred. So future-dated ones can age for free, and from over a thousand funded accounts they then pass newer honest ones, once each and at the full price.
3. While payouts fill more than three blocks, each block of the log passes over the pending transactions, and over the inputs of every underpaid sweep.
