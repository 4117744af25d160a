# 185. A list of early members for each loss

**Problem.** A key had one list of [early members](143-one-hop-a-turn.md): the furthest. Without the east, the west and Europe then had to wait, 75 ms apart, although the west and Asia are 55. And a payout that was asked for ahead of its turn took a round trip to Asia, with every provider up.

**Result.** In virtual time, five providers without the east pay 4,582 a second for 3,476. **But a burst at the very moment when the west is lost takes 573 ms for 392,** and [one series on real processes](188-closing-and-racing.md#real-processes) needs reading.

## The design

- Each member puts its round trip to every other on the log. A distance is the greater of both words, so nobody can make itself near.
- As a ceremony starts, the log finds the sites, and makes one list for the whole committee and one without each site. For each it takes the best lead. That one's nearest n − t + 1 wait, and the next nearest are early.
- Whoever brings a payout's signatures names the list for the largest site that it finds late. The log fixes each payout's list as it plans it.

So the first list is now Europe and the south, where it was Asia and the south.

**The proof bears it,** by [entry 167](167-what-the-proofs-cover.md)'s argument, which is ours. All lists precede every honest dealing, and each payout has one. A reduction guesses the forged payout's, at a factor of 17 at most. Under a forked log one transaction could get two lists. But a fork could already plan it as its first payout, so order among liars needed a log that does not fork. SECURITY.md now says so.

**Who can steer it.** A lying lead can name a list that does not suit, until another member brings signatures. A turn is then a round trip at worst, as under rules 4.

## Virtual time

`providers::figures`, with 25 members and one seed. Times are ms from the first site's finality. "After" also has [the new rule for closing](188-closing-and-racing.md).

| Lost | none | east | west |
|---|---|---|---|
| median at 40 a second: before; after | 208; 193 | 286; 256 | 243; 243 |
| a burst of 1,000 at the loss | 287; 287 | 523; 429 | 392; **573** |
| the same a second later | 287; 318 | 523; 443 | 413; 413 |
| most a second | 6,478; 6,636 | 3,476; 4,582 | 5,530; 5,530 |

With that patch, a burst as Europe, Asia or the south is lost takes 505, 289 and 483, where entry 143 has 329, 423 and 473. They then pay 6,478 to 6,636 a second, where the last two paid 3,476. **So the target of 450 at a loss is met for two providers of five, and it was for three.** We kept this first list, since the log's first leader is in the east, and losing that costs most.

With 100 members that lose 8% of their time, the rate without the east went from 2,844 to between 3,160 and 3,476.

## What failed

- **Choosing the list by members' reports.** The log took a site for lost once its last reports were a second older than the median. That needs nobody's word. But it took 1.6 s, and missed a provider that was only 300 ms late, so `a_slow_provider_costs_no_more_than_a_lost_one` failed.
- **Letting each lead name the list that suits itself.** We did not build it. A badly placed lead that always reaches the log first would keep its own.
- **A first list that suits every loss,** with 14 of Europe and 14 of Asia among those who wait. We did not build it. Without the east it has no member to spare.
- **Ranking those who wait by when their answers usually come** ([the patch](185-usual-answers.patch)), so that a slow neighbour gives way. With stolen time it gained 3 to 14% of the rate, in single seeds that vary by as much. Without, it raised the median from 256 to 283, and a burst from 443 to 541. The averages were taken under other teams than they then chose.

## A changed test

`costs_no_timeout` compares a burst at a loss with a later one, which now gets a better list. So its members keep naming the first, and its limits are as they were. `soon_after_any_loss_a_turn_takes_one_way…` tests the change of list. The founding's test expects the new first list.
