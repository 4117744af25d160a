# 231. An export did not say which of its blocks were confirmed

**Status:** fixed

**Found by:** a second reader of the confirmation. No release had it.

**How it showed.** `log export` saves certified blocks, and said the same of a losing branch as of the confirmed log. An audit of it printed `confirmed_to`, but its verdict "Passed" made no exception.

**Fix.** After it has saved the file, the export replays the log to that very block, asks the members, and says UNCONFIRMED unless they have it. The audit's verdict names the blocks that the log does not show to be confirmed.
It still judges them, since a fork's evidence must be audited on both branches.

**Test.** `an_export_is_called_confirmed_only_once_the_members_have_its_very_blocks`.
