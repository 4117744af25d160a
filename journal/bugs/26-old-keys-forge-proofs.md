# 26. The keys of a past or aborted committee forge proofs

**Status:** partly fixed, and the rest in the threat model

**Found by:** our own list of known weaknesses. An independent tester of the gateway, client and audit reproduced it at `d894cfd`.

**How it showed.** With three of four keys of the retired founders, of their custodians, or of a committee whose ceremony was aborted, a gateway had `account deposit --genesis` show its own address, even beside an honest gateway. The same keys proved that a paid request had expired.

**Cause.** A proof could come from any committee that was ever voted for, and the client believed the quickest.

**Fix.** A sheet now names the vote for the active committee, and the newest ceremony that has ended. Whoever knows that **incumbent** believes only it and its successors (`Proof::check_against`). The client holds each proof against the newest one that it has seen proven, which it keeps beside the genesis file, and against the one that each gateway proves now (`operator/src/trust.rs`). So an honest gateway exposes a forgery before it has a proof of the request. No proof is believed against another's ([bug 58](58-a-remembered-forger.md)). Leavers are told one thing about their keys.

**Tests.** `whoever_knows_the_incumbent_believes_no_retired_aborted_or_invented_committee` and `a_true_proof_passes_against_every_incumbent_that_was_ever_proven`. On real processes, `lies_with_old_keys` in `lab/custody/tests/gateway/proofs.rs` forges an address and an expiry with the founders' keys. Both work on a client that knows only the genesis file. The expiry fails beside a gateway with no proof yet, and both fail once the client has seen the new committee.

**Cost.** A header is 33 bytes longer, which changes the format. Each command asks every gateway one more question, so a silent one adds 5 s. The client writes a file, and only warns if it cannot. A forger can withhold an answer, also beside an honest gateway, and so can any liar that repeats the old address within `--max-age` of a handover. If a forger is the only gateway, or the honest ones are cut off, the client may remember an invented committee, and refuses true proofs until the file is deleted.

**What failed.** The trial fix told the committee from a proof's signers. That is ambiguous when two committees share a threshold, and could pin a client to an aborted one.

**Review.** The first version had a new hole. A cut-off honest gateway cannot name today's committee, but still proves a payment. A forger's invented committee then had that proof thrown out, and the client said "nothing was paid". Such a proof now still opposes. The last step of `lies_with_old_keys` shows it. In the original case, brought up to date, all three forgers succeed alone, and none beside an honest gateway. By reading, a liar without keys can show only a true incumbent, and the argument below holds.
A second attack got round that in two commands, which is [bug 58](58-a-remembered-forger.md). It also found that the test no longer demanded the truth from an honest gateway beside a forger. The client cannot tell which is which, so the test now demands that it refuses.

**Still open.** If no honest gateway gives any proof in time, a threshold of a past committee's keys can deceive a client, unless that has already seen that committee replaced (`known_bug_26_the_keys_of_a_retired_committee_prove_no_address`). No fix is possible. Let those keys continue the history from a moment at which they served: all that the client has ever received is then just as in a true world where that happened, and where it must believe them. A limit on a committee's age fails, since its custodians can invent a chain of backdated successors. To wait for every gateway would let one dead gateway block all proofs, and would not help among liars only.

**Narrower since.** A forger's header must now name the forger's own committee ([bug 420](420-a-former-threshold-proved-a-decision.md)). [Entry 103](../103-whose-signatures-a-proof-needs.md) says what that leaves.

**Second reading, for [the threat model](../../SECURITY.md#when-an-assumption-fails).** A client with only the genesis file cannot tell a past committee that goes on signing from a true history. Members' confirmation changes nothing, since the forger holds t members' keys. A coin that each key spends to the next would tell them apart, but only for a client with its own ledger node, and a recent bookmark does as much.
