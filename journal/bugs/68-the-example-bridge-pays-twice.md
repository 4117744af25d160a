# 68. The example bridge paid every order again after losing its database

**Status:** fixed

**Found by:** an independent tester of the clients and connectors.

**How it showed.** With an empty `bridge.db`, the bridge signed each order anew and paid it twice. A user who joined while it ran never had an earlier deposit booked. One order for 2⁶³ satoshis crashed it at every start. The federation answered rightly throughout, but people copy examples.

**Cause.** Only the database tied a request to its order. The cursors passed over accounts that the bridge did not know yet. Orders were not checked before they were stored.

**Fix.** The books now mirror all of the federation's lists, withdrawals too, by account, whether or not its user has joined. A request's id ends in its order's number, so the books show whether an order is paid.
A forgotten request may still be on its way. So an order from before a start is signed only after the lists have been read past the time at which such a request expires.
A line that is not a sound order fails alone, and an order of an unknown user waits.
A database in which the earlier example has booked a debit is refused at the start, with advice on what to do.

**Tests.** `lab/example-bridge/check.py` ends with absurd orders, a database that is lost while a request is held back, and a user who joins late and then gets another key. It begins with a database of the earlier example, which must be refused.

**Cost.** After each start, the earlier orders that still need a request wait for `request_lifetime_s`. The database holds every account's entries. Orders that the earlier example paid have random ids, so they are not recognised.

**What failed.** We considered ids that follow from the order alone, so that a repeat would be the same request. But an id holds the time, and expires, so an order can need several.

**Review.** Another tester killed the bridge 19 times during 45 orders, and gave it an old database ten times and none four times. Each order was paid once, the books were right, and 18 odd orders did not crash it.
Given a database that the earlier example had written, it paid nothing twice, but booked an earlier debit a second time. Such a database is now refused, and is left as it was.
At c616a4d5 a third tester saw it refused and unchanged, and followed the advice: the next order was paid once, and the books were right.

**A hole.** An order named its user, and its request was looked for under that user's present key. After a change of key and a lost database, it was paid again from the new account. Orders and books now name the account, which no edit of `users.json` changes. Looking under every account would let a stranger mark orders as paid. An earlier order that gives only a name now waits, and says why. The same tester found that bech32 in upper case was called malformed. It is now paid.

**Review.** Another tester reran that case and the whole of `check.py`: each order was paid once, and the books were right. The changed check is as strict, since the late user must now also be paid, and the books are compared by account.

**A second review of that check.** At e76bbdd9 it is stricter but for one point: it loses the database before it compares the books, so a bridge that was patched to drop a late user's earlier deposit failed the old check and passed the new one. With one more comparison before that loss, the patched bridge failed and the real one passed.
We added the comparison of the books that this reader had tried, so the check is as strict again.
