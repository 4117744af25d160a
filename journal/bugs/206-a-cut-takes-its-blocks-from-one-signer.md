# 206. A cut took its blocks from one signer

**Status:** fixed. No release had it.

**How it showed.** A signer that starts from a fetched snapshot gets the blocks before it later, and only from replicas. If those were all lost first, a cut that was drafted from its records held only the blocks after the gap,
although other members had the rest, and nothing said so. Every node then needed a snapshot to install it, and an audit from genesis had no source for the earlier blocks.

**Fix.** `cut check`, which every approving custodian runs, adds to the file the blocks that it lacks and that custodian's signer holds. `cut new`, `check` and `finish` say what is still lacking.
Signers fill gaps before they search for rot. [Entry 68](../68-mending-known-faults.md) has the options.

**Tests.** `a_cut_gets_the_blocks_that_only_its_other_members_hold`, `service_resumes_from_a_snapshot_after_a_cut_that_nobody_has_filled`, `each_member_adds_the_blocks_that_it_holds_…`, `records_of_another_branch_add_nothing_to_a_cut`
and `a_gap_is_filled_before_the_search_for_rot`.

**What that left.** An outside tester had each custodian check a copy of their own, and send back only the approval. The installed cut then lacked the blocks, and the audit failed.

**Second fix.** `cut finish` and `cut install` add a signer's blocks too, so each member's `cut-N` is as full as its records allow, whatever was passed around. The test is `a_member_adds_its_blocks_to_a_cut_when_it_installs_it`.

**Left.** A machine without such a signer must still be given a member's `cut-N` before it can audit from genesis, and its audit blames the replicas until then. Records that do not touch the file's blocks add nothing.
