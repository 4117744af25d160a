# Coordinating payouts: a lead in each region, and stand-bys in waves

## The problem

Every member knows from the log what must be signed, but someone has to collect the partial signatures and submit the result. That member is
the *lead*. It may die, be far away or lie, and so may any member that it asks. A payout should take one round trip when all is well, and a
fault should not make every member step in at once.

Figures *in virtual time* are the worst wait from a payout's planning to the ledger, from
`cargo test -p signer --test duties -- --nocapture`. There a message and a job each take 1 ms, so they count round trips and timeouts, and
say nothing of CPU. Figures on real processes are from [a machine for each node](27-real-machines.md) at 43-of-64, one run each unless three
are given.

## Which committee coordinates

Coordinating takes no share, so at first the active committee's lead coordinated both keys (`78aef43`). It saw every payout, which made
their order easy to keep, and the worst wait through a handover was 7 ms in virtual time. But the old key's signatures then depended on
links that nothing else needs. We tried two disjoint committees of four that reached the log and the ledger but not each other. At
`c780bb3`, accepted withdrawals waited for as long as that split lasted, which was 135 s.

| Option | For | Against |
|---|---|---|
| Pass the sessions through the log when links fail | works through any split | a second transport, used only in emergencies, and a sweep's 275 MB of nonces and answers on the log |
| The old committee stands by, behind the active one | nothing changes on a good day | two lines of stand-bys, and every payout in a split waits for the first line to fail. Not built |
| **A key's own committee coordinates** | it needs only the links that signing needs anyway | during a handover there may be two leads |

We chose the last (`c326060`). A retired epoch is the exception: its members may have been expelled, so they only answer, and the active
committee asks them to move a late deposit.

Order across keys is kept by submitting a payout only when the member's own ledger node has the one before. In a split, a member learns of
the other side's payout by looking in its mempool every 100 ms. That takes the worst wait from 7 to 54 ms in virtual time. On Bitcoin it
would be the seconds that a transaction takes to pass between nodes.

## Who leads

**A standing lead, or a new one for each payout.** Rotation spreads the risk of a stalled or badly placed lead, but every member must then
hold nonces from every peer, and ping them all. We built both: `CUSTODY_VARIANT=rotating` at `479e22a`, removed in `19718fb`. The same
commit has `CUSTODY_VARIANT=two-sessions`, which starts two sessions for each payout at once, where we start the second after a timeout.
*Paused* is 21 members, the standing lead among them. *Slow* is four others, which run for 20 ms in every 200. Cells are the p50, the p99,
the p99 of the worst 5 s and the longest wait, in ms.

| | Standing lead | Rotating lead | Always two sessions |
|---|---|---|---|
| one site, no fault | 85, 155, 190, 194; 81, 141, 171, 199; 78, 146, 174, 197 | 86, 163, 181, 202 | 89, 158, 185, 195 |
| one site, paused | 95, 395, 408, 410 | 91, 179, 241, 382 | 90, 158, 299, 403 |
| one site, slow | 84, 164, 198, 306 | 88, 226, 263, 281 | 92, 182, 199, 226 |
| four regions, no fault | 591, 703, 711, 730 | 521, 703, 797, 820 | 589, 715, 738, 757 |
| four regions, paused | 497, 1,032, 1,221, 1,321 | 554, 1,364, 1,470, 1,490 | 498, 1,048, 1,229, 1,363 |
| four regions, slow | 587, 713, 755, 937 | 533, 801, 918, 964 | 622, 795, 823, 1,035 |

The runs in regions are from just before `a30a256`, with its fix. An earlier series was void, because
[links between replicas were missing](27-real-machines.md). The signers' CPU differed by 14% at most between the variants.

It was closer than we expected. We kept the standing lead, which had the better worst 5 s in four cases of six, clearly lost only one, and
is less code. Rotation had the better median in regions only because our standing lead happened to be in the worst region. A slow member
hurts rotation more, as it keeps being asked to lead, though in fairness we did not slow the standing lead itself.

Two sessions bought nothing, for a reason of arithmetic. Any two sets of 43 members from 64 share 22, so a member that stalls the first
session is in the second at least half the time. And a late member is left out afterwards, so a lasting fault costs one timeout and not one
for each payout.

**Where the lead is.** The lead was the first member of the list that answered. In four regions that put it in Asia, 170 ms from its quorum
and 85 ms from the ledger, while a member in the east has its quorum at 90 ms. Whatever replaces that rule must not let a liar win by
claiming to be near. We built two rivals.

- With **claims** (`a4177fc`), each member says how far it is from a quorum, and the nearest leads.
- In **a race** (`59d5024`), a member leads if none of its *neighbours*, as its own pings show them, comes before it. So every region has a
  lead, and the first signatures to arrive end the other sessions. An answer to a ping must repeat a challenge, so a liar can look further
  away than it is, but never nearer.

We did not build a third, in which members time each other's payouts, because a liar that wins honestly can then dawdle. These are ms in
virtual time, with 28 members. The race's commit also pings everyone sooner after a stall, which helps its rows with faults.

| | The first member leads | Claims | A race |
|---|---|---|---|
| nothing fails | 349 | 95 | 95 |
| a liar in Asia claims to be near, and then does nothing | 843 | 520 | **95** |
| a liar that really is best placed does nothing | 349 | 520 | **183** |
| the best placed member is paused | 734 | 345 | 349 |
| Asia, Europe or the west is cut off | 843, 349, 895 | 95, 647, 562 | 95, 183, 453 |
| the most submissions of one payout, when nothing fails | 28 | 3 | 8 |

We chose the race, which is as quick as true claims and believes nothing. On 74 machines, with the nearest gateway chosen as well, the worst
5 s p99 went from 716 ms at `c780bb3` to 551 ms at `59d5024`. Each payout is signed once for each region, which comes to about 2,000 partial
signatures a second over 64 members. Neighbours must be judged by their *quickest* answer and not their last. Otherwise a busy lead looks
far away, more members lead, and everyone gets busier.

The race replaced a rule by which members near the ledger submitted for a distant lead. That rule had cut the wait in four regions from
1,255 to 354 ms, since a lead 210 ms from the ledger submits only five payouts a second, one by one. But it made a whole region submit every
payout.

## Nonces ahead, or on demand

A lead holds nonces from every member in advance. With 16 members in four regions, in virtual time:

| Four regions | steady | the lead's region is paused | afterwards |
|---|---|---|---|
| 32 nonces held ahead | 354 ms | 968 ms | 323 ms |
| ordered on demand | 495 ms | 1,285 ms | 1,203 ms |

We expected one more round trip, and that is the first column. The last is worse, most likely because orders go one at a time and payouts
come faster than that.

That last column was a weakness, and we missed it at first. Liars that hold the first places of every region, and do nothing, leave the payouts to
a stand-by that holds no nonces. With its quorum 190 ms away and a payout every 100 ms, the wait grew without end: to 16 s in 30 s of virtual time.
Since `769220d` whoever is coordinating a payout keeps a stock, and the wait stays at 1.6 s, most of it the waves.

## Timeouts and stand-bys

A fixed timeout needs a setting for distance, and on a saturated host it makes every member think that the lead is dead. An average of
completion times is no better: a lead that stalls raises it. We use 40 ms plus twice the delay of the t-th fastest member, where a call that
is still out counts with its age so far. Up to n − t stalled members do not move it. If more are slow, it grows with them while we wait.

| One site | first payout | later ones |
|---|---|---|
| nothing wrong | 7 ms | 7 ms |
| 21 of 64 paused | 59 ms, one extra session | 7 ms |
| the lead and the next 20 paused | 212 ms | 7 ms |
| the lead killed (10 members, as below) | 7 ms | 7 ms |
| three members send bad partial signatures | 12 ms | |
| three answer pings, and withhold partial signatures | 59 ms | 7 ms |
| the first three answer pings, and never coordinate | 307 ms | the same |

If the lead is late, *stand-bys* take over in waves that double in size, so 21 members that answer pings and never coordinate cost five
waves and not 21. The clock for those waves adds up time in units of the timeout at that moment. It hardly runs while everyone is slow, and
stands still while there is no quorum. On real processes (`bench handover --fault kill-lead` at `a984d49`, on a host at a load average of
120 to 145) a run had 13 extra sessions in 571, and a worst wait of 859 ms.

## Who submits a late payout

Every member holds every payout's signatures, and at first each submitted whatever it found missing from its ledger node. So a late payout
was submitted 66 times with 128 signers, and the ledger got the most work just when the federation was behind.

- **Stand-bys wait for a time that grows with their rank.** Any fixed time is wrong for a ledger node that takes seconds to answer, which is
  when the stampede hurts. Not built.
- **Only three members ever submit.** Three liars could then hold payouts back for ever. Not built.
- **Stand-bys count looks.** A member that is not on call submits once it has found the transaction missing once for each wave of stand-bys
  before it. A look counts only if it began after the signatures came, and while no earlier payout was unsigned or refused. A slow node
  answers slowly, so the waves slow down with it, and there is no timeout to choose.

We built the last (`d6fb873`). These are the most submissions of any one transaction, in virtual time.

| | Before | After |
|---|---|---|
| 9 of 25 members paused for up to 7 s at a time | 25 | at most 8 |
| the mempool emptied, with 25 members | 25 | at most 8 |
| refused, with 16 members, in the third minute | 480 | at most 110 |

If the leads sign but do not submit, a payout now waits a second or so for each wave.

Two things changed in `df91877`. The count of looks was a clock of its own, as was the one for posting chunks; both are now `Waves`, whose
wave lasts a second here and passes only after a look. And each lead's first stand-by used to submit at once too. With members all far apart that made
nine submissions of each payout, against the eight that we documented, and the test printed the count without asserting it. Now only leads
do. That costs a second when a single lead on one site signs and does not submit, which it took two liars to bring about before.

## Liars that take turns

Our first tests had liars that all lied at once, so one session caught them all. Liars that cooperate spoil one session each, and with n − t
of them every honest member is needed, however slow the network makes it. Two of our reviews found these ways to stop a payout for good.
Each has a test, and the times are virtual.

| Attack | Fix | Paid after |
|---|---|---|
| Three of 10 take turns to hang up, since a new link had a clean record | To hang up while an answer is owed is to refuse it (`c74f089`) | 19 ms |
| 15 of 46 answer just after their session has been dropped, since we kept only six | Whoever a dropped session waits for has refused it (`c74f089`) | 759 ms |
| Liars give no nonces, while one honest member is 60 ms slow | An open order counts against a member as a missing answer does (`8327680`) | 67 ms |
| They take turns to refuse, and the first is forgiven before the last has refused | A fault keeps its author out for a further quarter of the time tried in vain (`8327680`) | 5.4 s |
| 13 of 43 wait until a slow member has been asked, and then stall six sessions so that its session is dropped: 1,349 sessions in 20 s | Small sessions are all kept, as in ROAST (`2ebb117`) | 612 ms |

We nearly listed the last attack as disproved, because our first liars only answered late, and that paid in 958 ms. Large sessions were still
dropped, to save memory, and we wrote that down as a limit. But it let the same liars hold a payout of 150 inputs for all of a test's 150 s. **Now no session is
dropped** (`df91877`), the second row's fix is gone with that, and this payout takes 3.0 s, or two round trips to the slow member. We looked for a way to keep the
bound, by holding a session for a share of the time tried in vain, but a dozen liars could still take each other's places. By arithmetic, liars can now make
a coordinator of the largest payouts hold about 450 MB at 43-of-64. That is cheap beside ROAST's proof that it ends.

The record of a peer's faults is `service::Shun`, which the log's readers use too. The order in which peers are asked stays the signer's own, since it must
find a quorum where a reader needs one source. We did not double a member's time out for each refusal, since honest members also refuse in bursts.

## What else failed

- **A frozen committee held up a live one.** Only one attempt at a time could order nonces, and paused members keep their links open.
  New-key payouts waited 112 s in a test (`5f004da`). Each key now has its own budget (`a984d49`), and they wait 12 ms at most.
- **Stand-bys compared a payout's age with the present timeout.** After a stall of 2 s the timeout fell back to 45 ms, every payout was
  suddenly 14 waves old, and every member stepped in. That led to the clock above.
- **In a split, each committee found the other's payouts at one a second,** because it put off looking for any payout behind one whose
  signatures it lacked. The second checker saw requests deferred as `overloaded`, and payouts that missed up to 28 blocks. In virtual time
  5 of 30 were mined in two blocks. Since `5478414` all 30 are mined within three.
- **When all members were far apart, all 28 led,** and each payout was submitted 28 times. The nearest eighth of a committee now count as
  neighbours at any distance (`5c79092`), which leaves about eight leads.
- **A member with a full link heard nobody,** took itself for the lead, and ordered nonces from everyone. It now waits until a quorum
  answers (`3013a30`).
- **Hedging a first session after 5 ms** (`142d8f8`) was never shown to help, and went in `f42e6cc`. In virtual time it cut a paused
  member's cost to under 30 ms, but on a real host about one payout in two runs still took over 45 ms to sign.
- Our first test of a distant lead gave the same figures with and without help from near members, because a stand-by happened to be near the
  ledger (`cd87865`).
- At load averages of 400 and more, two runs with a paused lead had waits of 3.9 and 19 s. We suspect the one-by-one submission, which falls
  behind once a call takes over 100 ms, but we did not trace them.

## Does it still stand?

Yes, with these limits. Members that are in no hurry can hold each payout for just under the timeout, and are never blamed. Leads that answer pings and do
nothing cost every payout their waves, for as long as they keep their seats: five waves for 21. We do not remember them, because a liar could work whenever it
was about to be passed over, and so the bound would be the same.
