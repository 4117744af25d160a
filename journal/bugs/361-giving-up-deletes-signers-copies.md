# 361. Giving a segment up made all signers delete their copies

**Status:** fixed

**Found by:** an outside tester (O10), at `3033b191`.

**How it showed.** All replicas had lost a segment, and their operators gave it up as the runbook said. All four signers then deleted their sound copies.

**Cause.** `Census::is_archived` took `first_kept` for archived. No command could take the segment from a signer either.

**Fix.** Only `in_archive` counts, for signers and gateways alike. `log archive --signer-data` archives from a signer's records. A lost segment is written off at the gateways, which deletes nothing.

**Tests.** `a_volume_that_replicas_gave_up_is_not_archived_until_it_is_taken_from_a_signer`.

**Cost.** Signers keep a segment for as long as too few replicas' archives hold it.
