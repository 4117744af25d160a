# 44. Three copies of a signer's memory give its share away

**Status:** open

**How it showed.** One member opened a new link to each of three copies of another signer's memory, and had each sign once. All three used the same nonce, and the three answers gave
the victim's share. The copies are deterministic replays with a fresh generator each, and not real snapshots. Restoring a signer's memory is outside SECURITY.md's adversary.

**Cause.** Nonces that were made ahead (`duties/stockpile.rs`) belong to no link, so every copy hands the same ones to whoever asks first.

**Fix.** What is left to try: delete the stockpile, if the fault tests then hold with their limits as they are. In a trial that closed this attack, and failed only the stockpile's own test among the signer's.
A liar could still keep a link with unused nonces open across the restore. A copy cannot tell that it has answered before, unless a witness outside it sees every nonce.

**Tests.** `known_bug_44_copies_of_a_signer_reveal_nothing_on_new_links`, with the control `copies_of_a_signer_without_a_stockpile_reveal_nothing_on_new_links`.

**Cost.** None yet. Without the stockpile a sweep [took twice as long](../21-nonces-and-priorities.md#nonces-ahead-or-on-demand), when signatures cost more than they do now.

**What failed.** Nothing but that trial has been built. Adding a common random offset to the stockpiled nonces would not be safe.

**Still open.** If a signer's memory is restored three times from one image, another member can work out its share. Never snapshot or restore a running signer. `known_bug_44_copies_of_a_signer_reveal_nothing_on_new_links`
