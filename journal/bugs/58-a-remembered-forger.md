# 58. A forger that had once been remembered beat an honest gateway

**Status:** fixed

**Found by:** an independent tester of the fix of [bug 26](26-old-keys-forge-proofs.md).

**How it showed.** A gateway with a past committee's keys told the truth about one request, under a committee of its own invention, beside an honest gateway that was cut off. The client remembered that committee.
The forger then proved that a second request had expired. The client said "nothing was paid", although the honest gateway proved the payment.

**Cause.** A proof that failed against the remembered committee was thrown away, so it opposed nothing.

**Fix.** A committee, shown or remembered, can keep the client from believing a proof, and never from hearing it (`operator/src/trust.rs`).

**Tests.** The last steps of `lies_with_old_keys` in `lab/custody/tests/gateway/proofs.rs`.

**Cost.** A forger can now withhold an answer from a client that remembers today's committee too, until its user leaves that gateway out. So can any liar that repeats the old address, for `--max-age` after a handover.
Two assertions that demanded an answer beside such a liar now demand that the client refuses, and that it never believes the liar alone.

A forger can still have its invented committee remembered. The client then refuses true proofs, and names the file, until that is deleted.

**What failed.** The first fix also remembered nothing from a dispute. A tester showed that a forger could then keep the true committee from being remembered, so that part is undone.
The same tester found that a disputed gateway's terms for a deposit were dropped, and they now count. Both have steps in the test. We looked for a rule by which a true memory silences a forger and a false one silences nobody. There is none: a past committee's custodians can invent a history in which the true committee's ceremony was aborted.

**Review.** That tester ran the first fix on real processes, where the original case passed, and only read the correction. The two changed assertions are costs that the fix forces, though the one for a request
now uses a cut-off gateway where a healthy one would do. The step that demanded that nothing be remembered from a dispute had to go with the correction.
A third tester ran the correction on real processes, and the original case and both later ones passed. The step that the correction replaced is not as strict as before: it demanded that a forger beside a cut-off honest gateway is not remembered, and now it is, so that the honest gateway alone is then refused. That is the cost above, and gave no wrong answer.
