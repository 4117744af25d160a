# Closing the reviews' open findings

The reviews of [the state machine](review-of-the-state-machine.md) and of [the nodes](review-of-the-nodes.md) each ended with a
list that came from reading alone. This round tried to make each item happen. All that were tried did, and two were worse than
listed: they raised no alarm. The fixes are `96f916f` and `1d4a7d8`. Options called *weighed* were not built.

## Money

The tests are in `crates/federation/tests/federation`, most of them in `fees.rs`.

| Case | Before | After |
|---|---|---|
| Fees go from 1 to 400 sat/vB for four blocks of the final pass | 50 coins, a million satoshis, written off for good | none |
| The same, with a held coin | its epoch retired and left it behind | it is moved first |
| A late deposit is not worth its fee when it settles | not looked at again until the next rotation | it moves once fees have fallen |
| A handover starts in a four-block spike, with a thin reserve | the reserve ended below zero | it does not |

The cause was the same each time: a decision for good, taken at the fee rate of one moment. The state now remembers the rates of
the last `grace_blocks` blocks, and more than twice the lowest is a **spike**. In a spike nothing is written off, a retirement waits
for held coins, and a sweep goes only if the reserve can pay. Fees that stay high stop being a spike, so a handover still ends.
`grace_blocks` was chosen because it already says how long the old operators can be asked to stay.

- *Weighed: never sweep beyond the reserve.* Then high fees, or opening balances that are not covered, keep every coin under
  a key that the custodians have voted to leave, perhaps because it is being stolen. So **fees that stay high can still take
  the reserve below zero**, and a test says so.
- *Weighed: write off only what is not worth its fee at `min_fee_rate`.* On a ledger whose fees never fall that far, one small
  deposit would hold up a retirement for ever.

**The reserve can be drained by paying customers**, and that stays: the flat fee is part of the interface. The surprise was that
nobody was told. A request is refused when its payout *would* take the reserve below the floor, so the reserve stops just above
it, and the alarm `reserve_low` asked whether it was below. Every withdrawal was refused, for good, with no alarm. The alarm now
asks what acceptance asks. Before it come the warning `reserve_short` (a handover could not be paid for) and an alert on the
trend. Off regtest, founders must now choose `withdrawal_fee` and `min_deposit`.

**Orphans that never return** were the other silence. The alarm counted the free coins that a rewind had set aside. A lost deposit
that a payout had already spent sets none aside, and that is the worst case, as the payout can never be mined. The alarm now counts
lost transactions. The books still count them too: nothing on the log proves that one will never return, and discounting them all
would refuse withdrawals after every rewind. The runbook says what to pay in.

## Ceremonies and votes

| Case | Before | After |
|---|---|---|
| A proposal with a forged card, posted three times | checked three times | not checked until it has t approvals, and then once |
| A founder withholds its proof for ten minutes, with phases of 1 s | 197 attempts, all kept | fewer than 12: each waits twice as long for proofs |
| Two of 7 withhold proofs, and one complains just before the deadline | the abort named all 7 | it names those two, and the dealer in league with them |

The review's words suggested remembering a failed proposal. That would have stopped only strangers: a lying custodian changes
the expiry and has a new one, and the memory would have grown without bound. Custodians' own tools still check every card before
they sign, and a forged proposal now just takes one of its author's 16 places.

## Floods

**A signer's port.** Eight processes opened handshakes at all four signers of a devnet as fast as they could, for 16 s, beside
`custody bench handover --attach DIR --steady 12`. This was a debug build on 32 vCPUs (Xeon) at a load of 66 to 220, so trust the
processor time more than the waits. Each side ran twice.

| | Handshakes answered | CPU of one signer's paying thread, calm → flood | Median wait, calm → flood | p99 |
|---|---|---|---|---|
| before | 174,500; 452,000 | 0.14 → 5.45 s; 0.15 → 12.8 s | 118 → 874 ms; 84 → 175 ms | 590 → 3,091 ms; 218 → 275 ms |
| after | 330,200; 501,300 | 0.16 → 0.15 s; 0.16 → 0.14 s | 86 → 86 ms; 80 → 85 ms | 159 → 163 ms; 174 → 609 ms |

The last p99 was not traced. Handshakes and checkups now have one thread at nice 10 (`links/door.rs`), and only a member's finished
link is handed over. *Weighed: a limit on their rate.* A stranger would use it up, and so keep members out more cheaply than before.

**A replica's connections.** One client could hold all of them, even without saying anything. A fixed limit for each address
would not do, since a devnet's 64 signers share one. So there is no limit until the port is full, and then the address with the most
gives way (`service/src/seats.rs`). A connection that has not said hello also gives way to its own address. The first draft let any
larger holder be evicted, and on paper that was worse than what it replaced: a few hundred addresses could have closed the
connections of running signers. So an address keeps its first eight. The signer's port uses the same table, where a flood from one
address used to end everyone's handshakes.

*Weighed: seats kept for clients that prove a member's key.* It is the only full answer, but puts keys into every reader and
writer of a crate that knows nothing of members, for a port that should be private anyway.

**A replica's queues.** Markers from 256 addresses filled the queue that heartbeats use, and a member's well-signed junk could have
done the same to the one for ceremonies. The second half of each queue is now kept for authors that have nothing waiting. All
markers count as one author's.

## Left open, and why

| Finding | Why it stays |
|---|---|
| A reorganisation deeper than `reorg_memory_blocks` halts until the old chain returns | Resuming without the memory would credit deposits twice. With the defaults it takes about 70 blocks, and the parameter goes to 10,000. Both outcomes have a test |
| A transaction that spent a deposit which never returns takes its other inputs with it | Giving a coin to a second transaction is what P1 forbids. It [no longer holds up its epochs](mending-what-was-left-open.md) |
| n − `min_ready` + 1 members can abort a ceremony | That is what `min_ready` asks for. They are named, and custodians can set it to t |
| A flood can delay *new* connections: from the victim's own address, from very many, or by sheer volume. One of markers can delay a replica's return to voting | Only a firewall can tell such clients apart before they cost anything |

These were not tested:

| Finding | Why it stays |
|---|---|
| Share proofs can be replayed while proving lasts | Each costs one signature check, for seconds, and the rate limit is also by address |
| Near `max_fee_rate`, payouts and sweeps pay the same rate | A sweep that paid less than the market would be stuck instead |
| Orphans get no fee-paying child | Their outputs may have been given out already. Each was mined once |
| Old custodian keys with more than f replicas; a rolled-back disk | They are outside the assumptions, and `SECURITY.md` says what they cost |

How much a *member* can slow the others is a matter of coordinating, and was not part of this round.
