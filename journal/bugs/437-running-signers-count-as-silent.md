# 437. Starting replicas wait for signers that run

**Status:** open. Its forms with stopped and rotted signers are fixed, as [bug 450](450-unsure-signers-stopped-the-log.md).

**Found** by the tester of [the new rule for a start](../98-silence-is-no-answer.md), as XS3 to XS6. That rule brought in the first. We keep it, since the old one lost confirmed blocks, and a waiver ends each of these waits.

| How it showed | Cause | Fix to try |
|---|---|---|
| All nodes restarted, and one signer was behind the pruned segments. The replicas waited for it, and said to start it. | By reading, a signer answers polls only in the newest segment that it knows. | Let such a signer catch up from the replicas' archives, and say what it lacks. |
| An upgrade with a signer and a replica down needed a waiver, in 6 of 12 runs, if another replica had started 2 s before. With 5 s more, none of 12 did. | That replica cannot rule out an earlier run in the new segment, and the upgrade restarts every signer. | The changelog says to leave a minute. The check before the vote could demand it. |
| With two of four signers restarted and two away, `status` said that the key lacked all four. | Not traced. Restarted signers post no report while fewer than t run. | Count by polls. |

**Tests.** None yet.

**Cost.** Nothing yet.
