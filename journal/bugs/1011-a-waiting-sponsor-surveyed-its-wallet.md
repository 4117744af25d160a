# 1011. A waiting sponsor asked about its whole wallet in every step

**Status:** fixed.

**Found** by the outside script F2, which three checks had seen fail on starved processors and had put down to the host.

**Seen.** A pinned payout was mined after 13 or 14 blocks, where 12 are promised. The script's blocks come 1.6 s apart. A trace on a ninth of one processor showed about 200 calls of `gettxout` in each step, which then took over two blocks.

**Cause.** A sponsor leaves a stranger's pin alone until two blocks before its patience ends. But each of those steps surveyed the wallet, with one call for each of up to 4,000 coins. So a survey was under way when the eviction fell due, and the eviction began with another. On Bitcoin that would hardly cost a block. It cost the sponsor's node up to 4,000 calls a second for ten blocks.

**Fix.** The wallet is surveyed only for a child that is about to be made, or to recognise one whose change may be ours.

**Test.** `a_sponsor_that_waits_out_a_pin_does_not_ask_its_node_about_its_whole_wallet`. Without the fix it asked about 4,824 outputs in six blocks.
