# Mending what was left open

The reviews, [the new user](trying-it-as-a-new-user.md) and [the second check](the-second-final-check.md) each left a few findings.
This round took them one by one. Options called *weighed* were not built.

## Passing a payout while nobody can sign

`motion check` said `ok` to it. It now fails unless a threshold of the active key's members is present, whichever key the payout
is under: later payouts and all settlement need them. *Weighed: have the state machine refuse the motion.* Presence is a guess
that lags by `presence_ms`, and a motion that fails at its last approval costs t cold keys another round. So it stays advice. The
older test, which carries such a motion and sees the payout paid afterwards, now votes without asking the check.

## Exporting a log that stands still

An export asked for f + 1 replicas' word that the log is growing. That shows that it is *recent*, which evidence need not be. After
5 s without that word it now takes the highest head whose certificate verifies, from whoever answers, and says that it did. The
20 s are now for each block, and not for the whole file; some limit is needed, as a liar could prove a head and withhold its
blocks. The live `audit` still fails on such a log, on purpose: its "passed" is about the present.

## A test for shunning those who have a session dropped

The earlier try had liars answer after a fixed 500 ms, and passed without the line that it was for. The new liars wait for the event
itself: each answers once six newer sessions have been spoilt. With 8 of 25 and a payout of 181 inputs, that is paid in 1.0 simulated
seconds. With the line taken out it is unsigned after 3 s, and the test fails.

*A wrong guess:* that seven liars would do, one more than the sessions that are kept. That passed without the line too. By reading,
a liar's late answer is also its latency, so it looks silent until the next probe, and an eighth must cover that turn.

## A signature without a mandate, on real processes

A lying coordinator that got one only logged it. It now writes down every answer to such a request, and the checker counts each
that is no refusal as a breach of P1. With each invented transaction it also asks for a planned one from a false `first_message`:
one input too far, all of them, or `usize::MAX`.

That is part of the lie `unplanned_spends`, and no twentieth lie, because a longer list would give every seed other liars. For the
like reason the simulator's liars leave it out: one more call changes every later draw. Its seeds 0 to 99 kept their fingerprints.

| `custody chaos --seed 18`, with the options of `lab/chaos small` | Answers | Result |
|---|---|---|
| as it is | 582 | passes |
| planted: a signer does not compare the txid | 662 | fails: `signed without a mandate` |
| planted: a signer moves `first_message` back until the part fits | 608 | the same |

All three had the same faults, to the millisecond, as a run from before the change. The two bugs were not kept.

## A deposit that never returns

What had spent it never settles, so its epoch never retired, and each such payout needed a vote of its own to be passed.

| Option | |
|---|---|
| *Weighed:* cancel the stranded transactions, and free their other coins | P1 forbids it. They are signed, and the log cannot prove that the deposit will not return |
| *Weighed:* write them off in the books | It must be undone if the deposit returns, and a reserve below zero refuses every withdrawal. It also has to say who bears the withdrawals in a stranded payout, which must never be refunded |
| *Weighed:* let `pass` apply to any transaction | One vote for each, and a split deposit can strand hundreds |
| **Built:** `abandon` names the deposit | It passes the payouts that descend from it, and planning and retirement stop waiting for any descendant. No coin and no debt changes |

The state gains one set of txids, and the deposit's return removes it from there, so there is nothing else to undo. If its epoch has
retired by then, the coins are where a late deposit's are. Once, by hand, we had the state machine's random histories abandon lost
deposits at random, with operators that stay: 3,000 seeds, 2,974 votes that stranded something, and every promise held.

Reading for this found a loss that nobody had listed. When fees rose, **a stranded transaction got a fee-paying child**, which is
stranded too, and can take a good coin with it as its top-up. A test showed the child. There is none now until the orphan is back.

## Counting the index's blocks

Each start of a gateway counts up to 2,097,152 keys, to notice a hole. On an index of 3 million empty blocks that took 0.53 to 0.59 s,
beside 0.45 to 1.8 s for the store's own recovery. On four threads it takes 0.17 s. That was the test profile on 8 of 32 vCPUs (Xeon),
at a load average above 100, and the threads ran second. No test asserts the time. *Weighed: count only if there are two journals.* A
start that is killed after the store has merged them, and before it has counted, would hide the hole for good.

## Left open

- The books still count a lost deposit and what it strands, `coins_orphaned` stays raised, and the withdrawals in a stranded payout
  are never paid. The runbook says what to pay in.
- Neither the simulator nor chaos nor the fuzzer votes to abandon. One test on real processes does, and four of the state machine.
- A forked log cannot be exported. Its evidence is the replicas' folders.
