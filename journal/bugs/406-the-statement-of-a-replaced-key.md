# 406. `sponsor statement` gave the figures of a replaced key

**Status:** fixed

**Found by:** an outside tester (F8).

**How it showed.** After the key file was replaced, `statement --config` gave the old key's `spent` and balance, and named no address.

**Cause.** To need no passphrase, it took whatever wallet the data folder held.

**Fix.** A sponsor notes its script when it starts, tied to a hash of its key file. The command believes that note only for the same file, and otherwise unlocks the key. It prints the address.

**Test.** `a_statement_is_of_todays_key_file_and_needs_no_passphrase_once_the_sponsor_has_run`.

**Cost.** The command must be able to read the key file, and needs the passphrase until this release's sponsor has run with it.
