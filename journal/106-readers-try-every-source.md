# 106. Readers try every source

**The problem.** A reader chose the archive or the replicas once for each segment. Testers stopped nodes with a file that came late, a file that was damaged, and storage that hung (bugs [434](bugs/434-a-running-reader-ignores-its-archive.md), [535](bugs/535-a-bad-archive-stopped-nodes.md) and [540](bugs/540-a-pruned-place-was-not-named.md)).

| Option | Verdict |
|---|---|
| Look for the file again while waiting | Rejected. Storage that hangs would stop every node whose log pauses. |
| Ask the replicas first | Rejected. History would take their rations, and signers would store what the archive has. |
| Race both for each block | Rejected. A signer syncs runs of records that end with a certificate, and a file gives none, so a run must have one source. |
| The file first, on its own thread, and both once it fails or is half a second late | Chosen. The source changes only after a certificate. |

None of the rejected ones was built, and nothing was timed.

A cut's file is an exception. It says which branch counts, so its failure is still fatal.

**Who can steer it.** Every source's blocks are verified. The words "the replicas do not have this segment" take f + 1 replicas, and change no decision.

**The audit.** A first draft judged by the log whether the members had left it: their reports cease. That takes `presence_ms` to show, and an audit just after a cut passed as before. So the audit polls the members ([538](bugs/538-an-audit-of-a-dropped-branch.md)). `may_be_old` keeps its meaning, since it fails a proof of reserves, and slow members should not.
