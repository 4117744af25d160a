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
