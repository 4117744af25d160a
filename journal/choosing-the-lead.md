# Each region has a lead, and they race

## The problem

The lead was the first member of the committee's list that answered. In [four regions](real-machines.md) that put it in Asia, 170 ms from its
quorum and 85 ms from the ledger, while a member in the east has its quorum at 90 ms and the ledger next door. The only remedy was to tell operators
how to order the list. Whatever replaces that must not let a liar win the lead by claiming to be near, because a lead that dawdles delays every payout.

## The rivals

**Claims** (`a4177fc`). Each pong says how far its sender is from a quorum, and members are ranked by that. There is one lead, and it is the best one
if everyone tells the truth.

**A race** (`59d5024`). A member counts only its *neighbours*, as its own pings show them, and leads if none of them comes before it. So every region
has a lead, all sign every payout, and the first signatures to arrive end the other sessions. A pong must repeat a challenge, so a liar can look
further away than it is, but never nearer. At worst it holds back the honest members of its own region.

We did not build a third, in which members time each other's payouts and the quickest keeps the lead. It needs the others to try now and then, which is a
race with more state, and a liar that wins honestly can then dawdle.

In virtual time, with 28 members in the four regions and the first of them in Asia (`cargo test -p signer --test duties regions -- --nocapture`), this is the
worst wait from a payout's planning to the ledger, in ms:

| | The first member leads | Claims | A race |
|---|---|---|---|
| nothing fails | 349 | 95 | 95 |
| a liar in Asia claims to be near, and then does nothing | 843 | 520 | **95** |
| a liar that really is best placed does nothing | 349 | 520 | **183** |
| the best placed member is paused | 734 | 345 | 349 |
| Asia, Europe or the west is cut off | 843, 349, 895 | 95, 647, 562 | 95, 183, 453 |
| the most submissions of one payout, when nothing fails | 28 | 3 | 8 |

The liars' rows are the cost of *every* payout, and the faults' rows that of the first few. The race's commit also pings everyone halfway through a
session's timeout, where the others ping at its end, so its fault rows have the benefit of both changes.

## Why the race

It is as quick as true claims and believes nothing. It is also a hedge: when one region's lead fails, another's session is already under way. And it let us delete
the rule by which members near the ledger submitted for a distant lead, which had made a whole region submit every payout.

**What it costs.** Each payout is signed once for each region, so four regions make four times the partial signatures for payouts: about 2,000 a second over
64 members, which is nothing beside a sweep. On one site everyone is a neighbour, and nothing changes. Members that are spread evenly over the world have more leads than four,
and a review found that if all are far apart, every member led. So the nearest eighth of a committee now count as neighbours at any distance, which leaves about eight leads. To keep submissions at eight, a lead now has one stand-by on call, where it had two.

**A trap.** Neighbours must be judged by the *quickest* pong, and not the last. Otherwise a busy lead looks far away, more members lead, and everyone gets busier.

On 74 machines, with the nearest gateway chosen as well, the worst 5 s p99 went from 716 ms at `c780bb3` to 551 ms at `59d5024` (one run each).
