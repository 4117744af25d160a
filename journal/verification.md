# Reviews and test runs

Each review, and each run of the fault tests that a decision or a claim rests on, has a row here, failures included. All of them are
the project's own work: nobody outside has audited this code. *Independent* means done by someone who did not write the code in question.

| Date | Commit | What was done | Result |
|---|---|---|---|
| 2027-01-05 | `ecc9dcf` | One signer of five upgraded, under load, to a build with another fee rate; both builds' audits; `.ci/gateway/run`. By the author | The signer was named and stopped, its audit failed, and every withdrawal was paid ([details](rules-and-attestations.md#the-same-upgrade-now)). The gateway's checks passed |
| 2027-01-05 | `42e66cb` | The tests of `follower`, twice, at a load average of about 260 on 32 vCPUs | 9 of 22 failed in the first run, which took 38 s and whose output was not kept. All passed in the second, in 2 s, after a rebase. The cause is not known; a replica's flush of the whole file system at start is suspected |
