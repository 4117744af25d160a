# 522. The guide's change of passphrase locked the replica and the sponsor out

**Status:** fixed.

**Found** by an outside tester (O5). After the step, both exited with "wrong passphrase" at their next start.

**Cause.** The units give all nodes one sealed passphrase, and the command and the guide changed one file.

**Fix.** `keys passphrase` takes several files, changes none unless all open, and can be repeated. The guide gives it `*.key`. It names a node's key that is left behind.

**Test.** `a_signer_starts_under_a_changed_passphrase_that_systemd_hands_it`.

**Cost.** Nothing.
