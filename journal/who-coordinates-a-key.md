# Each key's own committee coordinates its transactions

## The problem

Coordinating takes no share, so at first the active committee coordinated everything, the old key's sweeps and payouts included. One lead
then saw every payout, which made their order easy to keep. But it made the old key's signatures depend on links that nothing else needs.
With two disjoint committees of four that each reached the log and the ledger but not each other, nothing under the old key was signed, and
accepted withdrawals waited for as long as the split lasted: 135 s when we tried it at `c780bb3`.

## The options

| Option | For | Against |
|---|---|---|
| Pass the sessions through the log when links fail | works through any split | a second transport, used only in emergencies, and a sweep's 275 MB of nonces and answers on the log |
| The old committee stands by, behind the active one | nothing changes on a good day | two lines of stand-bys, and every payout in a split waits for the first line to fail. Not built |
| **A key's own committee coordinates** | it needs only the links that signing needs anyway | during a handover there may be two leads |

We chose the last. It also removed a case: a member no longer has to scale its place in one committee to another's size.

A retired epoch is the exception. Its members may have been expelled, so they only answer, and the active committee asks them to move a
late deposit.

## What it costs

Order across keys is kept by the relayers, and never was the lead's doing: a payout is submitted when the relayer's own ledger node has the one
before. While the committees are linked, signatures go to both, and nothing waits. In a split, a relayer learns of the other side's payout
only by looking in its mempool, which it does every 100 ms while it has one waiting. In virtual time
(`cargo test -p signer --test duties -- --nocapture a_split_between`), the worst wait from planning to the ledger was 54 ms in a split, against
7 ms without one. On Bitcoin it would be the seconds that a transaction takes to pass from one side's node to the other's.

A child that pays the fee of an old key's payout spends the new key's change, so if both are under the mempool's floor, some member needs both
signatures to submit them as a package. The child's then [go by the log](raising-a-fee.md#what-we-got-wrong).

**We had missed a stream of the other side's payouts.** A relayer put off its first look for any payout behind one whose signatures it lacked, so it found
one a second. The outside client saw it: requests were deferred as `overloaded`, and after a rise in fees payouts missed up to 28 blocks. In virtual
time, 5 of 30 were mined in two blocks and then one in each. The first look now comes half a second after planning, whatever is in front, and all 30 are mined within three.

## Stand-bys count waves, not seconds

Splitting the coordinator showed that its three policies had three clocks. A payout's stand-bys compared its age with the *present* timeout.
After a stall of 2 s the timeout fell back to 45 ms, every payout of the stall was suddenly 14 waves old, and every member stepped in at once.
All three now use the sweep's kind of clock (`coordinator/waves.rs`), which adds up the time that passes in units of the wave's length at that
moment. It hardly runs while everyone is slow, and stands still while there is no quorum.
