# 437. Starting replicas wait for signers that run

**Status:** open.

**Found** by the tester of [the new rule for a start](../98-silence-is-no-answer.md), as XS3 to XS6. That rule brought in the first two. We keep it, since the old one lost confirmed blocks, and a waiver ends each of these waits.

| How it showed | Cause | Fix to try |
|---|---|---|
| All nodes restarted, and one signer was behind the pruned segments. The replicas waited for it, and said to start it. | By reading, a signer answers polls only in the newest segment that it knows. | Let such a signer catch up from the replicas' archives, and say what it lacks. |
| The same, after one signer had stopped for a cut that was called off. | A stopped signer is silent. | Let it answer with its true last record. Try that in the model first. |
| An upgrade with a signer and a replica down needed a waiver, in 6 of 12 runs, if another replica had started 2 s before. With 5 s more, none of 12 did. | That replica cannot rule out an earlier run in the new segment, and the upgrade restarts every signer. | The changelog says to leave a minute. The check before the vote could demand it. |
| With two of four signers restarted and two away, `status` said that the key lacked all four. | Not traced. Restarted signers post no report while fewer than t run. | Count by polls. |

The tester of the fixes for rot found a worse one, in one run, as XD1. All nodes were killed, and one bit flipped in the last batch at two signers of four. Those are silent until the log grows, and it cannot grow until t signers answer, so no waiver helped. Rules 3 went on, and could lose a block by that. Deleting `records/rotted` ended the wait, and the runbook now says so. The fix to try is the second one above: let such a signer answer, marked as unsure, and count it once every other node has answered or is waived.

**Tests.** None yet.

**Not landed.** [A patch](437-unsure-answers.patch) lets rotted and stopped signers answer as unsure. It passed the model, and three tests that fail without it. It has not met the tests on real processes, and one rewritten test needs a second reader.

**Cost.** Nothing yet.
