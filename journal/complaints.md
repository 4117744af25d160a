# Complaints: open one share, and let everyone judge

## The problem

Shares are encrypted, so only its owner sees that one is bad. The others must then decide whether to drop the dealer, and
the accuser may be the liar. The decision belongs to a deterministic state machine with no secrets, and members may be down
at any time.

## Options

Only the last was built; the others fail on their logic, not on their speed.

| Option | Why not |
|---|---|
| Abort, and start again | One liar stops every rotation, and is never named. |
| The dealer answers by publishing the share | It takes another phase and deadline. Dealers must keep their polynomials across restarts. And an honest dealer that is down looks guilty, so false complaints could thin the dealers out. |
| The accuser reveals its encryption key | That opens all its shares, in every epoch. |
| The accuser reveals the Diffie-Hellman point of that one dealing, with a BIP 374 proof | Chosen. |

A complaint is 131 bytes. At 43-of-64 it takes 0.24 ms to make and 0.23 ms to judge (32 vCPUs, Xeon at 2.3 GHz, best of
15). If 21 corrupt members each accuse all 64 dealers, that comes to 0.3 s for every follower. It needs no reply, so it can
be judged at any time, even from a member that slept through the verdicts.

## What makes it safe

- **The dealer proves possession of its ephemeral key.** Otherwise it could copy an honest dealer's, deal junk, and have
  the victims' complaints open their shares of the honest dealing. We know this attack from Serai's specification. With the
  proof, a complaint reveals only a point that the dealer could compute anyway.
- **Each dealer's share is checked separately.** Checking only the sum is 60 times cheaper (0.12 against 7.4 ms, in the
  preliminary study's prototype), but two dealers can make errors that cancel. When one of them is later excluded for another
  reason, the victim is left with a bad share, after its verdict. `two_bad_shares_that_cancel` shows the sum passing.
- **Owner and judges run the same function**, `Dealing::has_good_share`. So an honest complaint is always true, and a false
  one is its author's fault.
- **The proof is bound** to the ceremony, the dealer and the author, so a true complaint cannot be turned on anyone else.

A false complaint publishes its author's own share of an honest dealing, which a corrupt author could have published anyway.

We removed each proof of possession and the BIP 374 check in turn, and each time its attack's test failed.

## Later

A complaint that came after the verdicts used to restart proving, and one after activation could only raise an alarm. Since
[escrows](escrow.md), a member that gave no verdict has a good share anyway, and a late complaint only names the cheat.
