# 538. Without a cut's file, an audit passed the dropped branch or reported a theft

**Status:** fixed.

**Found** by an outside tester (W10), at `3033b191`.

**How it showed.** The old replicas ran on after a cut. An audit passed their log as the present. With `--ledger` it called coins missing, and named no cut.

**Cause.** The audit asked only replicas.

**Fix.** A live audit asks the members to confirm its last block. If too few do, it sets `members_silent`, fails, and names a cut as a cause. Our first fix only printed a doubt and exited with 0, which scripts took for a pass. An audit of an export asks nobody, as before. It cannot tell a cut from members that are down.

**Tests.** `an_audit_says_when_the_members_do_not_confirm_its_log`. Two tests in `gateway/reserves.rs` expected a pass while all signers were dead. Their members now confirm the log first, and they assert all that they did.

**Cost.** One round of answers for each live audit, or 3 to 15 s if they do not come. While too few members run, only an export can pass.
