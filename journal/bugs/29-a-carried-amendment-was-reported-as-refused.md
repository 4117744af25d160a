# 29. A carried amendment was reported as refused, and an eviction is not shown

**Status:** partly fixed

**How it showed.** A test of the audit failed now and then with "the entry can no longer have any effect", for a motion that had been carried. `custody pause` would have given the same error for a vote that had been counted.
Apart from that, three simulator seeds (1003843, 1003908 and 1002576) had an evicted payout that was not shown as evicted.

**Cause.** When a volume ends, the writer sends what is still open to the next one too. Replicas refuse an entry that has had its effect, and that refusal could arrive before the old volume's "final".

**Fix.** A refusal by the next volume waits for the old one's answer. If none comes in 5 s, because those replicas are gone, the error says that the entry may be in the old volume.
No caller takes a refusal to mean "had no effect": `pause` now reads the log after one, as `motion submit` and the gateway did already.

**Tests.** `a_carried_amendment_is_not_reported_as_refused` holds the old answer back for 1.5 s, and `a_writer_that_never_hears_from_the_old_volume_says_that_the_entry_may_be_there` for ever.
Both fail without the fix, with the error that first showed the bug.

**Cost.** A true refusal at a change of volume can come 5 s later.

**What failed.** The trial gave a plain refusal after its wait, which is still a wrong answer.

**The eviction.** Two of the three seeds were the judge's fault ([bug 49](49-tests-that-fail-by-their-own-fault.md)). In 1002576 the eviction was shown, and then taken back for a quarter of a second at an activation.
A report cannot say "I have not looked yet". A signer that is new or has just started lists nothing as stuck, and `Tracker::sighting` gives `Pooled` for a flight that it has not looked for. Once most of the active committee's
last reports are of that kind, the tally forgets the eviction. The fix that is left to try: until it has looked for itself, a signer repeats what the state says of a flight, or the tally leaves its report out.
Repeating is the smaller change, but lets an eviction outlast its truth for as long as most members cannot look.

**Review.** We read the writer for a refusal that overtakes either volume's answer, also across two amendments, and found none. Its two tests passed twice on two busy cores. This did not cover the eviction.

**Still open.** When most signers restart or a new committee takes over, an evicted payout is shown as merely broadcast until they have looked in their mempools:
`known_bug_29_an_eviction_stays_shown_when_members_restart`, `known_bug_29_an_eviction_stays_shown_when_a_new_committee_takes_over`. Their control is `an_eviction_stays_shown_while_nothing_changes`.
