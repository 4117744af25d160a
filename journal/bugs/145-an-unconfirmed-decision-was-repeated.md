# 145. A restarted gateway repeated an unconfirmed decision

**Status:** fixed

**Found by:** a second reader, by reading. No release had it.

**How it showed.** A gateway indexes the last blocks before a change of the rules unconfirmed, since only the next release can see them confirmed. If it was killed before it had saved their snapshot and handed over, the same release started again. While it replayed, it answered a resent request with 200 or 422 from those blocks. If the log had forked at that vote, the answer could be false.

**Cause.** Whether the index was confirmed was inferred from the rules of its last block, and not recorded.

**Fix.** The index records the position of an unconfirmed block before it adds the block. Nothing is repeated until a later block is indexed.

**Tests.** `a_restarted_gateway_repeats_a_decision_only_once_its_block_is_confirmed` fails without the record. It reopens a real index, and starts no process.

**Cost.** One more read of the index for a repeated request. Such a gateway says 503 to all repeats until it has handed over.

**Set aside.** Repeating only what the replayed state has reached needs no record. But then every restart without the log would lose the answers since the last snapshot, and that snapshot may itself be unconfirmed.
