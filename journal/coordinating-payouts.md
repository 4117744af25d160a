# One lead for all payouts, and timeouts that nobody sets

Unless it says otherwise, each figure is the worst wait from a payout's planning to the ledger, in virtual time, from
`cargo test -p signer --test duties -- --nocapture payouts`. There a message and a job each take 1 ms, so the figures count
round trips and timeouts, and say nothing of CPU. "Four regions" is 16 members, 70 to 210 ms apart, with the lead and its
stand-bys furthest from the log and the ledger.

## Who coordinates

During a handover, old-key and new-key payouts interleave, and each must wait until the ledger has the one before. With a lead
for each epoch, every switch costs a message and a second submission, or a poll. But a coordinator needs no share. So the
active committee's lead coordinates both keys, and order is a loop in one process. With disjoint committees the worst wait
through a whole handover is 7 ms, the same as at rest. We did not build the lead for each epoch.

## Nonces ahead, or on demand

`STOCK = 0` in `coordinator/mod.rs` is the on-demand version.

| Four regions | steady | the lead's region is paused | afterwards |
|---|---|---|---|
| 32 nonces held ahead | 354 ms | 968 ms | 323 ms |
| ordered on demand | 495 ms | 1,285 ms | 1,203 ms |

We expected one more round trip, and that is the first column. The last is worse, most likely because orders go one at a time, and
payouts come faster than that; an on-demand design would have to pipeline them. Stocks stay.

## A lead that is far from the ledger

Payouts are submitted one by one, each after the answer to the last. At 210 ms to the ledger that is five a second, and ten are
planned. A JSON-RPC batch does not help, since the node carries on after a refusal and would take them out of order. If every
member submitted every payout, the nearest would win, but the ledger would get 640 submissions a second for 10 payouts. So the
sender of a signed payout says how far it is from its node, and a member that is much nearer submits at once.

| Four regions | steady | the lead's region is paused | afterwards |
|---|---|---|---|
| near members help | 354 ms | 968 ms | 323 ms |
| they submit only what their check, once a second, finds missing (`FAR_MS = 25_000`) | 1,255 ms | 1,165 ms | 965 ms |

Our first version of this test gave the same figures for both rows. It dealt members to regions in turn, so a stand-by happened
to be near the ledger, and the test could not fail for the reason that it named.

## Timeouts

A fixed timeout needs a setting for distance, and on a saturated host it makes every member think that the lead is dead. An
average of completion times is no better: a lead that stalls raises it. We use 40 ms plus twice the delay of the t-th fastest
member, where a call that is still out counts with its age so far. Up to n − t stalled members do not move it. If more are slow,
it grows with them while we wait.

| One site | first payout | later ones |
|---|---|---|
| nothing wrong | 7 ms | 7 ms |
| 21 of 64 paused | 59 ms, one extra session | 7 ms |
| the lead and the next 20 paused | 212 ms | 7 ms |
| the lead killed (10 members, as below) | 7 ms | 7 ms |
| three members send bad partial signatures | 12 ms | |
| three answer pings, and withhold partial signatures | 59 ms | 7 ms |
| the first three answer pings, and never coordinate | 307 ms | the same |

The last row is a known cost. A lead that answers pings keeps its rank, so each payout waits for a stand-by's wave. The waves
double in size, so 21 such members cost five waves and not 21.

On real processes (`custody bench handover --fault kill-lead` at `a984d49`, 32 vCPUs, Xeon at 2.3 GHz, with a load average of
120 to 145 from other work) the whole run had 13 extra sessions in 571, and the worst wait from request to ledger was 859 ms.

With `CUSTODY_LOG=signer=trace`, in a run without faults at a load average of 150, the lead's median through the sweep was 14 to
24 ms to sign a payout and 5 to 12 ms to submit it. At load averages of 400 and more, two runs with a paused lead had waits of 3.9
and 19 s. In the first, seconds passed between planning and the ledger, before the pause as well as after. We suspect the
one-by-one submission, which falls behind once a call takes over 100 ms, but we did not trace those runs.

## A frozen committee held up a live one

Reading the code, we saw that only one attempt in a lane could order nonces at a time, and that paused members keep their links
open. A test confirmed it (`5f004da`): with the old committee paused and its payouts passed by vote, new-key payouts waited 112 s,
until the old sessions expired. Each key now has its own budget (`a984d49`), and they wait 12 ms at most.
