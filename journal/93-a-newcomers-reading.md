# 93. A newcomer's reading

The manual had been halved. Its named blocks are tested, but by tests that know which file goes where. So a model that had seen no source, test or journal ran federations from the documents and `--help`, and read code only afterwards.

## What was run

Five operators ran 4-of-5 with four replicas, with the production binary, on loopback and two cores, against the stand-in.

| Job | Outcome |
|---|---|
| found, deposit, withdraw | Done. Funding the sponsors took an address decoder written for the purpose. |
| rotate a signer | Done, after guessing `--key` and `--genesis`. |
| recover a wiped signer and a wiped replica; cut the log after two replicas' keys were lost | Done, after one refusal by `cut new`. |
| upgrade from `e6a74625` | Done, after finding that neither release's `vote` works for that motion. |

One client withdrew in a loop through the recoveries, the cut, a second rotation and an amendment. All 178 commands succeeded. With two earlier ones, `status` and `audit --ledger` counted 180 withdrawals, all settled. That is a light load: only three of the loop's were accepted between the first wipe and the cut.

Not tried: systemd, a TPM, TLS, hardware wallets, pruning, a split, and a sponsor that runs through a change of rules.

## What tripped the reader

| Trip | Mended by |
|---|---|
| The last founder's `join` failed once the others had started. This showed only in a second rehearsal. | [Bug 313](bugs/313-the-last-founder-cannot-join.md). |
| A deposit's fee was given as "from 3,698 sat", and 1 BTC paid 208,781. At 200 sat/vB, in a vault of 2 BTC, it paid 6,268,270. | That is the rule. The API page and the command now say that larger deposits pay more. |
| Commands print addresses, and the faucet took only scripts. No `$ADDRESS` to withdraw to was given. | `sim_pay` takes an address. The first rewrite paid a sponsor 1 BTC, which a rerun showed to be below its low mark of 1.1153. |
| "Use a new folder for each vote" lost `genesis.toml` and `custodian.key`. | The guide says where to work, and what to carry. |
| Rules 2 has no `vote` and no sponsor keys. Rules 3's `vote` then advised "the new release". | The guide, the changelog and that message. |
| `*.replica` in `cut new` takes the operator's own card. "Stop its signer" read as ending the process. | The runbook. |
| `log bookmark` found nothing three minutes after a rotation. In the first segment, an activation makes no snapshot due. | The runbook says so. An empty amendment gave one within seconds. |
| Nothing said that the stand-in mines by itself, why 1 BTC of reserve will do, or where newcomers and depositors get the genesis file and its id. | The guide and the API page. |
| The changelog's "a quorum of replicas is now enough" seemed to deny that a founding needs all. Three of four waited for 20 s, until the fourth came. | The guide says both. |

## Left as it is

- **Nothing quotes the fee for a deposit of a given size.**
- At a founding, `status` says "It takes 3 of 4 replicas", though its table names the one that is awaited. Just after the founding it briefly says NO QUORUM.
- `log bookmark` says that a key "only minutes old" may have signed no snapshot, where it can be hours.
- An audit that lacks a cut's file passes for the log before the cut. It warns that the log may go on, but does not suggest a cut.
- The sponsor's configuration asks for Core 28, and the guide for 30.
