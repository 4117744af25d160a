# 196. Half of the blocks for a handover

**Problem.** Payouts outbid sweeps, and could fill every block. Such a handover was not over after 163 blocks, against 16 in the calm. And one account could fill the room for unsettled payouts, which shut out everyone for an hour, transfers too.

| Option | Verdict |
|---|---|
| Let sweeps outbid payouts | Payouts would wait for the whole sweep, and miss `fee_patience_blocks` |
| Halve the room in a handover | A full backlog would stop all acceptance for about five blocks, and then fill three blocks at a time |
| A bucket that drains by the clock | It needs new state, and trusts `block_interval_ms` |
| **Half a block of new payouts at each tip, once more than half of `confirmation_depth` blocks is unsettled** | It needs no state, and every block lets some in |

An account with 8 of the last 2,048 to 4,096 withdrawals is busy, and stops at seven eighths of each limit. On Bitcoin that keeps a block for the others. Transfers and openings ignore the backlog. A sponsor raises a stuck sweep to the payouts' rate once it is `fee_patience_blocks` old, whatever the estimate.

**`starved_sweep.py` now retires the key after 29 blocks, against 16** (one run). `a_handover_has_half_of_the_blocks_that_our_own_payouts_would_fill` plays the same without a clock. The sponsor's part has its own test, and is not in that figure.

## Left

- `full_backlog.py` was not run. It waits for a quote to say `overloaded`, which one account can no longer cause. `a_busy_account_stops_short_of_the_limit…` plays its story.
- A quote does not know who asks, so it foretells no deferral to a busy account.
- More than about 500 accounts still fill the last eighth.
- A sweep is raised only once, to the bid. If strangers pay more while the estimate is wrong, it waits as payouts do.
- While the backlog is long, each block of the log passes over the flights to find a sweep.
- The modelled year of the reserve was not run again. No price or fee of the vault has changed.
