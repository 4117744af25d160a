# 407. A statement asked for the child of a stranger's transaction

**Status:** fixed

**Found by:** an outside tester (Y8).

**How it showed.** A wallet paid 0.1 BTC for the child of somebody else's transaction, and its statement asked the custodians for that.

**Cause.** Any first input with an empty witness passed for one of the federation's hooks.

**Fix.** A child counts only if its parent's first input spends an address of an activated key. Anyone can imitate a parent's outputs, but only the federation can sign that input. The keys come from the log. The spent script comes from `getblock` at verbosity 3, which needs no index. Without the genesis file or the block, a child is `unproven` and is not counted.

A replay of the log would name every planned transaction, but needs all of its history and every old release. A gateway's search would have to be trusted. Neither was built. Verbosity 3 has run only against the stand-in ledger.

**Left.** The holder of the key can still overpay for a true child, or for upkeep. The statement shows those fees, and the custodians judge them.

**Test.** `a_statement_asks_nothing_for_the_child_of_a_strangers_transaction`. The tester's script no longer reaches the child, which it leaves in the newest block.

**Cost.** A statement with children needs the log and their blocks, and `--address` needs `--genesis`.
