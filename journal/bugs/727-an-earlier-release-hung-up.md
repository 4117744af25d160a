# 727. Replicas of rules 3 hung up on the new way to show a block, and began a rival log

**Status:** fixed. It was never released.

**Found** by the tester of [bug 725's](725-a-dead-branch-took-the-vote.md) fix, as XZ1. After an upgrade, all nodes but one returned from backups of before it. The one was a signer or a replica that had joined since. In five runs of six a rival log began, and most accepted withdrawals could read 404.

**Cause.** That fix showed every block by request `12`. Restored replicas run the release of their segment, which knows only `07`.

**Fix.** A segment of rules 3 or earlier is shown bare certificates. So bug 725 remains in such a segment.

**Test.** `an_earlier_release_is_shown_certificates_in_the_form_that_it_knows` checks the request, and was not run without the fix. The tester's two cases then held twice each, on real processes. No tester has tried this fix.

**Cost.** Nothing.
