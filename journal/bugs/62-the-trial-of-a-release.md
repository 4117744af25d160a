# 62. The trial of a new build passed without running it

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** In a federation that had gone from rules 2 to 3, a new build with rules 3 ran the audit that the runbook asks for before an upgrade, and printed "Passed". It had applied no block.
A signer that was started with the new build and no snapshot likewise ended up in the build that it was meant to replace, and stayed there.

**Cause.** The log starts under rules 2, so the new build handed over to `custody-rules-2`. That handed on to the installed `custody-rules-3`. Nothing remembered which program had been started.

**Fix.** The first handover notes the started program and its rules in the environment, and a later one to those rules runs that program (`cli/src/release.rs`). The note carries the process id, so no child believes it.
It holds only while neither that program nor the installed release of its rules has changed. After that the installed one runs, which is the one that `motion check` tries.
The runbook now also has `custody-rules-N` replaced, for nodes that are started with another release.

**Tests.** `try_a_later_build` in `a_federation_under_load_changes_its_rules_and_a_late_operator_follows` runs the trial while the installed release only fails. In `start_early_with_a_download`, of the same test, a signer is started with a file that is then deleted. `the_stamps_show_a_release_that_is_installed_later_and_a_program_that_is_gone` covers a later install.

**Cost.** Nothing.

**Review.** A second tester reran the original case, which passes, and found a regression in 8715c64. A node that was started with the next release ahead of the vote went back to that file, while `motion check` tried the one on the path. With the first file deleted, the check passed and those nodes exited at the upgrade. The changed test only gains a step.
That is mended by letting the note lapse, and the tester's case now passes. Nobody else has attacked the mend.
A third tester only read the mend, at c616a4d5, and ran nothing. One narrow lead: if either file changes during a trial, even by `chmod`, the installed release finishes it, and only the line "handing over to" shows that.
