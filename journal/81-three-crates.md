# 81. Crates for the client, the replica and the audit

**The problem.** A depositor's program had to link the gateway, with its index and the log's engine. The audit lay in three crates, and the replica's process inside the follower.

**The decision.** `client` holds the API's types, the HTTP client and a depositor's checks. `replica` holds the replica's process. `audit` holds the replay, the checks against the chain, and the verdict.

| Question | Choice | Cost |
|---|---|---|
| Where do a replica's `Health` and the `Census` go? | They stay in `follower`, since every node asks them before it prunes | |
| What do `replica` and `audit` need of the follower? | Its archive, cuts and snapshot store | About 25 of its items became public |
| Who turns a `Problem` into a response? | `client`, which owns the type | It links axum, as it would through `service` anyway. It depends on neither the gateway nor the log |

## Not done

- **One fair queue.** The gateway's is a semaphore that alternates between rank and age. The replica's orders bytes, and evicts by lot. They share an idea and little code, so joining them would change behaviour.
- **One handler for transfers and withdrawals.** They already share `decide`. What repeats is mostly the schema's text.
- **Cycles among modules.** Twelve were counted, the largest of 14 files in `federation`. They remain, as do the names `PATIENCE` and the copies of `eventually`.

## The size

The target of 40,000 lines is missed, and this change removed none. These counts leave out comments, blank lines and tests.

| Crate | Lines |
|---|---|
| audit | 1149 |
| bulletin | 7165 |
| chain | 518 |
| cli | 2323 |
| client | 2790 |
| eightfold | 937 |
| federation | 9308 |
| follower | 5101 |
| gateway | 5630 |
| keys | 469 |
| operator | 3944 |
| replica | 812 |
| service | 912 |
| signer | 4935 |
| sponsor | 1388 |
| threshold | 2819 |
| all | 50200 |

A search by name found 24 public items that production never uses, and the lab or a test uses each. Of 151 pairs of places that share six lines, 132 are alike only in shape. So tidying would gain a few hundred lines, by estimate.
The rest would cost features: without `sponsor` nobody raises a stuck fee from outside, and without `eightfold` the curve arithmetic is slower. Both together are a quarter of the excess.
