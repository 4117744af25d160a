# 287. A stolen late deposit freezes the others in a shared move

**Status:** open, and beyond the assumed adversary

**Found by:** a review. It is what [bug 233](233-one-theft-froze-a-whole-move.md) left, and takes t key files of a past committee.

**How it shows.** Small late deposits share a move, and so do valuable ones beyond 64 moves of a key. If former members spend one input first, the move is never mined, and none of its deposits is credited.

**Why there is no fix.** Once the move is signed, freeing its other coins takes a second signed spend of each, which P1 forbids. Moving every deposit alone, or signing each input with only an output of its own, would let a stranger's flood cost the reserve about twice as much.
A check before signing does not help, since the thieves choose the moment. They could as well have taken every coin that they freeze.

**Tests.** `known_bug_287_a_stolen_late_deposit_freezes_no_small_one` and `…_no_valuable_one_in_a_flood`. Each has a control that passes.
