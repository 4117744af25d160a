# 181. The archive failed its audit after a cut

**Status:** fixed

**Found by:** the check of promises, profile `cut`, seed 911.

**How it showed.** Once a volume after a cut had been archived, the runbook's `custody audit --log archive/*.log` failed for good on an honest log: "the export is of another log, or of a later volume". That broke R8.

**Cause.** `log archive` saves no volume that a cut's file holds whole, and the audit read only the files that it was given.

**Fix.** Before a file of a volume that it has not reached, the audit reads on from the cuts' files.

**Test.** The end of `custodians_go_on_once_more_than_f_replicas_are_lost`.
