# Reorganisations: the grace window is a height, and a deep one takes nothing back

## The problem

P3 promises that a deposit to the old address is credited exactly once inside the grace window, and is held after it. Members see blocks at
different times, and a reorganisation can move a deposit across any line that we draw. One that is deeper than the confirmation depth can
even take away a deposit that has been credited and withdrawn. We built only the chosen options below.

## Where the grace window ends

| The window ends at | Why not |
|---|---|
| a time | the same block is on time for one member and late for another, and block timestamps can be two hours off |
| a log position | a deposit's fate would depend on how fast reports came, which a depositor can neither see nor control |
| the settled height plus `grace_blocks` | at activation the settled height is `confirmation_depth` behind, and further if settlement lags: the window could be over before it is announced |
| **the median tip in the share proofs, plus `grace_blocks`** | chosen: a depositor can check it against any block explorer. But the proofs can be old, so the members' first tips after the activation [now raise it](bugs/09-grace-window.md) |

If that median is below the last agreed block, that block counts instead. New members' ledger nodes may be far behind, and the window would
otherwise end below blocks whose deposits are already credited.

One reason to hold a deposit is not a matter of height. A deposit is early if its key has not been activated when its block settles. We
first meant to hold everything at or below the activation's tip. But a shallow reorganisation can put a deposit made *after* activation at
such a height, and P3 says that it must be credited.

## After a deep reorganisation

The federation halts until its custodians vote. A halt takes more than n − t members who say that they have lost a settled block. One of
them is then honest, and the rest could not settle anything anyway. That argument had a hole: an honest member whose node was on a fork of
one block said so too, and with n − t liars that was a halt. Since `8327680` a member says so only if its own block at that height has the
full depth.

| What the vote could do | Verdict |
|---|---|
| Rewind the state | Impossible, since credits may have been withdrawn |
| Carry on from the new tip | It loses the deposits that exist only on the new branch |
| Scan again from the fork | It credits deposits twice. Worse, it takes our own change for a deposit with no memo, and moving that coin would spend it a second time |
| **Scan again from the fork, and remember the lost blocks' transactions as *orphans*** (`f5c8857`) | Chosen. An orphan is never classified again, its coins are set aside until it returns, and if it is ours it is broadcast anew |

Remembering every txid for ever would cost 35 MB a day for Ledgerline's payouts alone. We remember `reorg_memory_blocks` (64) settled
blocks, and orphans until they return. The price is that we cannot resume from a reorganisation of more than about 70 blocks. The parameter
goes up to 10,000.

## A deposit that never returns

A transaction that spent such a deposit is *stranded*, and never settles. When a newcomer followed the runbook by hand, an epoch therefore
never retired: `watch` showed 361 of 361 coins swept, and "waiting for nobody".

| Option | |
|---|---|
| *Weighed:* cancel the stranded transactions, and free their other coins | P1 forbids it. They are signed, and the log cannot prove that the deposit will not return |
| *Weighed:* write them off in the books | It must be undone if the deposit returns, and a reserve below zero refuses every withdrawal. It also has to say who bears the withdrawals in a stranded payout, which must never be refunded |
| *Weighed:* let `pass` apply to any transaction | One vote for each, and a split deposit can strand hundreds |
| **Built:** `abandon` names the deposit (`c4874ed`) | It passes the payouts that descend from it, and planning and retirement stop waiting for any descendant. No coin and no debt changes |

The state gains one set of txids, and the deposit's return removes it from there, so there is nothing else to undo. Every promise held in
3,000 random histories with 2,974 such votes. This work also found a loss that nobody had listed. When fees rose, a stranded transaction got
a fee-paying child, which was stranded too and could take a good coin with it. It now gets none until the orphan is back.

## Saying what is missing

The books still count a lost deposit. They balanced, so the dashboard said "Covered in full" of a federation that was not. The figure
`orphaned` was right only if the deposit was unspent, not held and in no batch.

| Option | |
|---|---|
| *Weighed:* take it off the reserve | Acceptance reads the reserve, so every rewind would refuse withdrawals, for good, until its deposits had settled again |
| *Weighed:* take it off `assets` in the report | Clients check that assets = liabilities + reserve, and a payout that had settled is no asset |
| *Weighed:* count it only once it is abandoned | An unspent deposit needs no such vote, and the report would be wrong until t cold keys had signed |
| **Built:** report `missing` and `shortfall` beside the books (`df9ad86`) | One function, `State::missing`, reads them off the orphans and flights. No state is added |

The tests hold the reserve less `missing` to a sum taken from the ledger's blocks. It was right to the satoshi in 3,000 random histories, of
which 2,049 had something missing.

We then followed the runbook on four real signers, at five withdrawals a second. An account deposited 1,000 BTC and withdrew 300, and a
reorganisation of ten settled blocks took the deposit away. With a reserve of 460 BTC, `status` said that 1,000 BTC were missing and that
the federation was 540 short, where `orphaned` had 622.5. After a vote to abandon, a rotation and a payment of the shortfall, the ledger
agreed with the books.

**We had guessed that one payout would be stranded. There were 63,** and 62 of them held only other people's small withdrawals. That run
also found four faults, which `df9ad86` mends. Stranded transactions showed as `broadcast`, so the runbook led us to pass the wrong one.
`account follow` called the 300 BTC settled. And the runbook gave neither the amount to pay in, nor a way to find the lost block.

On a second devnet we killed two old members at activation, and used `pass`. The runbook spoke of one payout, but there were 15 under the
old key, and each needed a vote. In an earlier try there were 27, and 198 requests were refused as `insufficient_liquidity` before a member
came back.

## Does it still stand?

Yes, but as the second line of defence. [Seasoning](10-seasoning.md) now keeps a rewind from stranding anything, unless the founders choose
less of it than `reorg_memory_blocks`, and new requests are deferred while the federation is short. These limits remain.

- Between a reorganisation and the halt, the report says "covered" and requests are accepted.
- The withdrawals in a stranded payout are never paid, and making a lost deposit good is the custodians' business.
- `pass` takes a vote for each payout.
- Neither the simulator nor chaos votes to abandon. One test on real processes does, and four of the state machine.
