# 115. `may-leave` lost a member's name, and answered for its replica

**Status:** fixed

**Found by:** an independent tester of the operator's tools, on real processes.

**How it showed.** A rotation would have renamed dave, with the same keys, and was aborted. The gateway then knew no member dave, so `may-leave` answered for the replica of that name.
Once an amendment had removed that replica, even `--signer-only` said "Yes, for good" of a signer without which the active key could not sign. That breaks H5 and R11.

**Cause.** The gateway knew each signer only by its newest card, even one of an aborted ceremony. And the command fell back on a replica whatever it had been asked.

**Fix.** A name means every signer that has ever had it on a card, and the answer is that of the one which is needed most (`find` in `gateway/src/answers/members.rs`). A card of an aborted ceremony is shown only for a signer that has no other.
With `--signer-only` the command never answers for a replica.

**Tests.** `a_member_is_known_by_its_name_although_an_aborted_ceremony_gave_it_another` failed before.

**Cost.** If a name has passed to another signer, and its earlier holder still serves under a new one, its later holder must ask by identity. `--signer-only` with a replica's name is now an error.

**What failed.** Nothing.

**Review.** On real processes the original case passes, and the yes came in time after renewing keys, replacing a member and re-using a name. But at `581c44df` no question got a removed replica its yes while a member that had once had its name served, which after a renaming was new; and an aborted card that gave a former member's name to a sitting one left the former to ask by identity.

**A hole in the fix.** That tester got no yes for a removed replica while a member that had ever had its name served. `NAME@` now asks about the replica alone: `a_replica_can_be_asked_about_apart_from_the_member_of_its_name` failed before.

**Review of that mend.** At 658f45ea, on real processes, `NAME@` got a removed replica its yes while its member served, renamed or not, and the member got none. No card can have such a name, and `--signer-only` refuses it.
