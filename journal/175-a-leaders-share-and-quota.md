# 175. A leader's share and quota

## The problem

With rotating leaders a liar could waste only its turns: a quarter of the budget with four replicas at one site, and half across regions. [The standing leader](135-one-standing-leader.md) had all of it, and owed only [demands](137-proposals-name-their-entries.md#demands), which have one part in n + 1. So a liar could:

1. order nothing but demands, and keep its place. At 500 entries a second on a budget of 540 kB the median wait was 5.1 s, and grew.
2. fill the rest with junk. `floods.rs` had been made four times milder for that.
3. prefer a lying member's statements, so that dealings had a sixteenth of the budget. Deadlines count on a quarter.

Reading found a fourth. Replicas said that they held every demanded entry, however far its sender was beyond its share.

## The design

**One share for each replica pays for whatever only it wants:** its demands, and as a leader the entries that fewer than f + 1 replicas say they hold. Nobody says that of a doubtful entry, since those are free. An honest leader still orders a small entry at once, as long as its share could pay for all that is in flight in 2 s, and is charged only for what is still unvouched when it is final. Voters object at 3 s. A deposed liar's demands wait until it has paid.

**A quota.** In each period, of 900 ms across regions and 550 at one site, a voter notes what its own queue would serve with two thirds of the budget, of the entries that a quorum holds. The leader must order those, or as many bytes of others. Statements and paying requests are counted apart.

| An honest leader may differ from a voter because | So |
|---|---|
| equal dealings came in another order | any statement counts that is due no later than the last one noted, and its length |
| each draws its own lots in a full queue | in a period in which the voter turned a paying request away, every vouched entry counts |
| an entry has missed only the leader | the period leaves time to demand it, and what is demanded is not in the quota. We first overlooked that, so that one entry could depose a leader at one site |
| other replicas' demands take up to n − 1 shares | it may withhold as much of the budget as those took, or as it may be saving up for those that are open |
| a ceremony has begun in mid-period | statements count toward the requests' quota, up to their half |

With f liars demanding junk, statements keep a half of two thirds of three quarters, for seven replicas: the quarter on which `ASSURED_PARTS` rests.

**A slow leader is named.** Each replica times one entry after another, from its coming until it is final, and counts that under the leader's name. *CustodyLeaderSlow* fires at a mean of 500 ms.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Take turns under any lasting backlog | The least code, and the old bounds by construction. But free doubtful entries, or one ceremony on a thin budget, would change leaders every second, at 350 ms each time. It bounds no junk in a quiet log |
| Slices of the queue by hash, one for each voter | The leader can ignore f voters, whose slices all others must then demand too. That leaves about two shares |
| Split an entry's cost among those who demand it | Liars tell voters and leader different things, so only k − f of k can count. No better than slices, unless demands are signed |
| The leader must order just the voter's head | Ties and lots make honest queues differ, so an overload would depose |
| Refuse a block with too much junk | A needed voter that has missed some beats would stop the log. An objection costs nothing |
| A bucket for junk beside the share for demands | Two bursts, which together break the old bound of `floods.rs` |

## In virtual time

Seven replicas at five providers, one seed each. Waits are ms.

| | Before: median; p99 | Median | Longest | Leaders lost |
|---|---|---|---|---|
| a leader orders only demands, at 500 a second on 540 kB | 5,149; 9,697 | 266 | 1,524 | 1 |
| at 1,000 a second | | 325 | 1,776 | 1 |
| two such leaders in a row, at 500 | | 541 | 2,255 | 2 |
| at 2,000 a second on 8 MB | | 251 | 1,523 | 1 |

A leader that stuffed its blocks got 543 kB of junk in 12 s, where the old share with its burst was 1,273 kB, and the budget 6,480. Nine kinds of flood at twice the budget, each beside a ceremony and two saboteurs, deposed no honest leader.

## Wrong guesses

The first version did depose honest leaders in an overload, and its tests passed. They compared the terms that had a final block, and the run ended before the next term had one. A change of patience then showed it. They now demand that nobody has given up. There were five faults:

- The leader held itself to a quota, and beside f liars its own objection was enough.
- A large demand counted only once it was final, though the leader saves up for it before.
- Statements that came in mid-period took half of the requests' room.
- Others' entries that were in flight as a period began never counted.
- Replicas vouched only for requests that had won their own lots. In a twofold overload the leader then seems to have spent only half of the budget.

An honest leader now withheld at most 42,859 bytes of a period where demands explained 82,792, beside a twofold overload and two saboteurs. That is one seed, and no proof.

## What is still weaker than with rotating leaders

- **Beside an overload of paying requests** a liar may choose among those that honest replicas have admitted. An honest request is then sure only of its turn in the demands, where it had that in half of the budget.
- A liar may fill *spare* budget with entries that an honest replica has admitted, such as a lying member's statements.
- Requests of a worse rank, and doubtful ones, have no quota. Anyone could else depose a leader for nothing.

**Who can still depose an honest leader:** whoever pays for more than a share, or 256 kB a second, and sends that to a quorum but not to the leader. No voter can tell that leader from a liar, and the next is then the better one. So can f replicas that vouch, to the leader alone, for more than a share of paid entries that only it was sent. And, by argument, so can a crowd of paying accounts that fills the queue of the leader alone, so that it turns honest requests away. That takes as many accounts as [bug 46](bugs/46-filling-the-log.md), but fees for only one share. Each costs one change of leader.

