# 167. A cut could name rules that no release has

**Status:** fixed

**Found by:** a second reading of the cut.

**How it showed.** By reading. `cut new --rules 4` made a draft, and `cut check` passed it. Once it was installed every node would end. The rules never go back, so no second cut could mend that, and the coins would be frozen until somebody wrote such a release.

**Cause.** The review of an amendment looks for the release, and that of a cut did not.

**Fix.** Both commands refuse, unless the release is on the path and says that it has those rules. They do not rehearse the conversion: that refuses a halted federation, and a dead log cannot carry the vote to resume.

**Test.** `custodians_go_on_once_more_than_f_replicas_are_lost`. `a_cut_brings_new_rules_or_follows_them` makes such a cut with two real builds.

**Cost.** Each custodian must install the release before checking the cut.
