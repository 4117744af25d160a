# 116. The last check of rules 4

A checker who wrote none of the code ran a release build of `aa6ed334` as real processes, under load and faults. **No run showed a fault of the product.** One run failed by its script's fault. Each run was played once.

Up to nine ran side by side on 18 cores of a busy host. All data was on a tmpfs, so no run met a slow disk or lost an unsynced write. Liars ran a debug build.

## Every run

`outside` is `lab/outside/run --profile`. `storm` and `rounds` are an earlier tester's scripts, with their own stricter checkers. R stands for `--archive --small-volumes --bookmarks`. Unless a row says otherwise there are 7 signers and 4 replicas.

| Command | Seed | Size and counts | Verdict |
|---|---|---|---|
| `outside faults`, with growing committees | 60101 | **16 to 25 to 64 signers, 40,000 coins, 50 requests a second.** 43 faults in 103 s, 5,141 accepted, longest wait 5.5 s | Held, 68 clauses |
| `bench handover --signers 64 --on-503 insist`, with `--fault` `kill-lead`, `kill-replica` and `kill-gateway` | 60102 | 64 signers, 40,000 coins, 2 million depositors, 50 a second. None of 1,862 refused, longest wait 0.7 s | Correct, by its own checker |
| `storm --liars 2 --with deep,fees` | 713 | 1,025 requests, 9 keys, a halt, longest stall 1.3 s | Held |
| `storm --with cuts` | 714 | 1,843 requests, 9 keys, 2 cuts, longest stall 4.1 s | Held |
| `storm --members 16 --liars 3 --with ledgers,bounded --seconds 120` | 60111 | 1,033 requests, 5 keys | Held |
| `rounds 200 R --cuts` | 60131 | 4 signers. 15 rounds, 31 faults, 8 cuts, 561 withdrawals | Held |
| `rounds 200 R --beyond --seven` | 60132 | 15 rounds, 35 faults, 775 withdrawals | Held |
| `rounds 180 --small-volumes --bounded --leave --short` | 60133 | 4 signers. 5 rounds passed | **Failed,** by the script's fault |
| `rounds 100 R --replicas=7 --ledgers --seven` | 60134 | 8 rounds, 23 faults, 399 withdrawals | Held |
| `rounds 110 R --members=16 --liars=3 --ledgers` | 60171 | 10 rounds, 32 faults, 463 withdrawals | Held |
| `outside amended --tamper` | 60141 | 37 faults, 1,363 accepted | Held, 98 clauses |
| `outside priced --tamper` | 60142 | 19 faults, 1,615 accepted | Held, 85 clauses |
| `outside faults --tamper` | 60143 | 19 faults, 1,016 accepted | Held, 68 clauses |
| `outside rounds` | 60144 | 4 signers. 30 faults, 2,646 accepted | Held, 67 clauses |
| `outside hostile` | 60103 | 21 faults, 1,726 accepted | Held, 76 clauses |
| `outside lean` | 60112 | 15 faults, 762 accepted | Held, 38 clauses |
| `outside storm` | 60121 | 2,112 requests | Held |
| `outside heirs --seconds 60` | 60151 | 4,331 requests | Held |
| `outside market --seconds 90` | 60163 | 1,444 requests | Held |
| `outside disks --seconds 90` | 60162 | 2,386 requests | Held |
| `outside amnesia --seconds 60` | 60161 | 2,670 requests | Held |
| `lab/outside/run --interface` | | | 149 passed |
| `outside amnesia --seconds 60` | 60152 | | Not started, for lack of time |
| `storm --with forget,sizes,leave --seconds 120` | 60122 | | Not started, for lack of time |

Only the three records with `--tamper` were falsified, and no falsification went unnoticed.

- **60101** overrides the profile's rotations, and uses the devnet's default block time, depth and ceremony deadline. Its 50 requests a second include the profile's bad ones, and it has only the profile's few accounts. The 16 swept the 40,000 coins; in 60102 the 64 did. Only one signer's disk and log were searched for shares.
- **713 and 714** had stalled on a saturated disk. Their first commands were not recorded, so we inferred the options from their output. 713's liars and reorganisations match, and 714 may have had more options. They show that these seeds hold on a tmpfs, and nothing about a saturated disk.
- **60133.** With `--short` and `--leave` together, the script took a replica that it had paused for one that had left, and started a second process on its folder. That one rightly exited with "it is in use by another running node". The script shows this, and the first process was still there, paused, after the run. We ran no control. The script deleted the record, which was never judged.

## What no run judged

72 of the 219 promises: A18, A27, A30, A33 to A35, A38 to A40, A44, C4, C10, F9, H8 to H16, H19, H20, H22 to H24, H26, L6, L9 to L12, L14, L16, L17, L19 to L21, M23, M27, M29, M30, R3 to R5, R12, R14, R15, R17, R18, R20, R26 to R29, S4, S6 to S12, and V1 to V8.
These are the ones for which the list of promises names no outside check, and no storm's checker had evidence. The list dates from `3033b191`, and newer clauses may touch a few.

What the list marks "partly" is still judged only in part. B10, for one, was judged on disks and logs, and not on memory or messages. The profiles `cut` and `calm` were not run, so C6, C9 and C11 were exercised only by the cuts in 714 and 60131. No replica lied, no upgrade was played, and no known open bug was staged.

## What changed afterwards

One change of the product followed these runs: the fix of [bug 727](bugs/727-an-earlier-release-hung-up.md). It changes nothing for a segment of rules 4.

Earlier, at `f5dac279`, another tester played 138 rounds on seeds 701 to 710, and all held. With the 48 above that makes 186, of the 300 that we wanted. That tester's storms 713 and 714 failed their time limits on a saturated disk, with stalls of up to 12.8 s.

## The outside testers' scripts

All 84 scripts that showed bugs at `3033b191` were played at `aa6ed334`, some as adapted copies. **76 held, and 8 showed bugs that are still open.**

| Script | Still shows |
|---|---|
| W2, W3 | [440](bugs/440-what-outside-testers-left-open.md) |
| W18 | [387](bugs/387-books-hide-an-unpaid-withdrawal.md), on regtest |
| 10, 45, 52, 94, 287 | the bugs of those numbers. 52 held at `f5dac279` with the lifetime for real coins |

These copies differ from their originals:

| Script | Change |
|---|---|
| O1, O2, O8, W2, 206 | `cut stop` gets `--not-restored` |
| O3, 136, 207 | the replicas waive the one missing node, as the runbook now says. For 136 that is only before any disk is old |
| O6, O9 | they take the guide's new steps. O6 so judges two other commands |
| G3 | it takes `archived` for an old cursor, and walks anew |
| G6, W3 | they upgrade twice |
| S1, S2, Y6, Y8 | the originals could pass without meeting their triggers |
| C3, C4, C5, 45 | their data is on a tmpfs, since a busy disk kept them from their triggers |

Some that held show less than a fix:

- W15 held here, and showed [bug 540](bugs/540-a-pruned-place-was-not-named.md) at `f5dac279`. It does not show every time, and the bug is open.
- W12 holds because `cut stop` refuses. If its operators untruly say that their folders were not restored, and waive the holder, the block is lost.
- O10 ends before any segment is given up. 207 has never shown.
- F2's payout was mined after 12 blocks, which is its limit.
- 206 held on a second try. On the first, `cut stop` refused a signer that had not caught up, so it judged nothing.
- The refusal of S1 and S2 does not name the check that made it.
