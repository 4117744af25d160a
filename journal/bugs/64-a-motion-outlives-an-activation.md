# 64. A motion from before an activation was carried after it

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** A `release` was made and approved on the cold machines while a ceremony ran, and no approval was handed in. After the new key was activated, `motion submit` carried it. The guide says that an activation voids a motion.

**Cause.** A motion names the newest ceremony, which an activation does not change. The activation closed only the motions that the log had seen.

**Fix.** The basis of a proposal or approval says whether its ceremony has activated (`basis_of_votes` in `federation/src/basis.rs`). So an activation voids every earlier signature, wherever it is kept. The `motion` commands say so, and the cold machine shows it.
A replica whose ceremony still runs admits a proposal with the later basis, since its state may lag.

**Tests.** `approvals_that_were_signed_before_an_activation_and_kept_back_count_for_nothing_after_it`.

**Cost.** A change of the rules. The encoding of a motion stays, which matters because depositors' proofs hold motions. A proposal that arrives just after an activation is skipped with no event.

**Review.** A second tester reran the original case, and handed in approvals from before a ceremony, from during it, and split around its activation. Only those that should count did, and an audit and a signer with an empty disk followed that log. On real processes the stale ones met only the command's refusal; the rule behind it was read.
