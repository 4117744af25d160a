# 104. An unsure answer

A signer that had stopped for a cut, or whose last records had rotted, was silent. Two of four [stopped the log for good](bugs/450-unsure-signers-stopped-the-log.md).

We added both kinds to the model of [entry 98](98-silence-is-no-answer.md). Their answers confirm nothing, and help no signer to catch up.

| An unsure answer counts for a starting replica | In the model |
|---|---|
| Once t members and every replica have answered | Loses a block that a signer still holds |
| **Once every member and every replica has** | Keeps every such block: at 3-of-4 and 5-of-7, with 4 and 7 replicas, with liars, and with two committees of 3-of-4 |

The code is stricter in one case. If t members are unsure, they alone may have confirmed a block that nobody can read now. So people must waive them, as `signer NAME (unsure)`.

The state is 3 on the wire, since rules 3 gave 1 another meaning.

`a_member_that_has_stopped_for_a_cut_denies_no_block_after_a_restart` demanded the waiver that is now needless. In its new form the stopped signer has the only copy of the log, which must go on from there. Nobody else has checked that change yet.
