# 26. The keys of a past or aborted committee forge proofs

**Status:** partly fixed

**How it showed.** With three of four identity keys of the retired founders, or of a committee whose ceremony was aborted, or with the founders' custodian keys, a gateway had `account deposit --genesis` show its own address, even beside an honest gateway. The same keys proved that a paid request had expired. SECURITY.md told leavers to destroy the keys that `may-leave` and the runbook told them to keep.

**Cause.** A proof may come from any committee that was ever voted for, and the client believed the quickest.

**Fix.** The client [hears every gateway](20-follow-calls-a-paid-request-refused.md), and believes no proof that another contradicts. Leavers are told one thing: destroy the custodian key, and keep the signer's key file offline, since late deposits need it.

The genesis file alone cannot suffice against liars only. Take a moment at which the old committee served, and let its keys continue that history differently: to a client that has seen nothing since genesis, the two histories are alike in every respect. A limit on a committee's age does not help, as its custodians can backdate a chain of invented successors. What is left to try is a recent anchor: the client saves the newest committee that it has seen proven, and accepts only that one and its successors.

**Tests.** `a_lying_gateway_can_only_withhold_the_truth_from_a_depositor_with_the_genesis_file` now ends with two proofs that pass and differ. We did not run that step on the old code, where the quicker gateway won. `a_liar_cannot_wait_for_an_honest_gateway_to_miss_a_round` covers a hole in our first fix, which forgot a contradiction at the next round. In the original case, with its forged reports brought up to date, no forgery is believed beside the honest gateway; with no honest gateway the thief's address is still shown.

**Cost.** A forger can leave a depositor without an answer. So can any liar, for `--max-age` after a handover, by repeating the last proof of the old address.

**What failed.** The trial fix also compared which committees vouch at each gateway, to cover a request whose true proof is not there yet. By reading, it passes a forgery when two committees share a threshold of members, and its stricter form lets a liar with no keys block honest proofs. We left it out.

**Review.** By reading, a proof stands until its gateway gives another, and an acceptance is never shown against a proven refusal. A liar's hold on `deposit` after a handover ends with `--max-age`, and shows no false address.

**Still open.** Whoever gathers a threshold of a past committee's keys can forge a deposit address or a request's fate, for a depositor none of whose gateways proves the truth at that moment. An honest gateway has no proof of a request until up to 10 s after its decision (`known_bug_26_the_keys_of_a_retired_committee_prove_no_address`).
