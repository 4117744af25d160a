# 81. A damaged request file made the client call a paid request unpaid

**Status:** fixed

**Found by:** an independent tester of the clients, by reading. Another reproduced it.

**How it showed.** One bit of `max_fee` flipped in the file of a settled withdrawal. `account follow --genesis` then said "refused for good, and nothing was paid", which invites a second request. So did a sound file with another federation's genesis file and gateway.

**Cause.** The client had the members prove the fate of what the file said, and never checked that this was what its owner had signed.

**Fix.** It first verifies the request's signature for this federation (`proven::fate`). Otherwise it says that the request may yet be paid, and that the file is damaged or is another federation's.

**Tests.** The step with the file `damaged` in `a_lying_gateway_can_only_withhold_the_truth_from_a_depositor_with_the_genesis_file`. In the original case, all four commands now say that the file is damaged or is another federation's.

**Cost.** One more signature is checked.

**What failed.** Nothing.

**Review.** Another tester followed 763 damaged copies of the file of a paid request, after its expiry, with and without the genesis file, and none was called refused. A sound request without a `max_fee`, and a sound one that had expired, were still proven.
