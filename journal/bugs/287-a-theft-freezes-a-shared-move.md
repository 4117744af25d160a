# 287. A stolen late deposit freezes the others in a shared move

**Status:** open, and beyond the assumed adversary

**Found by:** a review. It is what [bug 233](233-one-theft-froze-a-whole-move.md) left, and takes t key files of a past committee.

**How it shows.** Small late deposits share a move, and so do valuable ones beyond 64 moves of a key. If former members spend one input first, the move is never mined, and none of its deposits is credited.

**Why there is no fix.** Once the move is signed, freeing its other coins takes a second signed spend of each, which P1 forbids. Moving every deposit alone, or signing each input with only an output of its own, would let a stranger's flood cost the reserve about twice as much.
A check before signing does not help, since the thieves choose the moment. They could as well have taken every coin that they freeze.

**Tests.** `known_bug_287_a_stolen_late_deposit_freezes_no_small_one` and `…_no_valuable_one_in_a_flood`. Each has a control that passes.

**An attempt that failed,** under rules 4: [the patch](287-lone-moves.patch). Each deposit of `min_deposit` or more moved alone, up to 64 for each key and block, and both expected failures passed. A tester then stalled a handover with it, in 2 of 2 runs (XM3). 300 late deposits of 100,000 sat, at 40 sat/vB, took a reserve of 1,415,183 sat down to 456,863, where the next handover needed about 523,000. Rules 3 moved them all, and retired the key. Each lone move makes a coin that must be swept, and by reading `beside_a_handover` leaves out those that are in flight. That takes no liar, so it is worse than this bug, and we undid it. Another try must count those coins.
