# When to take over another member's sweep

## The problem

A sweep of 40,000 coins is 200 transactions, dealt out over all members as coordinators. One of them may die or hang. But the
same sweep takes seconds on 32 cores and a minute or more on 2, and its threads run at the lowest priority, so on a busy host they
may get almost nothing. A timeout that suits the first case makes every member sign everything in the second.

Dead and paused coordinators are easy: they stop answering pings, which do not wait behind sweep work. The hard case is the
one that answers pings and does nothing. The figures for it are in virtual time, from `cargo test -p signer --test duties --
--nocapture sweeps`: 7 members, two of them faulty, and the time until the ledger has every planned sweep.

## What we tried

1. **Wait until nothing has reached the ledger, and we have had no sweep work, for 3 s for each wave of heirs** (`72ef937`). It took
   18.9 s, and failed our limit of 12. Each takeover is itself work and progress, so it restarted the wait for every other stuck
   transaction. So did the hung members' own orders for nonces.
2. **A clock that only ever adds up** (`2c0d869`). It runs during lulls and stops otherwise, and each transaction remembers when it
   began to wait. Work counts only once it has piled up for 100 ms, so a trickle of requests cannot stop the clock. A flood slows it
   sixtyfold but does not stop it, since liars can cause one. It took 7.8 s, with the test unchanged.
3. **Count a lagging ledger node as being busy** (`a984d49`). To a member whose node is stuck, every mined sweep looks missing, and
   nothing seems to progress. In a test (`5f004da`) it signed 740 of 940 inputs again, by itself. Now it signs none again.

| Two of seven members | |
|---|---|
| killed | 0.9 s |
| paused | 2.2 s |
| send bad partial signatures | 0.7 s |
| withhold partial signatures | 2.7 s |
| answer pings, and never coordinate | 7.8 s |

With all members sharing one processor at 1.2 ms a multiplication, over 30 times the real cost, nothing is signed twice. On real processes, with the host overloaded by other work (32
vCPUs, Xeon at 2.3 GHz, load average 110 to 250, `custody bench handover --fault pause-signers` at `0d1fd4a`), the sweep took 66 s,
and the whole run made 41,277 signatures for 40,032 swept coins and all the payouts.

That run also shows the price of the lowest priority: other programs on the host starve the sweep. We accept it, since payouts
matter more and a custodian's signer has its machine to itself.

## Why a sweep's signatures are not sent to everyone

A payout's are, so that anyone can relay it in order. But a peer's word is worth nothing unverified, and by the preliminary study's
32 µs a verification, 64 members checking 40,000 signatures would spend 82 core-seconds, beside the 120 of signing them. Members
learn that a sweep is done from their own ledger nodes. Only when the ledger refuses one is it sent round, because otherwise each
member in turn would find it missing and sign it again.
