# 441. `may-leave` freed a former signer when replicas went silent

**Status:** fixed.

**Found** by the tester of [the count of copies](../100-proof-of-a-copy.md), in one run, as XD3.

**How it showed.** No replica held a segment, and `history_at_risk` stood. Two of four replicas were killed. For about 6 s, until the gateway answered 503, `may-leave --signer-only` said "Yes, for good". Other signers had the segment, so nothing was lost.

**Cause.** `signer_switch_off` took the absence of the alarm for proof, and the alarm counts silent replicas as holders.

**Fix.** A signer may leave for good only while f + 1 replicas say that they hold each finished segment. `/v1/replicas` names the first that fails this as `history_unproven`.

**Test.** `a_former_signer_may_not_leave_until_a_volume_that_the_replicas_lost_is_archived`.

**Cost.** A leaver waits while a needed holder is silent.
