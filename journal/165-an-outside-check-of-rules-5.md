# 165. An outside check of rules 5

A model that wrote none of the code ran release builds as real processes, under load and faults. **It found six bugs, and two of them gave a stranger someone's payment.** No run lost an acknowledged withdrawal, signed for a coin twice or unbalanced the books.

| Bug | What happened | Runs | At `3cf1f59e` |
|---|---|---|---|
| [810](bugs/810-an-opening-at-the-upgrade-took-a-payment.md) | An opening just after the upgrade took a reported payment | 3 of 3 | held, across an amendment |
| [811](bugs/811-dead-members-of-an-idle-federation.md) | An opening took a payment while an idle federation's signers were dead | 3 of 3 | the same |
| [812](bugs/812-openings-waited-for-a-heartbeat.md) | After a pause of 18 s, openings waited 57 s | 2 of 2 | 0.6 s |
| [813](bugs/813-a-sound-payment-in-a-rival-block.md), open | A sound payment was held after a reorganisation | 2 of 2 | credited |
| [814](bugs/814-a-password-passed-for-a-port.md) | Passwords showed in errors | 94 of 1,188 outputs | not run |
| [815](bugs/815-a-peer-stayed-at-an-empty-copy.md) | Emptied replicas hung beside a sound archive | 3 of 4 | hangs in a simpler case |

810 and 813 needed a Bitcoin node that takes time to give a block, and 811 and 812 needed Bitcoin's own block interval. Storms should have both.

**The last build that we ran is `210793fe`.** The fixes of 811, 812 and 815 and the sweep's new scheduling came later, so this check does not cover them. The fixes' authors played our scripts, which held. The check must be repeated.

[This patch](165-scripts.patch) has our scripts. They need the earlier testers' `net.py`, which is not in this repository.

## The promises

They come from the brief, and from the changes to the README, SECURITY.md, the changelog and the manual.

| Promise | Judged by | Result |
|---|---|---|
| Each accepted withdrawal is paid once, exactly and in order. No coin is signed for twice. The books balance, and the audit passes against the ledger | every script with load, and the storms | held |
| All that rules 4 stored opens whole, and withdrawals need no pause | upgrade | held |
| A cursor never skips or repeats, but for the changelog's exception | upgrade | held. The exception showed |
| Descriptors cover all counted dust, and released dust has its number | upgrade | held |
| A payment that was reported before its opening is held, whatever follows | early, at the upgrade | **810** |
| After an outage nothing is opened until members have reported, and then it is | idle | **811, 812** |
| No reorganisation has a sound payment held | early, rival block | **813** |
| A written-off coin stays in the descriptors, and is swept once fees fall | left | held |
| A flood of held deposits holds up no handover and no valuable deposit, and each moves once | flood | held |
| Rot is mended from other copies, and a bad file is replaced and kept | rot, files | held |
| A sound file in any replica's archive is enough | files, one archive | **815** |
| Whoever holds blocks offers them | the script of bug 728 | held, 3 of 3 |
| No error shows a password | passwords | **814** |
| A payout is mined within the patience. A Bitcoin node gets at most 12 calls at once | P1, F2, F3, F14, F15 | held |

**Not judged:** a key about to freeze, the sponsor's new cap, `/stamps`, lying members and replicas, cuts, unsynced writes, and any committee above 11. What one liar can steer was only read. The upgrade began at rules 4, on the build with the lab's commands.

## Every run

The builds are A (`be9be45e`), B (`7431a32b`), C (`2126f888`) and D (`210793fe`). All data was on a tmpfs, and four processors of a busy host served up to six runs. All runs of B, C and D, and the later ones of A, got only idle processor time, so their times say little.

| Script | What it does | Runs |
|---|---|---|
| Upgrade | Seven signers with 1,056 held deposits, counted and released dust, written-off coins and opened addresses. The vote comes in a grace window, with a signer and a gateway down, and a signer, a replica and a gateway on old disks. 126 readers page on at four gateways while dust is released | Seeds 2 (A), 3 (C) and 4 (D) held, with 1,739 withdrawals and 7,738 pages. Payouts went on 3 to 8 s after the vote began. Seed 1 (A) failed by two faults of the script, below. One start was refused for its parameters |
| At the upgrade | A stranger opens a paid number as rules 5 begin | A: held with an instant Bitcoin node, and **failed 3 of 3** at 0.3 s a block. Held 5 s later, and across an amendment of rules 4. C: held 3 of 3 |
| Early | 150 random payments, openings, reorganisations, floods of 200 names, kills and wipes, and a handover | Seeds 1 (A) and 2 (B) held: 1,836 had to be held, and 53 credited |
| Idle | Blocks of ten minutes, and all signers dead for 45 s | **Failed** twice on A, once on C and once on the release. Held if busy before |
| Idle, with the replicas paused | | **Failed** twice on A. The release held |
| Rival block | An opening beside an unread block, which is then replaced | **Failed** twice on A. The control and the release held |
| Left | 60 coins are written off. Fees fall, rise and fall around a second handover, with wipes | Held on A, with a deep reorganisation on B, and across the upgrade on C. Two were not staged: bad parameters, and no trusted snapshot after the upgrade |
| Flood | 6,000 held deposits, small blocks, two handovers and a deep reorganisation | Held on A. The old keys retired after 14 and 15 blocks |
| Rot | 60 frames and index entries rot, on all replicas | A, seed 1: failed by the script's fault, below, and then held. Seed 2, with eight rotten files of archives too, held |
| Files | Three archives get another federation's file, another segment's and a short one. All replicas are emptied | A: **no service in 3 of 4.** In the other all three were replaced and kept, and no sound file changed |
| One archive | All replicas are emptied, and three lack files | A: held 4 of 4, and its control. The release had no service in 90 s |
| Passwords | 132 mistyped URLs in nine places | A: **94** of 1,188 outputs. D: **12** of 1,152, all of a password with an `@` in a URL that lacks its last one. That reads as a host |
| `lab/outside`'s storm | | Seed 165001 (A) held, with 2,286 requests. Seed 165002 (D) held, with 1,520 |
| An earlier tester's storm, with deep reorganisations, fees and lost disks | 567 requests | Seed 165003 (D) **failed B4, B11, M9 and L5,** below |

**Checks that we changed.** Nobody else has read these changes.

- Upgrade took `tr()` for the output key, which is its tweak. It also expected a released deposit to keep its `reason`.
- Rot demanded each replica's own bytes back, but a mended frame can have another replica's certificate. It now demands bytes that some replica had.
- Passwords no longer gives a well-formed URL of another host to a command that might call it. Its first run did, in a network that had only loopback.

**Seed 165003** ran starved: its recorder was up to 7.7 s late. We did not repeat it.

- B4 expected the stamp that rules 4 put in `opening_tip`. A copy that knows rules 5 passes all 3,895 of its checks on the same record.
- B11 and M9 want all settled within 120 s. The miner made 99 blocks then, in place of 300, and a late deposit needs over 128. Every held coin had left the old keys, and nothing was pending. But epoch 1 had not retired, and we did not see it do so.
- L5 saw one stall of 11.2 s, where it allows 10. We did not trace it.

## The earlier testers' scripts

We played 67 of them, and 61 held at their last run. **None shows a regression.**

| Script | Result |
|---|---|
| C1 to C7, F1, F4 to F15, G1, G4, G5, G7, G9 to G11, H1, H2, M1's proposals, M2, O4, O5, O7, W1, W4 to W9, W11, W13 to W17, Y1 to Y8, and bugs 288, 305 and 728 | held in every run, on A, B or D |
| P1, F3 | On A, before the sponsor's new rule, P1 showed its bug and F3 was not staged. Both held on B and D |
| F2 | **Failed twice** on the starved host, with 14 blocks on A and 13 on B, where 12 are allowed. Side by side with the release on a calmer one, both took 11, three times each (D) |
| F16 | shows [772](bugs/772-a-nodes-delay-counts-three-times.md), which is open |
| G3, O2 | not staged. They need the copies of [entry 116](116-the-last-check.md) |
| G2, G8 | not staged: the generator of clients was not installed |
| M1's one vote | not staged, twice: once starved, and once waiting for more pending moves than rules 5 allow |
