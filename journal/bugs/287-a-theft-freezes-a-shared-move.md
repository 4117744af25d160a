# 287. A stolen late deposit freezes the others in a shared move

**Status:** partly fixed, and beyond the assumed adversary

**Found by:** a review. It is what [bug 233](233-one-theft-froze-a-whole-move.md) left, and takes t key files of a past committee.

**How it showed.** Small late deposits shared a move, and so did valuable ones beyond 64 moves of a key. If former members spend one input first, the move is never mined, and none of its deposits is credited.

**Rules 4.** Each deposit of `min_deposit` or more moves alone, up to 64 for each key and block. Beyond that a valuable one waits. The bound is by block, since dead moves would use up a bound on pending ones. Only dust, and small deposits in a flood, still share.

**Why the rest has no fix.** If small ones waited too, one full block of them would hold up the next for 360 blocks. Once the move is signed, freeing its other coins takes a second signed spend of each, which P1 forbids. Moving every deposit alone, or signing each input with only an output of its own, would let a stranger's flood cost the reserve about twice as much.
A check before signing does not help, since the thieves choose the moment. They could as well have taken every coin that they freeze.

**Tests.** `a_stolen_late_deposit_freezes_no_small_one` and `…_no_valuable_one_in_a_flood` were expected failures, and pass. `known_bug_287_a_stolen_late_deposit_freezes_no_small_one_in_a_flood` shows the rest.
