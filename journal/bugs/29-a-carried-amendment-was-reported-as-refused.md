# 29. A carried amendment was reported as refused, and an eviction was not shown

**Status:** fixed

**Found by:** an independent tester who ran fresh seeds and repeated the tests, at `d894cfd`.

**How it showed.** A test of the audit failed now and then with "the entry can no longer have any effect", for a motion that had been carried. `custody pause` would have given the same error for a vote that had been counted.
Apart from that, three simulator seeds (1003843, 1003908 and 1002576) had an evicted payout that was not shown as evicted.

**Cause.** When a volume ends, the writer sends what is still open to the next one too. Replicas refuse an entry that has had its effect, and that refusal could arrive before the old volume's "final".

**Fix.** A refusal by the next volume waits for the old one's answer. If none comes in 5 s, because those replicas are gone, the error says that the entry may be in the old volume.
No caller takes a refusal to mean "had no effect": `pause` now reads the log after one, as `motion submit` and the gateway did already.

**Tests.** `a_carried_amendment_is_not_reported_as_refused` holds the old answer back for 1.5 s, and `a_writer_that_never_hears_from_the_old_volume_says_that_the_entry_may_be_there` for ever.
Both fail without the fix, with the error that first showed the bug.

**Cost.** A true refusal at a change of volume can come 5 s later.

**What failed.** The trial gave a plain refusal after its wait, which is still a wrong answer.

**The eviction.** Two of the three seeds were the judge's fault ([bug 49](49-tests-that-fail-by-their-own-fault.md)). In 1002576 the eviction was taken back for a quarter of a second at an activation.
A signer that was new or had just started reported as pooled whatever it had not looked for, and most such reports made the tally forget the eviction.
Now a member that cannot tell repeats the tally: all of it while it has blocks to read, and a flight's part until it has looked in its mempool (`Sighting::Unknown`).
An eviction can therefore outlast its truth while most members cannot look. Leaving their reports out of the tally would do the same, and need a new format.
`an_eviction_stays_shown_when_members_restart` and `…_when_a_new_committee_takes_over` were the expected failures. `an_eviction_that_restarted_members_have_repeated_ends_when_the_payout_is_back` is new.

**Review.** We read the writer for a refusal that overtakes either volume's answer, also across two amendments, and found none. For the eviction we ran the tests and read the rule: a member repeats only what most have said, so liars cannot start an eviction by it.
