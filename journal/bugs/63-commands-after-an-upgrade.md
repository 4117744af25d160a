# 63. After an upgrade, `log find` told nothing and `config check` failed a sound signer

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** After a change of rules and a new bookmark, `log find` of an earlier request failed under both releases, and each named the other. With no bookmark, `config check` failed a sound and running signer, and skipped the check of its encryption key.
It also skipped that once the founding replicas had been replaced, since it called only those.

**Cause.** Neither command handed over to another release. `config check` also started from the genesis file, and not where its node would.

**Fix.** Both hand over as `pause` does, and the three share one scratch folder (`operator/src/scratch.rs`). `config check` reads its node's snapshots. `log find` has each bookmark read by the release that can, and leaves the next release its last state and the decision that it has found.

**Tests.** `check_without_a_bookmark` and `find_with_either_release`, in `a_federation_under_load_changes_its_rules_and_a_late_operator_follows`. No test has a request that is accepted under one release and planned under the next, or checks a signer after the founding replicas have gone.

**Cost.** Both commands need the earlier releases installed, as an audit does. A passphrase that is typed is asked for again at each handover of `config check`.

**Review.** A second tester reran the original case, and looked for four requests with both releases, with and without a bookmark. Two were accepted before the upgrade and paid after it. All answers agreed, `config check` passed all three roles, and no scratch folder was left. The changed test is as strict as before: it sends the same first request, and one more.
