# 112. Answers after the question, and cut files that check themselves

The problems are bugs [519](bugs/519-what-the-tester-of-the-archive-found.md) and [538](bugs/538-an-audit-of-a-dropped-branch.md). The rejected options were reasoned about, and not built.

## A signer that has stopped for a cut

It answers polls with its last block, so it looked well until it lagged by four polls.

- **It could call itself unsure.** But unsure answers count for no read and no start, so a stop would cost availability in the midst of a cut. It would also learn of its stop only at the next block.
- **The gateway waits until it has taken a block after the question.** We chose this. It changes nothing that votes, holds for signers of the last release, and also covers a disk that hangs. An idle log has a block every 100 ms.

## A damaged head of a cut's file

- **A checksum** would change the format, and miss the files that exist.
- **Checking every signature at each start** would stop a node over a rotten stop that it never reads. Only `config check` does that.
- **One approval must fit the cut's id.** We chose this. The id covers every field that a reader goes by, and the check needs no state. It gives no authority, which still comes from the replay.

## An audit that the members do not confirm

Nothing tells a dropped branch from one whose members are down, since the old replicas may know of no cut. A pass would be a final answer from missing data, so both fail. An export is a claim about the past, and passes as before.
