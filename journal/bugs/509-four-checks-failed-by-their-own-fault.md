# 509. Four checks failed by their own fault, and a run of CI by a full disk

**Status:** fixed.

**Found** by runs of `.ci/run`.

**`of_two_rival_cuts_only_the_one_with_a_quorum_answers`** waited in vain for a replica to await a signer. That repeated once in about 160 runs on a busy host. The logs show that the replica had taken the cut 0.4 s before two signers did. It heard those as caught up, with nothing beyond its log, which is [the first way](../98-silence-is-no-answer.md) to vote, and needs no waiver. We first suspected the new reader, wrongly. The test now lets a replica vote without a waiver only if it took the cut before both signers. A second reader asked for that condition, since our first form let any vote pass. Faults and load are the same. `cut_without_dave`, which only sets the stage for [bug 516](516-a-missed-cut-and-upgrade.md), has the same race, and lets any replica vote.

**The profile `lean`** said that a falsified record had passed. The falsification moved a spend to the position at which its coin had settled. On a busy host several blocks settle at one position, so the coin was ripe there, and the record still true. It now moves the spend to just before the coin is ripe, which is the smallest lie. The kept record then fails as it should.

**`rot_in_a_table_does_not_end_the_gateway`** once said that no read had met the rot. It flipped the middle bit of a table, taking that for an event. We first had it read every event too, and it still failed in 4 of about 200 runs. In the three that we kept, the start itself met the rot and rightly rebuilt the index, so the middle is no longer safely among the requests' events. The test now finds such an event by its recipient, and flips one bit there. It then passed in 139 of 140 runs. In the other, the harness gave two process ids for a gateway whose log shows one process. [Bug 686](686-a-thread-was-taken-for-a-node.md) has the likely cause.

**The dashboard's check of blame** saw s4 called unable. The scene before had just restarted s4, whose first report rightly says so, and its report from before the restart had let the page say "Healthy". That scene now waits for a new report in which s4 is able.

**One run ended with "No space left on device"** while it built, with 19 GB free. [The guide to testing](../../docs/testing.md) now says how much it needs.

**Review.** A second reader, who wrote none of these changes, read their diffs, and found all but one as strict as before.

- The test of rot keeps its 600 requests, its one bit and every assertion. Only the bit's place has changed, and the test still fails unless a read meets it.
- The check of blame has gained a wait after its scene's last assertion, and lost nothing.
- `lean` tells a smaller lie, which is stricter.
- The rival cuts excuse only a replica that could rightly vote.
- **`cut_without_dave` is weaker:** it used to demand the wait, and now passes any vote. It is not the test of that rule, which the rival cuts still hold. It has since got their condition: a replica may vote only if two signers took the cut after it.
- The commit that mended the check of blame also put a hex key after `hex:` in `a_proven_address_comes_with_its_fee_…`, where an `ll1…` name had stood. Its assertion is the same.

**Cost.** Nothing.

**That condition was too strict, and failed the upgrades from rules 2 and 3.** There the replicas have come through an upgrade, which leaves the time of their first start in their environment. The new start at a cut inherits it, so they count as older than the cut's segment, and vote at once. That is sound, since such a process can have forgotten no vote in it. The test now allows it in those two chains only.
