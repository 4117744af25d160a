# 170. A draft held a stop that others could not check

**Status:** fixed

**Found by:** a second reading of the cut.

**How it showed.** The stop of a signer that had been down for some days counted, if the draft's author had an archive. Every command and node without that archive then refused the cut, and said that the stop lay on another branch.

**Cause.** The draft looked in the records and the archive, and its file holds only the records.

**Fix.** It looks only in the records.

**Test.** `a_draft_counts_no_stop_that_only_its_authors_archive_could_prove`.

**Cost.** If the quorum needs such a member, it must use `--join`.
