# 420. A former committee's threshold proved a decision that was not final

**Status:** fixed

**Found by:** a tester (TG1), in the release of rules 3.

**How it showed.** 3-of-4 grew to 7-of-10, and seven members went down. The three others, honest founders, named a sheet that nobody had confirmed. A false gateway made a proof of their public reports, and a client with only the genesis file believed it. Then those blocks were lost. A request that was "refused for good" was paid, beside its replacement. An address that was "accepted for good" went to another account, and so did 1 BTC that was paid to it.

**Cause.** A proof needed a threshold of any committee that was ever voted for. We had argued that an honest member names only true sheets. But a true sheet is final only once the active committee's threshold has it. A smaller committee that was only voted for did the same harm, even to a client that remembered today's.

**Fix.** The threshold must be of the committee that the header itself names (`Proof::vouchers`). [Entry 103](../103-whose-signatures-a-proof-needs.md) has the argument, and its limits. The protocol's steps and both Python checkers had the same mistake.

The client also never replaced a remembered owner of an address. Now a proof does. If a gateway names another owner than the remembered one, the client asks for the proof of that. A denial alone erases nothing, or a liar could destroy a record that no gateway can prove again.

**Tests.** `a_threshold_of_a_former_committee_proves_no_sheet_of_a_larger_one` and `a_threshold_of_a_committee_that_was_only_voted_for_proves_no_sheet_of_the_active_one` both failed before. `gateway/addresses.rs` has a false owner mended. In `lies_with_old_keys`, the forger that names today's committee used to deceive a new client, and the test now demands that it fails. The other forgers in those tests now name their own committee. The tester's script needed one more step: emptied replicas now wait for absent signers, so our copy waives those.

**Cost.** No format changes. Under rules 2 a new committee could vouch for its predecessor's last sheet. That one proof is now refused, and the client waits some seconds for the next. A false owner that the old client wrote stays until an honest gateway is asked, since the file holds no proof, and looks like a true one.
