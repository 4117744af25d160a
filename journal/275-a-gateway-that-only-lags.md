# 275. A gateway that only lags

## The problem

In [entry 220](220-the-run-measured.md) gateways answered `catching_up` some hundreds of times in most runs with a loss, and 29,454 times in one. Those runs' logs were not kept.

## Three causes

**A gateway that was cut off says so when it comes back, and that is right.** In a later run of the hard case, all 42 such answers came from the lost provider's gateway. That may be most of the hundreds.

**One needed signer's reader can stand still for seconds,** and then nothing is confirmed. That was caught on real machines, after most of the changes below, and is [bug 993](bugs/993-a-reader-left-one-lost-replica-for-another.md).

**Readiness allowed far less than its two seconds.** A gateway is ready if it has shown all that f + 1 live replicas had two seconds ago. But a reader that is being fed asks each of seven replicas only every 1.6 s, so its newest such sighting is already old when it is made. And a gateway shows a block only once t members have confirmed it. A loss makes sightings rarer and confirmations slower at once, since every member that is left is then needed.

This is the longest lag that never makes readiness lapse, in virtual time, with replicas 150 ms away:

| Live replicas | Before, ms | Now | Slots used of 100: before | Now |
|---|---|---|---|---|
| all seven | 1,201 | 1,201 | 42 | 47 |
| the east is lost | 751 | 1,051 | 33 | 43 |
| the west is lost | 976 | 1,051 | 33 | 43 |
| the east is lost, and one more limps | **526** | 976 to 1,051 | 28 | 37 to 38 |

In the run with 29,454, a robbed member's median answer for a sweep took 534 ms. **So this fits, but no run has shown it:** two later runs of the old code, with a robbed replica and a sharp cut, had no such answer at all. The earlier cuts had reached the machines over 3 to 7 s.

## The changes

| Change | What it gains by itself |
|---|---|
| **A request is passed on whether or not the gateway is ready.** It is turned away only before the first catching up, after 5 s without a block, or after 3 s of unconfirmed ones | No lag turns a request away. Only the log decides one, and a place is held until the view has its block, so a gateway that lags sends less by itself |
| A gateway that is not ready gives no reason for a deferral | Our first version overlooked that, and could have said `paused` from a view of any age. A second reader found it |
| A reader uses every slot while its newest sighting is over 667 ms old | The table. `/readyz` no longer lapses at every gateway at once for a lag of a second |
| A source that is left since it limps is shunned for 1 s, which doubles up to 32 | One that is well every other half second is gone back to 5 times in a minute, and not 59 |
| Of logs that stand still, a reader takes the longest | See [bug 992](bugs/992-a-reader-tried-short-logs-first.md) |
| A replica that fell silent with the source is not chosen next | By the logs of that one run, 1.7 s of its 3.3. In a staged one, 0.85 s for 19 of 20 signers |

With the first, third and fourth, the run at one million coins had no `catching_up` on real machines. That is one run, and a later one met bug 993.

**The cost.** A gateway that has lost the log now holds a call until its timeout for the first 5 s, where it turned it away after 2. Our client calls all gateways at once, so it loses nothing.

## Not built

Counting a sighting's two seconds from when it was made would need no more questions. But "caught up" could then mean four seconds behind.

Writers need not leave a limping replica: they send to all, and believe the first f + 1.
