# 44. Three copies of a signer's memory give its share away

**Status:** partly fixed, and the rest in the threat model

**Found by:** our own list of known weaknesses. An independent tester of the signer reproduced it at `d894cfd`.

**How it showed.** One member opened a new link to each of three copies of another signer's memory, and had each sign once. All three used the same nonce, and the three answers gave
the victim's share. The copies are deterministic replays with a fresh generator each, and not real snapshots. Restoring a signer's memory is outside SECURITY.md's adversary.

**Cause.** Nonces that were made ahead of a sweep belonged to no link, so every copy handed the same ones to whoever asked first.

**Fix.** That stockpile is gone, with its job and the metric `signer_stockpile`. A nonce is made when a link orders it, and ends with that link.

**Tests.** `copies_of_a_signer_reveal_nothing_on_new_links`. The stockpile's own test went with it. No other test's limits changed.

**Cost.** A sweep makes its nonces as it goes. When that was last measured it [took twice as long](../21-nonces-and-priorities.md#nonces-ahead-or-on-demand), but signatures then cost more than they do now.
The figures for sweeps in the README and in docs/performance.md are from before this change. A signer needs up to 27 MiB less.

**What failed.** No signer can prevent what remains by itself. A signer publishes its nonce in one round and answers in the next, so there is a moment at which its memory holds a share and an unused nonce, and a lying coordinator chooses how long that lasts.
A copy from that moment has the same memory as the original, the link's keys included, and can be given the same clock and disk. To it, the coordinator's request is the first. The original must answer such a request, or nothing would ever be signed, so the copy answers too.

- Fresh randomness comes too late, since the nonce is already public. Adding a common random offset to nonces would not be safe.
- Letting nonces expire, or watching for a jump of the clock, stops only a restore that shows on the clock. It would catch accidents, and promise nothing.
- A witness outside the machine, such as the log or a hardware counter, would have to record each nonce before its answer leaves. Nonces that are derived from the message, with a proof of that, would do too.
  Either is another signing protocol, and the first adds a round through the log to every session. We built neither: a new signing protocol would put every share at risk to cover a fault that the operator must cause.

**Review.** By reading, a nonce is made in one place, for one link, and the merged test has both earlier cases. The argument above rules out a fix inside the signer, and not one with a witness.
The original counts as one of the three copies.

**Still open.** If a signer's memory is restored twice from one image, a member that keeps its link open across the restore can work out its share. Never snapshot or restore a running signer.
`known_bug_44_copies_of_a_signer_reveal_nothing_on_a_link_that_outlives_the_restore`

**Second reading, for [the threat model](../../SECURITY.md#when-an-assumption-fails).** Two restored copies hold the same nonce and the same link, and nothing inside either tells it of the other. Syncing blocks does not help, since both copies can sign on one branch.
