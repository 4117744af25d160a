# From rules 2 to rules 3

Version 3 changes how blocks are confirmed, how fees are paid and how memos are read. All that version 2 has stored must open whole.
The mechanism of [entry 37](37-upgrades-and-the-decade.md) had only ever been tried against a patched copy of the same code.

## Testing against the real release

| Option | Verdict |
|---|---|
| Build the release from the repository's history | It fails in a checkout without history, such as a source archive |
| Commit its binary | 41 MB, for one platform, and nobody can review it |
| **Commit its source as an archive** | 1 MB. It builds in 22 processor-minutes, beside CI's other builds. Chosen |

The tests follow the old release's own guides, read from that archive, so they also show that its documented commands still work.

## Converting the state

| Option | Verdict |
|---|---|
| Keep the old crate, and map its types to ours | 7,700 lines to keep for ever |
| Copy the changed structs, and build today's from them | Each private field needs a constructor that only the conversion uses |
| **One struct for both directions** | A field that has gone is only read, and a new one only written. The result is today's bytes, which the ordinary decoder then checks. Chosen |

The compiler cannot see whether the last option keeps in step with today's structs. So ten states that the released code has written are committed, and each is
converted, compared with its old books and flights byte for byte, and played through a handover. They have flat fees, an oversized payout, a child, a sweep, a move, a pause, a halt,
a stranded payout, a ceremony, a block that is only agreed, and short seasoning on signet. Whoever changes an encoding sees those fail at once.

A node must take over any state, since the vote is final by then. Only `rehearse` refuses: during a halt, and while a flight is stranded.

- **Reports in proofs are signed,** so they keep their bytes, although the unit of their fee rate has changed. A report's shape therefore had to stay, with 0 for an unknown rate.
- **Short seasoning is raised only off regtest.** A plain devnet keeps 0. The design forgot held deposits: their own waiting time is raised too, or one could be released while a rewind can still reach it.

## What we got wrong

We expected the released client to go on working. It cannot: it decodes the parameters in `/v1/status` as strictly as a genesis file, so one new parameter ends `account withdraw`,
`account deposit` and `status`. The test of the upgrade found that on its first run with the new parameters.

| Option | Verdict |
|---|---|
| Keep new parameters out of `params`, in a field beside it | It would split the API for ever, only so that an old program runs |
| **Have depositors change first** | The new client works with an old gateway, which the test shows. It also skips parameters that it does not know, so the next upgrade needs no such step. Chosen |

## Memos

Version 2 gave an output to the first memo after it. A wallet that shuffled two deposits and two memos had the wrong account credited in 14 of 24 orders.
It also credited a memo that named no public key, as every second typo does, and that money was gone.

Now several different memos count only as a well-formed batch: runs of our outputs, each followed by its valid memo. All else is held. Two of the 24 orders are well-formed
batches with their owners swapped, and no rule can tell those. Only an address for each account will end that.

A memo that is merely malformed was invisible, so in a batch its output went to the next memo's account. Any `OP_RETURN` that begins with `LL` now counts as an attempt.
Other data that begins so by chance, 3 times in 65,536, only has a deposit held. We missed that every push of 76 bytes begins so, since `L` is both `OP_PUSHDATA1` and 76. A second reader saw it.

The key is checked where members scan a block, and not in the state machine: a square root for each of a full block's 22,000 deposits would hold every payout up for about 100 ms (an estimate).

An audit must judge old blocks by the old rule, and its progress file has no room to say which those are. Accepting either reading for every block would have let a lying threshold
use the old one. So new claims are hashed under a new tag, and the tag tells the rule.

## BIP 445

Draft 0.13 hashes into the nonce coefficient whether shares are negated. Signers of two drafts cannot sign together, so the change rides on the upgrade, at which all change at once.
Two of the six tests of the vectors then needed mending: a committee of 128 lists only two shares, and an empty list of nonces is an error.
