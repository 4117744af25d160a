# 436. After a cut, `log archive` called an archive whole that lacked segments

**Status:** fixed.

**Found** by a tester, as TO3.

**How it showed.** After a cut, `log archive` said that the archive had every finished segment, with one of three files in the folder. The other two were only in the cut's file, which a backup of the archive leaves out.

**Cause.** `archive_one` took the cut's file for the archive's.

**Fix.** It copies such a segment out of the cut's file. A replica that archives by itself still does not, and counts the cut's file as its copy for as long as it can verify that.

**Test.** `a_volume_that_only_a_cuts_file_holds_is_archived_too`.

The same tester's TO4, in which signers deleted their copies after the archive's file had been lost or emptied, no longer showed once replicas [reported what they hold today](../100-proof-of-a-copy.md). Another tester ran both forms.

**Cost.** Those segments take room twice.
