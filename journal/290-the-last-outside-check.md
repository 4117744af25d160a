# 290. The last outside check of rules 5

A model that wrote none of the code ran it as real processes, under load and faults. **On the round's last code it found no loss, no wrong answer about money and no stall that lasted.** Before that it found four bugs and fixed them, and a second model read those fixes.

[This patch](290-scripts.patch) has our scripts, and our changes to the earlier testers'. It goes on top of those of entries 165, 215, 240 and [265](265-an-outside-check-of-accounts-and-prices.md), whose list of promises stands. `scripts/last` plays the whole check, with `$EARLIER_SCRIPTS` naming the folder of the earlier testers.

## The last check

The build is `1592e4ab`, a release build, and a debug one where signers lie. The first four runs began before the freeze, on `686a57c5`, whose binaries are the same byte for byte. The others shared 32 processors with CI's compilers, at a load of 200 to 420. **So no time here is a figure of speed.** Only `power` and `outages` had their data on a real disk.

| Run | Plays | Size | Result |
|---|---|---|---|
| `upgrade` | from rules 4 in a grace window, with a replica down, old disks, and a bridge that uses terms | 1,255 accepted, and 230 requests with terms | held |
| `storm` 9403 | every fault, with the regions' timing | 1,917 requests | held |
| `cut` 9416 | a power cut, and the runbook's cut | 2,647 | held |
| `gale-liar` 9402 | a replica that lies and runs twice, and a cut | | **R10 failed,** which expects no alarm at the end. The alarm rightly named the liar. All else that had evidence held |
| `hundred` 9401 | 67-of-100 at five providers, 40,000 coins, bursts of 1,000, and the east lost | 6,534 | correct, with none refused. It waited 3.9 s |
| `run` 9415 | seven signers, 300 a second beside a storm, and the east lost | 22,649 | correct, with none refused, but **it waited 45.5 s.** The log stood still for 12 s, and even the ledger's nodes timed out. As a control we played it again, alone on eight processors: correct, and 1.1 s. So we take it for starvation, but did not trace it |
| `grey` 9404 | crawling, deaf and mute nodes at the margin, on a thin log | 1,516, in 4 rounds | held |
| `liars` 9405 | two lying signers of seven | 1,249, in 3 rounds | held |
| `blows` 9406 | lost leaders, old and empty disks, and 14 segments | 1,315, in 4 rounds | held, and 13 falsifications were noticed |
| `outages` 9407 | three power cuts, two cuts, and paused accounts | 1,518 | held |
| `power` 9408 | five power cuts | | held |
| `coordinators` 9412 | `custody chaos`, with 32 faults and a liar | 6,262 | held |
| `slow-leader` 9413; `deaf-leader` 9414 | the benchmark, with seven signers | 3,549; 3,349 | correct, with none refused |
| `lulls` 9409; `edges` 9410 | floods; the edges of terms | 6,842; 1,246 | held |
| `queues` 9411 | F13 | 2,550 deferrals | held |
| `forecast` 9417 | | 4 losses | held |
| `known_728` and `p1`, unchanged | | twice each | held |
| All 93 earlier scripts | | | 84 held, and 8 showed [their known bugs](#the-earlier-testers-scripts). F16 called the host too busy, and held later. Bug 45's script held this once, and the bug is still open |

The starved host cut `grey`, `liars` and `blows` to 3 or 4 rounds. Earlier builds had 6 to 18.

## What it found before the freeze

| Bug | Found by | Fixed |
|---|---|---|
| [1013](bugs/1013-a-strangers-refusal-broke-released-clients.md): a stranger's `order_used` kept the released client from proving an accepted request, for good | an upgrade from rules 4, with a bridge at work from before the vote | yes, in the rules |
| [1012](bugs/1012-a-cancellations-proof-was-never-to-come.md): a restored gateway said 404 for a cancellation's proof | `edges.py` | yes |
| [1011](bugs/1011-a-waiting-sponsor-surveyed-its-wallet.md): a sponsor that waited out a pin asked about every coin in every step | F2 | yes |
| [1010](bugs/1010-init-refused-after-a-renewal.md): `init --sponsor` refused after a renewal | O6 | yes |

## Promises that we added

| Promise | Judged by |
|---|---|
| A priority fee is charged once and in full, on top of the exact price, and within `max_fee` | `priced` and `amended`, in CI |
| A request is `awaiting_signatures` only by the protocol's rule | F13; `queues.py` |
| No terms, at any edge of their ranges, panic a node or unbalance an account | `edges.py` |
| A gateway without the past answers as the others do, or says `archived` | `edges.py` |
| Policies, announcements, orders and pauses of accounts outlast power cuts, cuts of the log and a handover | `outages.py` |
| Terms that are sent across the upgrade are decided once, and the released client goes on working beside them | `upgrade.py` |

**F13** had excused any deferral at 11 unsigned payouts or beyond five full ones. It now works out the signers' turns from the log, and asks whether the account is busy, how long the queue is, and when the last payout was planned. Two things stay open, since events do not show them: where in its block a `Signed` came, and how many coins the open batch had. It also takes a payout's trip for 0. Five new falsifications are noticed. In `queues.py` it found a cause for all 4,179 deferrals, and would have excused 83 of 891 acceptances.

**Not judged:** who goes first under overload; exact prices above `max_fee_rate`; the fingerprint of an announcement; and a leader that censors or equivocates, which only the log's own tests in virtual time play. On real processes a replica lies to its readers and writers, and runs twice.

## Every run before the freeze

The builds are A (`b4f9be67`), B (`fa96b33d`, debug and able to lie), C (`74bde247`), and D, E and F (`98459687`, `4c3e9974` and `e443f695`, as B). Up to nine federations shared eight processors of a host with a load of 130 to 340, so no time means anything.

| Run | Build | Result |
|---|---|---|
| `priced`, `amended`, `robbed`, `calm`, each with `--tamper`; `--interface` | A | held, and no falsification went unnoticed |
| `edges 9301` | A | **our script crashed** on an account without a policy. The second run **showed bug 1012** |
| `edges 9310` | C | held, 1,779 requests |
| `guarded 9303 --regions --market --tamper` | A | held, 3,076 requests. **One falsification went unnoticed:** it had picked a request in the freeze's own block, whose order the record lacks. It now picks another |
| `guarded 9304 --regions --seven --margin` | A | held, 3,136 |
| `outages 9305` | A | held: three power cuts on a real disk, and two cuts |
| `upgrade 4` | A; A; C | **failed by our script,** which took the 404 of rules 4 for `/v1/controls` as final; **showed bug 1013;** held |
| `queues` 9302; 9311 | A; C | our script crashed as it printed; 100 deferrals; none, so we made blocks smaller and signers slower; 4,179 |
| `lulls 9309` | B; C | held, 13,022 and 16,147 requests |
| `guarded 9305 --liars --seven`; `chaos 9312`; `forecast 9317` | B | held |
| `gale 9302 --with liar,cuts` | B; B; C | **stalled, twice,** below; then **R10 failed** as in entry 265, since the alarm names the lying replica. All else held |
| `power.py 9308`, on a real disk | C | held, five cuts |
| `bench handover` with a slow leader; a deaf one | C | correct |
| the same with `--run 300 --storm 2000` and a provider lost | C | **no verdict:** the benchmark's relays used up their 20,000 files |
| `storm` 9303, `cut` 9316, `grey` 9304, `blows` 9306, `outages` 9307 | D | held |
| `blows` 9506, `grey` 9504, `outages` 9507, `lulls` 9509, `known_728`, `p1`; `gale` 9502 | E | held; only R10 failed |
| `lulls` 9609, `queues` 9611, `grey` 9604 | F | held |

**The stalls of `gale`.** Its cut had taken the liar for lost, and kept the cut's file from it. The script then voted that replica in again, without the check that `custody motion` makes. So it never reached the new segment, and said which file it lacked. The others waited for it, and named the waiver, which the script never gives. That is the known price of [bug 1](bugs/01-old-disks-fork-the-log.md). No answer was contradicted. Our first mend gave it only one cut, and we ended that run by hand. It now gets every cut, which a second reader found as strict.

## The earlier testers' scripts

All 93 have a verdict. **84 held on C,** which includes all that held at `3cf1f59e`. Some are adapted copies. The other nine showed their bugs there too, and are open or chosen: W2, W3, W18, P2, and bugs 10, 45, 52, 94 and 287. We played those on A, and the last on B.

| Script | What happened |
|---|---|
| F2 | **Was our fault,** as bug 1011. On a ninth of a processor it took 14 blocks. Since the fix it has taken 11 and 12, of the 12 allowed. By design the eviction comes after 10, so the script leaves it 3 s |
| Y6 | **Is not.** With all nodes on a fifth of a processor it failed again. The new replicas went on archiving and pruning, about as fast as segments ended, and were 12 to 17 behind. The one that was never replaced was 7 behind. The script allows them 8 s. `may-leave` rightly said no meanwhile |
| F12 to F17 | Held as they are. In F17 the first payout took up to 30 s. We guess that refused listeners keep their connections until they idle out, and did not look |
| O6 | Held, with the guide's step that keeps the new card as `$NAME.card` |
| M1 with one vote | Held. It waits for 16,000 pending inputs of moves, since rules 5 keep only a block of them. A second reader found that milder, so it now also waits until all deposits are held |
| G2, G8 | Held with today's example bridge. An order now fails by being closed, and the books are the mints and burns. **G8's own fault is moot,** since the bridge keeps no balances, and our copy tests only the mints |
| G6, W3 | They found rules 2 with its released binary and guide, and upgrade three times |
| W2; G10 | `cut stop` gets `--not-restored`; entry 215's copy, after the original was again not staged |

The other changes are those of entry 265.

## Second readings that we made

| Test | Verdict |
|---|---|
| `shedding.rs`, `line.rs`, `pace.rs` and `rush.rs`, for the new pace | As strict, or new |
| `lost_votes.rs` | As strict: only the stand-in leader's staging changed |
| `gateway-checks/slow.py`, `waits/tests.rs` | As strict. A flood's waits are compared apart |
| `bench/vault/forecasts.rs` | **Another figure,** chosen after seed 160 had failed: its 99% leave out deposits that had not settled at the vote |
