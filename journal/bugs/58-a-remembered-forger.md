# 58. A forger that had once been remembered beat an honest gateway

**Status:** fixed

**Found by:** an independent tester of the fix of [bug 26](26-old-keys-forge-proofs.md).

**How it showed.** A gateway with a past committee's keys told the truth about one request, under a committee of its own invention, beside an honest gateway that was cut off. The client remembered that committee.
The forger then proved that a second request had expired. The client said "nothing was paid", although the honest gateway proved the payment.

**Cause.** The client remembered a committee from answers that disagreed about it. And a proof that failed against the remembered committee was thrown away, so it opposed nothing.

**Fix.** A committee, shown or remembered, can keep the client from believing a proof, and never from hearing it (`operator/src/trust.rs`). Nothing is remembered while any proof is in dispute.

**Tests.** The last two steps of `lies_with_old_keys` in `lab/custody/tests/gateway/proofs.rs`. Each fails without its half of the fix.

**Cost.** A forger can now withhold an answer from a client that remembers today's committee too, until its user leaves that gateway out. So can any liar that repeats the old address, for `--max-age` after a handover.
Two assertions that demanded an answer beside such a liar now demand that the client refuses, and that it never believes the liar alone.

**What failed.** We looked for a rule by which a true memory silences a forger and a false one silences nobody. There is none: a past committee's custodians can invent a history in which the true committee's ceremony was aborted.
