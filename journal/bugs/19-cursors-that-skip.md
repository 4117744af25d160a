# 19. Cursors skipped deposits, and the example bridge lost them

**Status:** fixed

**Found by:** an independent tester of the gateway, client and audit, at `d894cfd`.

**How it showed.** The `next` of an empty list of deposits was `0`. A gateway that had started from a bookmark answered that with a 200 that left out the past, so the example bridge never credited a deposit of 5,000,000 sat.
A cursor among held deposits meant another place at another bookmark. A reader that had missed nothing got `archived` for ever. An account's withdrawals skipped one that was signed early and decided late (part of bug 28).
By reading we found three more: a released deposit appeared behind the cursors of `status=credited` and of its new account, an account's withdrawals never said `archived`, and a list that was read backwards just ended at the bookmark.

**Cause.** Each list had its own kind of cursor and its own check, and `next` was only the last item's key. Two lists were not in the order in which their items came to be.

**Fix.** One type, in `gateway/src/http/cursor.rs`, serves all lists. Each list is in the log's order. A cursor is a point in it, and a gateway that lacks anything just beyond that point says `archived`. The `next` of a short page is as far as the gateway has looked.
A released deposit joins the end of each list that did not have it, so the bridge follows `status=credited` and no longer keeps a table of held deposits. A proof that the gateway cannot have is `archived`.

**Tests.** `no_cursor_skips_or_repeats_between_gateways_with_and_without_the_past`, and a new line about proofs in `a_request_from_before_the_bookmark_is_never_called_expired_or_paid_again`. Both fail with the fix taken out. The original case now shows none of its five faults.

**Cost.** The index has one more key for each withdrawal (unmeasured), so its folder is now `index-4`, and is built anew from the log or the newest bookmark. `withdrawals?account=` is no longer ordered by id, and its old cursors are a 400.

**What failed.** A test and the outside checker's clause `filters` asserted the two old orders. They now assert the new ones, item for item. The bridge's check waited for a row in the table that is gone. It now waits until the bridge has booked a later deposit, and then demands the same.

**Review.** We read the cursors for each list, in both directions, across bookmarks and for released deposits, and found no skip or repeat. The new orders in `gateway/reads.rs` and in the clause `filters` are compared item for item,
and the bridge's check still shows that a held deposit is not booked before its release, so all three are as strict.
