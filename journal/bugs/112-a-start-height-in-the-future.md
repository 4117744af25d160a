# 112. A `start_height` above the ledger's tip lost deposits

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** The founders set `start_height` to 30 while the ledger was at 0. Every check passed, the key activated, and a deposit of 1 BTC was mined at height 7. It was never credited or held, no alarm was raised, and no motion could spend it.

**Cause.** Blocks up to `start_height` are never scanned, and nothing kept the first key from existing before them. Off regtest that height is typed by hand, and no vote can change it.

**Fix.** In a founding ceremony, a signer deals only once its own ledger node has the block at `start_height` with `confirmation_depth` + `reorg_memory_blocks` confirmations (`signer/src/duties/ceremony.rs`: `awaited_height`). A key takes t dealings, so no address exists while
such a block can still be mined, or be replaced by any reorganisation that the custodians could follow. Block 0 cannot be replaced, so a `start_height` of 0, as on a devnet, waits for nothing.

A founding has no deadline until t members have dealt, so the wait uses up no attempt, however long it is. A member whose node is still behind after that is left out as a dealer, and gets its share like any that was slow.
A waiting signer is not ready, and its log and `/readyz` name the height. `config check signer` fails if the ledger node is below `start_height`.

**Tests.** `no_key_exists_until_the_start_block_is_confirmed_however_long_that_takes` and `a_start_height_above_the_ledgers_tip_fails_the_check` failed before.

**Cost.** With today's tip as `start_height`, the first key would come some 70 blocks later, so founders are told to choose a height 100 below it. No rule has changed.

**What we did not do.** Holding back the share's proof would come too late, since the address is known and watched by then, and it would abort one attempt after another.

**Review.** Another tester founded after a wait of ten phase deadlines with one member down, and a deposit that a shallow reorganisation moved to the first scanned block was credited.
A reorganisation of `confirmation_depth` blocks or more, before any block had settled, moved it to `start_height` or below: nothing halted, and it was never credited.
The wait was then only `confirmation_depth`. We added `reorg_memory_blocks`, and the first test now demands that. A reorganisation deeper still is [bug 52](52-when-an-assumption-fails.md), and in the one block before the first settles it would not even halt the federation.
At aa93544d another tester found the restaged test stricter than before, and on real processes no key came a block early.
A deposit that a reorganisation of 66 blocks moved to the first scanned block was credited, both before any block had settled and after a halt and Resume; with 67 it was lost in both cases.
