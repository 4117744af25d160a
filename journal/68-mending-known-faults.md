# 68. Mending the known faults

Readers had left several faults that lose data, freeze money or answer wrongly. The options that lost were weighed on paper, and not built.

## A cut's blocks ([bug 206](bugs/206-a-cut-takes-its-blocks-from-one-signer.md))

| Option | Verdict |
|---|---|
| Every member sends its records with its stop | Gigabytes from each of 43 members, for a rare gap. |
| `cut new` or `finish` refuses while there is a gap | The drafter cannot tell a gap from a volume that is archived elsewhere. If nobody has the blocks, money would stay frozen for the sake of history, or an override would become a habit. |
| A command of its own that adds blocks | One more step to forget at night. |
| **`cut check` adds them** | t custodians run it anyway. No signature covers the blocks, so the id and the approvals stand. |

A member adds blocks only if it holds the very parent of the file's first, and the file is replaced only if all of the fuller one's blocks lead to the cut. So a member on another branch adds nothing, and a member whose records end before the file's begin must wait for one in between.
People must still carry the fuller copy to whoever finishes. If they do not, `finish` says so, and the blocks can be added after the cut.

## A rotten page ([bug 230](bugs/230-a-rotten-page-cost-every-snapshot.md))

To wait for a source at the start would need no restart. But replicas are the sources, and after a power cut each could wait for the others with a whole log at hand. So the node goes on, and deletes nothing.

## What an export knows ([bug 231](bugs/231-an-export-did-not-say-what-was-confirmed.md))

To save only confirmed blocks would make the export useless after a fork, or without signers. To ask the members takes the whole state, since only reports tell whether a committee is relieved.
So the file is saved first, and the replay gets 10 s. Our first version stopped reading at the export's end. By reading, it could then have counted no answer, since members name later blocks.

## A theft from a move ([bug 233](bugs/233-one-theft-froze-a-whole-move.md))

| Option | Verdict |
|---|---|
| A vote calls the dead move off, and its other coins move again | It frees them all, but each is then in two signed transactions, which P1 forbids. |
| Every deposit moves alone | It is complete. But a stranger's flood of small coins would cost the reserve twice as much, and put 165 times as many transactions in flight. |
| **Valuable coins move alone, up to 64 moves of a key** | That costs under 0.5% of such a coin, and bounds the further flights. |

## The sheets of openings ([bug 235](bugs/235-openings-kept-whole-sheets.md))

To keep only an opening's page needs no new rule, but gains nothing below 100 requests a second, where a sheet is one page. To give old openings' proofs up would leave depositors with a gateway's word on whose address they pay.
An outline allows pages to start anywhere, so a page of one mark changes neither an encoding nor a verifier.

## Runs

All were of development builds, on a very busy host, and none failed.

- The new tests that use real time, and the cut before the relief, passed ten times each.
- The state machine's 460 tests, 154 seeds of the simulator, chaos `cut` 1, and `lab/outside` with its profile `amended` passed once.
- With the fixes switched off, nine new tests of the state machine and the follower failed, as they should. The gateway's test, the two on real processes, and `records_of_another_branch_…` were not tried so.
