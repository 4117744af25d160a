# 523. After the yearly renewal, the documents' commands failed

**Status:** fixed.

**Found** by an outside tester (O6). `pause`, `cut stop`, `init` and others looked for the key that had been destroyed.

**Cause.** No step made the second signer the folder's own.

**Fix.** The guide's renewal ends by moving it into the old one's place. A sponsor is added with `keys new`, since `init` insists on the first card.

**Test.** `expired_keys_are_renewed_with_one_command_and_a_second_signer`. No test runs the lines for systemd. The tester's script still fails, since it does not take the new step.

**Cost.** One more restart of the signer.
