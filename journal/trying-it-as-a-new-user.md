# Trying it as a new user

A test runs every command in [operating.md](../docs/operating.md) and the [runbook](../docs/runbook.md), but it cannot read
the prose between them. So someone who had never seen the project founded a federation by hand, and brought about the
runbook's situations. It had five operators (4-of-5) and four replicas, on one host, and went through three rotations. The
source was opened only to explain or mend what had been seen.

The books balanced throughout, and one command failed. The rest of what was wrong was in the prose, or missing from it.

## What was brought about

| Entry | How | The runbook's steps |
|---|---|---|
| stalled ceremony | the newcomer's signer was never started | worked |
| stalled sweep | two of the old five were killed after activation | worked |
| lost disk | a signer's folder deleted; on a devnet, each kind of `trust`, and a checkpoint that nobody has | worked |
| lost replica | its folder deleted; once more at another address | worked |
| lost key | new keys under the old name, while another member renewed its card | worked |
| stuck fees | others bid 200 sat/vB for whole blocks, until the reserve could pay for no child | worked |
| deep reorganisation | 11 settled blocks lost, and a deposit kept out of the new ones | **left out the worst of it** |
| late deposit | late, without a memo, and dust; once with too few of the old signers running | worked |
| leaving; a member is absent | one signer killed, and then two | worked |
| payouts are behind | the same, with a payout planned | worked, where it should not be used |
| the log stands still | two of four replicas killed | worked |
| a node will not start | each row but "differs from checkpoint" and a fork | lacked a row |
| keeping evidence | with the log standing still | **failed** |

Not brought about: a bad share, forged blocks, a fork, unbalanced books and wrong clocks. No Prometheus was run, so the alarms
were seen in `status` and in the metrics, and not as alerts.

## What it found

**An epoch that never retires.** The planner had split the deposit that the reorganisation took away, as it does with any
large one. That split could never settle, so after the next rotation `watch` showed 361 of 361 coins swept, "waiting for
nobody", and never ended. `may-leave` said no, and a member's leaving raised a critical alarm. The
[review of the state machine](review-of-the-state-machine.md) knew of this, and the runbook did not. A further rotation worked.
When the deposit was sent to the ledger again by hand, the epoch retired. The runbook now says all this. A motion to
abandon such a deposit [came later](mending-what-was-left-open.md).

**The evidence could not be saved.** `log export` asks where the log ends, and gives up if it stands still, which is likely
just when too many replicas lie. With `--until` it worked, but the same question ends it after 20 s, so a long log needed a copy of
a replica's folder. That is [now mended](mending-what-was-left-open.md).

**`status` and the runbook used different names.** One prints `key_frozen`, and the other listed only Prometheus's
`CustodyKeyFrozen`. A table now leads from each of the 14 alarms to its entry.

**Passing a payout of the active key** is carried, and opens the door to new requests while nobody can sign. The runbook now
warns of it; `motion check` did not, until [a later round](mending-what-was-left-open.md).

**Nothing said what the parameters mean.** The text sent a founder to `--help`, which gave 20 names and numbers that can never
be changed. They have a table now. Nor did anything say how to start a ledger, or pay a deposit, without a devnet.

Smaller ones:

| Said | Was so |
|---|---|
| a refusal: "the reserve is below its floor" | it held 34,567 sat, and the floor was 0. The message now says that it is too low for this payout |
| "no more than `max_fee_rate` is ever paid" | a child paid 546 sat/vB against a limit of 500. The limit is on parent and child together |
| `watch --epoch "$EPOCH"`, with no word on what that is | after ceremony 1 aborted, 2 was the natural guess, and it waits for ever |
| signer.md: a new encryption key needs no restart | true in a ceremony, but `motion check` fails until there is one |
| snapshots come from replicas' metrics addresses | as generated, those listen only on loopback |

A signer's `endpoints` setting was in no document, and is now in its generated configuration.

## The other documents

A script looked for every path, symbol, test name and option that the documents name, and followed every link and anchor. It
found none missing. The constants in the code were listed, and compared by eye with the documents' figures. Two were out of
date: the planner's length, and a port in an example.

## Left as it is

- `watch` does not say that the epoch it waits for has not been proposed.
- `list held` says "not yet" of a coin that will never be releasable.
- No alarm is raised for a replica that is down, or for a late deposit's move that lacks signers.
- `account deposit` gives no warning while the federation is halted.
