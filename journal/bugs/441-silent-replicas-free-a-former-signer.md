# 441. `may-leave` frees a former signer when replicas go silent

**Status:** open.

**Found** by the tester of [the count of copies](../100-proof-of-a-copy.md), in one run, as XD3.

**How it showed.** No replica held a segment, and `history_at_risk` stood. Two of four replicas were killed. For about 6 s, until the gateway answered 503, `may-leave --signer-only` said "Yes, for good". Other signers had the segment, so nothing was lost.

**Cause.** `signer_switch_off` takes the absence of the alarm for proof, and the alarm counts silent replicas as holders.

**Fix to try.** None has been built. Demand of a signer's leave the same f + 1 answering holders as of a replica's.

**Tests.** None yet.

**Cost.** Nothing yet.
