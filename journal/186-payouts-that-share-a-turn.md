# 186. Payouts that share a turn

**Problem.** Order among liars costs a hop between two providers for each payout. On real machines that carries under 3,000 withdrawals a second after a loss.

**Decision.** [Rival C](143-one-hop-a-turn.md#the-rivals) is the parameter `payouts_per_turn`, from 1 to 12. It is 1 unless custodians vote for more, since **one liar can then have a payout mined before the k − 1 that precede it.** `--set payouts_per_turn=8` sets it in a benchmark.

- As the log plans a payout, it fixes the turn that members wait for: that of the payout k − 1 before it. So an amendment changes nothing in flight.
- An honest member submits a payout, and puts its signatures on the log, only once its node has those before. So no crash reorders them, and no sponsor does.
- Early members stay. Every quorum still has an honest one that waits, so n − t liars get no further than one does.
- The parts of a withdrawal still go together, which they did not in the trial.

| 100 members without the east, 8% stolen, virtual time, one seed | 1 | 8 |
|---|---|---|
| a burst of 1,000 at the loss, ms | 459 | 271 |
| median and p99 at 40 a second | 361, 517 | 261, 415 |
| the same at 2,000 | 352, 494 | 274, 411 |
| most a second, of 7,000 | 3,476 | 6,952 |

The simulator does not draw it, and its judge would call a liar's reordering a fault. `shared_turns.rs` plays restarts, pauses and busy nodes with 8.

## A payout cannot hold more

Version 3 allows 10,000 vB. The header, one input, the change and the anchor take 124. The benchmark's addresses take 35 each in the mean, which makes 282. Only merging payments to one address would gain, and each withdrawal is promised an output of its own.
