# 117. A running signer never opened a mended key file again

**Status:** fixed

**Found by:** an independent tester of the nodes.

**How it showed.** A member's key file was older than its card, and its operator restored a backup, which came with mode 644. The signer asked for `chmod 600`. After that it still could not sign, and its log said that the key was not in the file, although it was. A restart mended it.

**Cause.** The signer opened the file once for each modification time, and counted a failed opening as one. `chmod` and `chown` leave that time alone, and so does a passing error of the disk.

**Fix.** Only decrypting is costly, so only that is done once, for each device, inode and change time. A file that could not be read is tried again every time. One that could not be decrypted is reported with that same reason until it changes. See `crates/signer/src/shell/key_file.rs`.

**Tests.** `a_key_file_is_read_after_the_chmod_that_was_asked_for` and `a_key_file_that_does_not_open_is_never_said_to_lack_the_key` fail with the old rule. The tester's case, on real processes, now ends with a ready signer.

**Cost.** Nothing.

**What failed.** We considered forgetting every failure. But a file under another passphrase would then be decrypted every two seconds, for ever.

**Review.** Another tester read the fix and reran the case on real processes: the signer was ready after the `chmod`.
