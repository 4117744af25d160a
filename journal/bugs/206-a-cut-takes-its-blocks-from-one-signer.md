# 206. A cut takes its blocks from one signer

**Open.** `known_bug_206` shows it.

A signer that starts from a fetched snapshot gets the blocks before it later, and only from replicas. If those are all lost first, the gap stays. A cut that is drafted from its records then holds only the blocks after the gap,
although other members have the rest.

No balance or withdrawal is lost. But every node needs a snapshot or a bookmark to install that cut, and an audit from genesis has no source for the earlier blocks, unless they were archived.
Until this is fixed, have a member with whole records draft the cut, if its stop is as high as any.

**The fix to try.** Let `cut new` take blocks from several members' records. A signer should also fill gaps before it checks its old segments for rot, which takes 2 s each.
