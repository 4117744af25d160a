# 567. A former member's useless backup passed its check

**Status:** fixed.

**Found** by outside testers at `3033b191`, as O7.

**How it showed.** A leaver came back with a backup that lacked its card's encryption key. `config check` said ok and `/readyz` ready, while the bequest kept failing.

**Cause.** Both looked only at committees that serve.

**Fix.** Both also look at the holders of each key that the signer has yet to bequeath.

**Tests.** `a_former_members_backup_that_cannot_bequeath_passes_no_check`.

**Cost.** Nothing.
