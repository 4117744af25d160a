# Findings, reviews and test runs

Everything here is the project's own work. **Nobody outside the project has audited this code.** A *second reader* is one of us who did not
write the code in question. The *second checker* is [`lab/outside`](../lab/outside/README.md), our own client and checker, which shares no
code with the federation. [The entry on fault tests](28-fault-tests.md) describes the tests themselves.

The first table has what our reviews and tests found, each with its fix. Then come the fault tests that have changed, and old attacks that were tried again. The last table has each review, and each run of the fault tests that a
decision or a claim rests on, failures included. Add new rows at the end of a table.

## Findings

A finding that shaped a decision is told in full in the entry that its row links to. **Left** marks one that we knew of and did not mend.

| Found by | Finding | Fix |
|---|---|---|
| Review of the state machine | A late deposit moved to a key that had retired meanwhile, and the next epoch could never retire | No epoch waits for what a retired key is yet to sign (`b39197c`) |
| | A held deposit that a reorganisation took for good kept its epoch from retiring | An orphan does not count (`b39197c`) |
| | If the first settled block was lost, the federation halted for ever | It can resume at `start_height` (`b39197c`) |
| | At 500 sat/vB a sweep's outputs cost a fifth of a 1 BTC vault | An output must be worth 20 times its fees, and the reserve must afford it (`b39197c`) |
| | Payments to an old address took the reserve below zero | [Their moves wait](11-dust.md#what-failed) (`b39197c`) |
| | A held deposit could be released during a halt | It cannot (`b39197c`) |
| | Requests joined an old key's open batch after its members had gone silent | The open batch meets the same test as a new one (`b39197c`) |
| | A spike in fees wrote off 50 coins for good, and overdrew the reserve | [A spike decides nothing](11-dust.md) (`96f916f`) |
| | No alarm was raised for a drained reserve, or for a lost deposit that had been spent | Both alarms ask the right question (`96f916f`) |
| | A forged proposal was checked at each posting, and a founder caused 197 attempts | [Both are bounded](03-key-generation.md) (`96f916f`) |
| | A complaint just before the deadline made an abort name all 7 members | It named only the culprits (`96f916f`), and proving no longer restarts (`f6a4078`) |
| | Paying customers can drain the reserve, since the withdrawal fee is flat | [Each user pays for what it adds](31-prices.md) (`dbf783f`) |
| | A reorganisation deeper than `reorg_memory_blocks` halts until the old chain returns | **Left.** [Resuming would credit deposits twice](09-deep-reorganisations.md) |
| | n − `min_ready` + 1 members can abort a ceremony | **Left.** That is what `min_ready` asks for, and they are named |
| | Share proofs can be replayed while proving lasts | A false one is now [its author's last](03-key-generation.md#no-member-can-fill-the-state-machines-thread) (`f1e6118`) |
| | Near `max_fee_rate`, payouts and sweeps pay the same rate | **Left.** A sweep that paid less would be stuck |
| Review of the nodes | Liars that took turns to hang up, refuse or answer late stopped payouts and sweeps | [Each counts as a refusal](19-coordinating-payouts.md) (`c74f089`) |
| | A member got round the bounds on its jobs in three ways | [The bounds are a peer's](18-what-a-peer-may-ask.md) (`c74f089`, `57fc50e`) |
| | A member's calls had no limit on their rate | [They are metered](18-what-a-peer-may-ask.md) (`0f4299a`) |
| | Strangers' handshakes ran on the thread that pays, and one client could take all of a replica's connections or queue | A thread of their own, and fair shares (`1d4a7d8`) |
| | Old custodian keys with more than `f` replicas can forge a history. A rolled-back disk costs a signer its anchor | **Left.** Both are outside the assumptions in SECURITY.md |
| | A flood from very many addresses can delay new connections | Signers (`df91877`) and replicas (`5db3a33`) keep connections apart for the federation's own addresses |
| Review of the edges | 1,024 idle connections to the metrics port crashed a replica, and with two hit the log stopped | The port takes 128, and closes idle ones (`ae7c075`) |
| | The network could repeat old heads, so a gateway handed out a retired address | [Heads are signed](13-log-clients.md) (`cefe93a`) |
| | A wiped replica took silence for a standstill, and voted | [It needs signed answers](13-log-clients.md) (`cefe93a`) |
| | A gateway with a wrong clock called an account unknown too early, or never | It goes by the replicas' heads (`62effc7`) |
| | Escape codes in a file reached the cold machine's terminal through an error | Errors are filtered as results are (`ae7c075`) |
| | A piped core dump would have held all of a signer's memory | `coredump_filter` is 0 (`ae7c075`) |
| | A lying leader's junk delayed a withdrawal by 146 s | [Entries are limited](14-log-flow-control.md) (`cbc2dd0`) |
| | A leader could stop the log's clock, and so hold a batch open | [Blocks count instead](15-leading-the-log.md) (`6066538`) |
| | A returning replica believed an unsigned "final" | It reads its own certified log (`cbc2dd0`) |
| | A damaged index had a hole, and would have called a paid request expired | [It is rebuilt](22-gateway-index.md) (`84126ee`) |
| | A gateway's 422 is only its word, so a depositor who signs anew after a lie pays twice | The client [believes a refusal only if all its gateways refuse](23-client-and-overload.md) (`e8c5b06`). **Left** for a client that knows only liars |
| | The log's clock never comes back from a quorum's jump ahead | **Left.** [An expired request could otherwise be paid](15-leading-the-log.md) |
| | 128 idle connections keep others from a metrics port, so a wiped node replays from genesis | The busiest address gives way (`e8c5b06`) |
| | A live `audit` fails while the log stands still. A client that half-closes its connection gets no answer | **Left** |
| Review of `866a471` | With one slow honest member, liars could keep a payout or a sweep from being signed, in seven ways | [Payouts](19-coordinating-payouts.md) and [sweeps](20-scheduling-sweeps.md) (`8327680`, `2ebb117`) |
| | Paying a retired address in every block kept heirs from taking over a sweep | Only a sweep counts as progress (`8327680`) |
| | n − t liars and one honest node on a one-block fork halted the federation | A member calls a block lost only at the full depth (`8327680`) |
| | Bad shares for absent members could freeze a key for good | [Escrows](03-key-generation.md) (`f6a4078`) |
| | A payout of over 46 inputs can be crowded out, a sweep can wait ten minutes, and members can dawdle just under the timeout | The first two are mended in `df91877` ([payouts](19-coordinating-payouts.md), [sweeps](20-scheduling-sweeps.md)). The last is **left** |
| Review of `470990f` | A lying replica could hold a starved signer to 4 blocks a second, and such a signer often did not count as caught up | `b3a3561` and `ab46cd0`. The mechanism was later deleted (`f42e6cc`) |
| | `motion check` passes `abandon` for a deposit that is only waiting to settle again, and does not ask whether the active key can sign | **Left.** The log cannot tell, and the runbook warns of it |
| | An abandoned deposit that returns after its epoch has retired holds up the next retirement | **Left.** Anyone can send the orphaned sweep again |
| | Several statements in the documents were out of date, and two fixes had no test | Mended, and tested in `6c50e1a` |
| Review of `a5b84ee` | Any dying process of this program added lines to a refused start, so a test could fail by chance | The line is for debugging only (`88af1ab`) |
| | The wait for a dying predecessor is silent and has no bound | **Left** ([details](16-anchor-and-restarts.md)) |
| | `custody status` could not read an older gateway, and `shortfall` had no gauge | **Left** |
| Review of the key handling | Two ways round the meter | [Frames are paid for first](18-what-a-peer-may-ask.md) (`8d022f7`) |
| | A repeating generator leaked a share through escrows, and their time for checking did not grow | [Both are mended](03-key-generation.md) (`be2caf7`) |
| | A robbed operator was told to renew its keys on the same machine | The documents are mended |
| | An honest dealer that a ceremony did not wait for is listed as `silent` (4 of 2,000 ceremonies) | **Left.** It has no effect |
| Review of the planner | A giant deposit or dust could get withdrawals refused, or a handover or payout stuck, in five ways | [Giants](07-planner.md) and [dust](11-dust.md) (`37a8ecf`, `e988652`) |
| | Oversized withdrawals drain the reserve | [The account pays, or the usual rate does](08-raising-a-fee.md#a-payment-too-large-for-version-3) (`b45ad23`) |
| Review of the arithmetic | One injected fault shifted an escrow's pads, and revealed a share | The dealer stops (`47cb265`) |
| | No test failed if a key off the curve was read as infinity, and no node said which arithmetic it used | `8b749c3`, `42b0255` |
| | One table is read by masked loads, and a fault that stays on the curve is not noticed | **Left,** and documented |
| Review of thin links | A lying leader kept large entries out, lying sources kept a reader, and readers held the uplink | [Each is bounded](14-log-flow-control.md) (`5fb598c`, `4a47184`) |
| | With all members far apart, each payout was submitted 28 times | About eight members lead (`5c79092`) |
| | A depositor could put off every client's return by a minute, and the client outran its caller's time limit | `6764693` |
| Simulator | Liars in the first places kept any new key from being proven (`--siege 16`, seeds 0, 3, 31 and 39) | The stand-bys' waves fit into a quarter of the phase (`9427811`) |
| | The stand-in ledger never mined a package that was larger than a block (seeds 3317, 3517, 4038, 10686, 14586, 15756 and 16225) | It mines it in parts (`67e5c2b`) |
| | On a hostile ledger, a solvent vault refused (seed 18), a sweep waited with no alarm (13), and "evicted" was taken back (161) | `ed75a02`, `7d9b13b`, `dc2b52b` |
| | On a hostile ledger, payouts got no child in four ways (seeds 19, 294, 389 and others) | [Children](08-raising-a-fee.md) (`2c774ff`, `50e76bd`, `8b38746`) |
| | A member with a full link ordered nonces from everyone (thin links, seeds 26 and 830) | It waits for a quorum (`3013a30`). Seed 26 still aborts 22 ceremonies before it finishes |
| Chaos | Full seeds 39, 42, 403, 407 and 605 did not retire the old key in 180 s on small hosts | [Less waste](20-scheduling-sweeps.md), and faster arithmetic |
| | A restarted node found its folder or port held by its dying predecessor (full 3 and 407, small 2 and 3) | [It waits](16-anchor-and-restarts.md) (`8e2d193`, `4083f8c`, `af8bff1`) |
| | Clients' retries filled the gateways' links for good (thin links, seed 3) | [Clients back off to 8 s](23-client-and-overload.md) (`6946dc3`) |
| Fuzzer | A snapshot with a damaged length asked for a terabyte, and ended the process | A map's claimed length is capped (`275528c`) |
| Second checker | An unknown account's 400 turned into 422 `expired` once its id was old | It stays a 400 (`9b70aeb`) |
| | `demo` had no `--json`, and the documents overstated how far a vote can rewind | `1faf7c1`, `c480096` |
| | On a host at a load average of 250, no sweep reached the ledger for 51 s | **Left.** [Sweeps run at the lowest priority](21-nonces-and-priorities.md) |
| | In a split, payouts missed up to 28 blocks, and requests were turned away. Our review had missed this | [All payouts are looked for at once](19-coordinating-payouts.md) (`5478414`) |
| | Fees took the money that covered a lost deposit, and withdrawals stopped | [The guards subtract what is missing](10-seasoning.md) (`c23fc24`) |
| | The documents were inexact on the limit of 8 submissions, the three-block rule's times, which coins are left, and `Credited` without an account | The limit is in docs/signer.md. The other three are **left** |
| Repeating the tests | A replica outlived the task that ran it, and seven tests hung | It stops (`edf2512`) |
| | 15 of 500 oversized requests lost their 400 to a reset | The gateway reads to the end: 0 of 2,000 (`bde44a0`) |
| | Port reservations depended on `TMPDIR`, and three tests found a port taken | A reservation is a bound UDP port (`d810e38`) |
| | A stopping signer freed its folder before its ports, in 30 of 40 stops | The lock lasts as long as the process: 0 of 40 (`536d923`) |
| Following the runbook by hand | An epoch never retired after a lost deposit, and the runbook did not say why | [A vote abandons the deposit](09-deep-reorganisations.md) (`c4874ed`) |
| | After a lost deposit, the dashboard said "Covered in full" | [It reports what is missing](09-deep-reorganisations.md) (`df9ad86`) |
| | `log export` failed while the log stood still | It takes the highest certified head after 5 s (`14dfa17`). A forked log still cannot be exported |
| | `motion check` said `ok` to passing a payout while nobody could sign | It fails (`18c63be`). It stays advice, since presence is a guess |
| | Alarms and the runbook used different names, the parameters were not explained, and several smaller statements were wrong or missing | `7caa6cb`, `83555bc`, `866a471` |
| | `may-leave` released operators who ran replicas, and the log stopped | [It knows of replicas](04-operators-and-keys.md) (`ecc9dcf`) |
| | `list held` says "not yet" of a coin that is never releasable, and no alarm says that a late deposit's move lacks signers | **Left** |
| Reading the tree | Files imported one another in circles in ten crates, 17 fields and about ten functions were dead, and some names needed their comments. There was no bug | Mended from `8ebd33c` to `9d2f7ea`, with the simulator's fingerprint unchanged for 100 seeds |
| Faults in our tests | Chaos reserved ports that the kernel gives to outgoing connections | Ports stay below its range (`98fa72d`) |
| | The devnet took a node that had just started for dead (medium 103), and once more after a first fix | It waits for the node's own command line (`56c3cb1`, `911887c`) |
| | Chaos ran out of descriptors (full 15). Its first fix capped clients at 500 requests, which weakened it | 7,500 again, with relays in eight processes (`4f86148`) |
| | Random histories went deeper than a vote can rewind (seed 5191), and the test's members did not try earlier keys | `fc1a7b7`, `b39197c`. Both cases got tests of their own (`c480096`) |
| | The simulator funded with a payment larger than a block (seeds 2, 139 and 202) | It funds 40 coins at a time (`e828a1c`) |
| | The simulator blamed a signer that had not yet seen an activation (seed 7654) | It goes by that signer's log (`f8096a3`). Seed 6553 keeps the case (`6d079b9`) |
| | A liar that got a signature without a mandate only logged it | The checker counts it as a breach of P1 (`b42728f`) |
| | No test showed that liars who have a session dropped are shunned. Our first two tries passed without the rule | A test with eight liars fails without it (`752fbde`) |
| | A change to the queues halved the flood test's load, and the second checker skipped a request's hints | Both are strict again (`b8ef413`, `314cd15`) |
| | The equivocating leader signed a second block in only 28 of 2,888 views, and the test failed in 1 run of 264 | It lies at once: 0 of 250 (`637c574`). A planted bug fails it in 5 of 7 runs |
| | The dialling test counted calls to a closed port, and failed when a replica started late | Those are not counted (`39ec990`). We ruled out chance and a lack of processors, but only infer that this caused its one failure |
| | Two tests of a wiped replica waited for 400 blocks, and failed on a busy disk | They wait by the clock (`453d569`) |
| | Eleven of the follower's tests timed a replica's `syncfs`. The first fix raised their limit from 20 to 90 s (`037e4c4`) | The 20 s are back, and they flush the disk first (`0ef3a80`) |
| | The API's fuzzer met a race in Python's `ast.parse`, and drew new inputs at each run | It runs in processes, with fixed seeds (`f5f948a`, `2933e66`, `83c16c7`) |
| | It took an owed `503 catching_up` for a fault (1 run of 196). Its first fix could pass on nothing but that answer | It sends again for up to 60 s (`bf6e260`). The second answer is now [held against the schema](bugs/48-checkers-that-excuse-bugs.md) too |
| | The search for secrets walked a running replica's folder, and failed in 17 of 6,000 walks | The replica is stopped first (`7ef1063`) |
| | The dashboard's check fails if an address spells "null", and two tests have races | [The check is mended](bugs/49-tests-that-fail-by-their-own-fault.md). The races are **left**, and we estimate 1 in 10,000 each |
| | The load's client came to obey `Retry-After` and to pause for 8 s, which eased every outage | Fault tests have the old client back (`0f34967`). **Left** for thin links, where seed 3 failed with it |
| | The hostile ledger's profile had [five faults of its own](28-fault-tests.md#a-hostile-ledger), and one planted bug no longer planted anything | Mended by `6947647` |
| | The second checker crashed on a founder's early report, took a late dealing as timely, and was wrong about a move's child and about coins that are left | `c57483b`, `663ed2a`, `cd73858`, `8641c47` |
| | A new siege had liars that its `min_ready` could not bear (1 of 60 seeds), and a test of absentees did not let its slow members catch up | Mended before `6ab0c7e` and `e625762` |
| | A new test of heirs failed its guessed limit of 25 s, at 25.2 | Its limit is the 30 s that the fix removes, and it fails without the fix (`99a2f19`) |
| | `devnet init` reserves ports only while it runs, and another test took those of a killed signer | [The checks that kill nodes hold the locks](bugs/49-tests-that-fail-by-their-own-fault.md) |
| | Smaller ones: a test dialled a port too early, the benchmark looked once for the lead, and `deploy/check` took labels for metrics | `a60378a`, `56131d4`, `2317a3a` |
| Review of the signer's scheduling | Calls that waited took 79% of the thread that pays. An expelled member, a trickle of sweeps or answers one by one could each hold up a sweep. A payout was submitted nine times, and its test did not assert the count | `df91877` ([calls](18-what-a-peer-may-ask.md#one-call-at-a-time), [sweeps](20-scheduling-sweeps.md#when-to-take-over)) |
| | Behind idle liars in every region, payouts fell ever further behind | [`769220d`](19-coordinating-payouts.md#nonces-ahead-or-on-demand) |
| Attacks on the money at `7ebe2eb` | Tight change broke P4, a handover shredded batches, small rises drained the reserve, and held deposits were moved for ever | [Children](08-raising-a-fee.md) and [held deposits](11-dust.md) (`b45ad23`) |
| The simulator, after that | A retired key's orphan got no child (hostile seed 59), and a move's child stayed in flight (655). In seed 39 the test asked for a child that P1 forbids | [Both are mended](08-raising-a-fee.md#what-we-got-wrong) (`a1158e4`, `5dde52a`), and the test allowed for that case until `e2cf289` |
| | After a deep reorganisation, with blocks four times as slow, five withdrawals waited up to 129 s for their orphaned coin (hostile seed 1481), and a request was refused (2789) | [The batch changes its coin, and patience outlasts the rewind](10-seasoning.md) |
| Review of the money at `473bdf4` | A whale who left only crumbs had an honest withdrawal of 0.08 BTC quoted at 0.34 BTC, or refused | [It waits for a merge](08-raising-a-fee.md#a-payment-too-large-for-version-3) |
| | A member took a move that it had not yet looked for to be in the mempool, so one that nobody could sign got a child (thin-links seed 195) | A move is missing until it has been seen |
| | With flat fees, a pinned oversized payout delays a retirement. A pin through a lasting rise costs the reserve about 650,000 sat | `genesis assemble` refuses flat fees for real coins (`3359e19`). The cost of a pin is **left** |
| | An owner of 255 parts in 256 of the vault who withdraws in quarters costs the reserve 0.01 BTC in splits, at 10 sat/vB. With 15 parts in 16 the reserve still gains | [Splits come later in a vault that has shrunk](07-planner.md#splits-in-a-vault-that-shrinks), and the reserve gains |
| | A thin or overdrawn reserve and small coins held up a retirement, in 7 of about 900 random histories | With prices on, [neither the retirement nor withdrawals wait](11-dust.md#a-handover-that-the-reserve-cannot-pay-for) (`803bb18`). A first try had failed priced seeds 497 and 1243 |
| | A sweep of dust alone, or its child, can make a coin below the least change, which a later handover may leave | [It is joined to a larger coin](11-dust.md#crumbs) (`803bb18`) |
| Review of `7ebe2eb`: keys and ceremonies | A verdict on other dealings confirmed a bad share, and reports from an earlier start made every node exit | [Every statement has a basis](29-what-a-statement-is-bound-to.md) (`2de7685`) |
| | A signer trusted an altered snapshot on its own disk for ever | [It signs its own](17-trusting-a-snapshot.md#what-failed-a-nodes-own-disk) (`f1e6118`) |
| | An abort named only the honest member that was down; junk could fill the state machine's thread; a new passphrase changed a key file's owner | `f1e6118` ([blame](03-key-generation.md#blame)) |
| Attacks on `7ebe2eb` | One member, or an outsider with forged receipts, kept votes and dealings off the log; honest load aborted a ceremony at 20 Mbit/s | [A fixed budget](14-log-flow-control.md) (`a53f006`) |
| | One lying replica and one honest restart stopped the log for good | [No marker is needed](13-log-clients.md#a-replica-that-returns) (`a53f006`) |
| Second reader of the tests that changed since `7ebe2eb` | The test of hung coordinators passed with all takeover removed, since its fault came after the signing | Each fault of a sweep now also strikes at activation, under the same limits (`e2cf289`) |
| | The simulator excused more orphans than before, and the random histories no longer checked that children share no input | Both are as strict as they were (`e2cf289`). None of 1,400 seeds needed the excuse |
| | A planner test's bound on the pool had been loosened by one coin for each payout. The pool does grow so, by 8 coins a second, until `max_coins` | A new test holds it to `max_coins` (`e2cf289`) |
| | That test's limit on overhead went from 25 to 26 vB, and it measures 25.05. Once the added coins are being merged, a withdrawal's overhead is 35 vB | **Left.** It is [the price of two outputs](08-raising-a-fee.md) |
| | The test that an oversized payout is mined in the first block after a rise ran only with prices on | **Weaker with flat fees.** A new test allows three blocks (`e2cf289`), but [its recipient can pin it](08-raising-a-fee.md#a-payment-too-large-for-version-3) |
| | The documented client returns at the first acceptance, so on thin links a repeated request may not show a second gateway's answer | **Left.** The client of the other fault profiles is unchanged, and still compares them |
| Attacks on gateways | A lying gateway could keep a client. One account could take all of a gateway's places, and anyone its connections and its threads | [Every gateway is called, and room is shared](23-client-and-overload.md) (`e8c5b06`, `6c560ae`, `a77fb3e`) |
| Review of the new log at `7f34706` | A liar that kept certificates to itself, and showed ever higher heads, kept a restarted replica from voting, and so stopped the log | [Only fresh blocks that `f + 1` have are growth](13-log-clients.md#a-replica-that-returns) |
| | Lying members could save up their turns, and then keep every honest member's entries waiting for up to 128 KiB of each of theirs | [No estimate, and no author is forgotten](14-log-flow-control.md#the-choice-part-by-part) |
| | Sixteen accounts could keep all others out of the queue of requests, and for nothing with a lying leader's help | Half of it was then kept for accounts with nothing waiting. Now [the account with the fewest refusals goes first](33-free-places.md) (`2872738`) |
| | A leader that shows each block to a bare quorum can spend one and a half times its share. If requests also fill the other's, the log outgrows its paced feeds, and readers can lag by 2 MiB: 3 s at 100 Mbit/s, and 16 at 20 | Left then, and since fixed as [bug 46](bugs/46-filling-the-log.md) |
| Reading the tree at `564bc9a` | Files imported one another in circles in five crates, three dependencies were unused, and "budget" meant both the log's and the reserve's | `e0e5e5a`, `d132200`. The last circle, through `Event`, went when the types that events carry moved below it |
| Second checker, with prices on | One silent gateway kept `account withdraw` waiting for its quote, so it signed a stale bound and was refused after a rise in fees | The other gateways are asked again meanwhile (`5ccb37e`) |
| Attack on the splits | An owner of the whole vault that had opened with its balance cost the reserve up to 0.045 BTC by leaving | [A withdrawal pays for its pieces](07-planner.md#splits-in-a-vault-that-shrinks) (`803bb18`) |
| Priced seed 1320 | A transaction with one small output, whose key has no free coin, gets a last child below the maximum. A second lasting rise then holds up its epoch | Mended for [joins](11-dust.md#crumbs). **Left** for other such transactions, which wait until fees fall |
| Review of ranks, money, the brake and proofs at `a65bff3` | Sixteen accounts and about eight fees a second starved every account that had had one refusal. At a gateway, one account with one refusal starved those with two | [A share of their own, where each waiting request counts](33-free-places.md#the-choice) |
| | Free refusals could be made to expire together, which swelled one sheet without bound and held up every node for that block | [Sheets list only accepted requests](42-proofs-for-depositors.md#the-choice) |
| | Colliding marks could spoil waiting requests for no fee | [Marks have 128 bits of hash](33-free-places.md#the-choice). The attack was not built |
| | A lying gateway's quote lifts the bound that `custody account` signs | [The client has a ceiling of its own](bugs/21-a-lying-quote-lifts-the-bound.md) |
| Review of volumes | An audit that went on from its last run took an export of another branch, if it started at exactly the next block | That block's parent must be the one that was audited |
| The gateway's tests, at a load average of 90 | Withdrawals were refused as `reserve_low` while that alarm stayed off. It left out the recipient's output and any second coin, so its test **failed** or passed by what the last payout happened to leave | The alarm tries out the least withdrawal |
| Reading the change of volume at `3b9c949` | One lying replica could hold each change up for 4.5 s, and with a wiped replica beside it could stall one for good | [Both are mended](36-volumes.md#two-wrong-guesses) (`ab119e6`, `d4eac04`) |
| Attack on volumes | Former replicas that certified another past stopped each new replica that copied their volume, even one with a bookmark | It gives up that copy, and goes on (`0b4543c`). A finished copy is now compared with the block that its volume ended with. **Left:** a false one is still served ([bug 47](bugs/47-former-replicas-keys.md)) |
| | Former replicas that said they were live kept a reader from ever asking its mirror, and so in the past. That takes only f + 1 keys | Each mirror is asked once (`0b4543c`). **Left:** until it answers, the past can pass for the present |
| | Whoever had the founders' addresses could turn every new node and command away as foreign, in spite of a mirror | A mirror that has the log overrules them (`0b4543c`) |
| | With an anchor from before an upgrade and a snapshot from after it, each release would hand over to the other for ever | An anchor is checked under any rules (`0b4543c`) |
| | `motion check` passed an upgrade whose leaving replicas lacked the next release, and would stop at the last block | It calls the old set too (`8f01fc1`) |
| | A replica that was down through an upgrade goes back to the old release, which cannot read a newer bookmark. If its volume is pruned, it needs the archive or a wipe | **Left.** By reading |

## Fault tests that have changed since `c780bb3`

A test that is eased after it fails proves less than it seems to. So a second reader took this list from the diffs, and judged each change: limits, timing,
workload, seeds and clients, in the tests, the two checkers, the profiles and `.ci/run`. Changes marked † were read line by line in earlier reviews, which
have rows below, and were only sampled again. New tests are not listed, and nor are changes that only follow a renamed type or field.

| Test | What changed | Verdict |
|---|---|---|
| Seeds, sizes and options of the simulator, `lab/chaos` and `.ci/run` | Profiles and steps were added. Four small federations now share the machine | As strict. No seed or fault step is gone, and each new profile has its own script |
| The load's client in chaos on thin links | It backed off for up to 8 s, after seed 3 had failed | **Was weaker.** Restored (`01a1e23`), as it had been for the other profiles (`0f34967`) |
| The documented client, which the greedy profile and the benchmarks use | It calls every gateway, and its window fell from 8,192 requests to 4,096 (`3989ead`) | As strict for fault tests, whose load never fills that window. **Gentler in the overload benchmark,** so figures from before and after are not of one load |
| The search of memory for keys | It skips anonymous pages that are neither in memory nor in swap (`1708019`) | As strict. Those read as zeros, and the search must still find each node's own secrets |
| Tests on real processes | They take all the descriptors allowed (`1708019`) | As strict. The test of running out still holds its replicas to 1,024 |
| The state machine's check that dust never overdraws the reserve | With prices on it excused every gift, and every coin after an amendment (`803bb18`, `b1044ce`) | **Was weaker.** Now only the two tests about such dust are excused, and never for a deposit that paid today's prices (`1c095a1`). Crumbs are still excused there: in 4 of 1,500 seeds, one that held priced deposits was left, with fees at or near their maximum |
| The history checker: a gateway lists every deposit | It excused whatever came before the gateway's own `history_after` | **Was weaker.** It now excuses only what a bookmark explains (`1c095a1`) |
| Both checkers: prices, books, authority and the log's clock | They follow amendments, transfers, releases, and the fees for pieces and for deposits without a memo | As strict on the old profiles. An exact price became a narrow range, since the books move within a block |
| The second checker: `fairness.doubtful` | After it had failed, it came to allow one more entry in each block | **Right, but blunt.** That is the documented top-up. In one run the flood took 1.07 sixteenths of the budget, and 1.77 would have passed |
| The second checker: `disks` | Of a snapshot that is a replica's plus a signature, it searches the last 95 bytes (`c1d4eef`) | As strict. A replica's bytes were always left out |
| The second checker: `lean`, `retired`, `backed` | It forks below the deposit, and knows of coins that are left | As strict. What is left must not have been worth a sweep |
| The greedy profile with four signers | After it had failed, `min_ready` went from four to the three honest members (`fbe256a`) | The test was wrong, since that veto is documented. Every honest proof is still needed, and larger committees keep the usual value |
| False attestations | The fingerprint has 4 bytes, where it had 8 | As strict. It is the whole field |
| Forged snapshots for a wiped node | Three kinds of trust gave way to bookmarks (`3f5f419`) | As strict. The same forgeries meet the fetch and the bookmark |
| The queue of requests | Three unit tests went with their mechanisms (`2872738`), and a refused request may also be proven expired (`46c58b1`) | As strict. Attacks on real processes replace them, and a paid request still has one provable fate |
| The recorded log | It has a digest of every test's history, in place of one script | Stricter. But it can now be overwritten, so a reviewer must notice that it changed |
| The upgrade, and a replica in a new volume | Both are new. The first now waits for `motion check` to pass (`007010c`), and the second opens each volume with the last one pruned | Their assertions stand. The upgrade prints its longest wait, and asserts that every request is paid |
| A scenario's withdrawal, and the replacement of every replica | Each had a race. One now waits for its gateway to read as far as the acceptance (`6ec4335`), and the other for it to be ready (`d9ec6fa`) | The tests were wrong, since a gateway answers as of its own position. With one gateway, the withdrawal must still be listed at once |
| Hung coordinators, the simulator's orphans, children's inputs | The fault came too late, and two checks had been eased | **Were weaker.** Restored (`e2cf289`). That commit was read too, and loses nothing |
| A payout's submissions | The count was printed, and not asserted | It is asserted: at most 8. Every other figure that a test prints has an assertion, or a limit that bounds it |
| The planner's overhead, and an oversized payout with flat fees † | 26 vB where it was 25, and three blocks where it was one | **Still weaker.** They are [the price of two outputs, and of flat fees](08-raising-a-fee.md), which real coins may not use |
| The log's floods, thin links and rejoining † | Limits are in bytes, and markers and receipts are gone. A control entry passes a full queue of 8 MiB, where it was 16 | As strict, for the budget that replaced those mechanisms |
| The gateway's connections, the signer's job queue and floods † | Fewer are let in, and the attacks ask for the most that is allowed | As strict |
| Hostile ledgers and the signer's tests † | They set a patience of 3 blocks, which was a constant, and `max_fee_rate` 30 | As strict. The default patience has a profile of its own |

## The fees of rules 3, read again

A second reader, who had written none of it, read the state machine's new fees, and compared its tests with those of `e6a74625`: 103 names had gone, and 69 tests had changed.
No real process was run for this. The new tests are in `rises.rs`, unless another file is named.

| Finding | Fix |
|---|---|
| A spike that outlasted the patience spent a thin reserve on merging, sweeping or writing off some of the small coins. With 5,000 coins and 0.2 BTC, 90 sat were left, and the handover did not end when fees fell to 5 sat/vB | Work waits while the reserve could sweep the key's coins at the lowest remembered rate, but not at today's. Keeping back their cost at the usual rate was rejected on paper: where fees swing widely, that is no cheap rate |
| Sweeps of small coins borrowed all that may be borrowed, were overtaken, and waited for cheap fees. A coin of 10 BTC stayed under the old key meanwhile, for up to the whole patience | A sponsor may raise them at once while that key has a valuable coin free, and none on its way |
| A depositor paid for a giant's pieces in the calm, and withdrew a little in a spike. The payout cut its change up at that day's bid, which cost the reserve 0.04 BTC, and could be repeated with each spike | Above the usual rate, a payout cuts its change only if the vault is out of shape |
| Without seasoning, `abandon` passed no stranded payout, and their epoch never retired. The conversion also forgot what rules 2 had forsaken, so that retirements waited for it again | Both are back, as one derived flag on a flight. No committed state of rules 2 has a forsaken flight, so that half of the fix is untested |
| An account that makes requests lack coins still ended all waiting, and so could spend a thin reserve in a spike | Left at first, and since fixed: [bug 193](bugs/193-a-lack-of-coins-spent-the-reserve.md) |

By reading, nothing was found in the sums of prices, batches and parts, in the reserve's bounds, in `disburse`, in the memos or in the derived index.
After the fixes, the random histories passed on seeds 5000 to 5299, and so did 1,241 of CI's runs of the simulator and the tests of `bench vault`. The benchmark's year was not run again.

| Tests | Verdict |
|---|---|
| The 16 or so tests in `children.rs` of sweeps and moves that fees overtake | **Had no replacement** beyond the random histories: none had small vaults, held deposits, two old keys or a retired key's undone sweep. They are back. Where the reserve cannot pay, they now demand the alarm, and an end after a top-up |
| The floods in `cover.rs` | **The replacement was weaker:** it had no small blocks, and no flood of deposits. Both are back. **Still eased:** deposits that paid for 50 sat/vB and are swept at 500 wait for fees to fall |
| `lost_deposits.rs` | **Eased without need,** and restored, with random histories in `chaos.rs`. The loss is now paid in before the sweep, which no longer overdraws the reserve. The test of a stranded transaction's child has no subject |
| `known_bug_09` | **Not as strict.** It passes with a margin of 1 s, and a plain devnet has 0. So the fault stays there, though on no network with money |
| `known_bug_14` | **Eased,** from an empty reserve to `sweep_cost`, and fairly: the other case is bug 10 |
| `known_bug_17` | As strict for real networks, and the histories are harsher. Descendants in the mempool are not in this world. Without seasoning a stranded payout is still never paid, and no expected failure shows that any more |
| `known_bug_57`, `100`, `107` and `114` | As strict or stricter. Those of 100 and 107 are in the signer's tests, with the stand-in's mempool |
| `an_owner_of_the_whole_vault…` | **Eased,** from no loss to 30,000 vB for each halving of the vault. Only an opening balance can do that, and only once. A depositor must still cost nothing, in the test beside it |
| `a_giant_deposit_is_not_cut_up…` | **Eased:** it no longer shows that a split was tried |
| The open batch that changed a lost coin for a good one | **Eased,** for regtest without seasoning only. It took a batch that stayed open through a halt and a vote |
| `ckbtc_no_payout_outgrows…` | It lost its refusal of too many coins, which `parts.rs` has. Entry 47 does not say so |
| The tests of bids, handles, prepayment, crumbs, spikes and the limits on children and merges | Their mechanisms are gone. What they promised is in `hooks.rs`, `parts.rs` and `reshaping.rs`. That world's sponsor is ideal, so no test here shows that a real one bids enough |

## Turns, sponsors and their checkers, read again

A second reader compared the fault tests of the signer, the simulator and both checkers with those of `e6a74625`, and with the lists in [49](49-signing-in-turn.md) and [53](53-checking-the-new-fees.md).
Only tests in virtual time were run. The checkers were read and not run.

| Change | Verdict |
|---|---|
| Bugs 30, 92 and 107 | The same faults and limits |
| Bug 43 | As strict. With the rule of turns taken out, it fails, with the payouts mined at 8 and 5, and so does the test that asks by hand |
| Bug 100, and a large payment under a rise: one block became three | Forced, since nothing is prepaid |
| Bugs 17 and 94 pass only after mempools expire | Weaker, as the design intends. The delay keeps its expected failure |
| Bug 48 | The same seeds, without the excuse. It rests on an expiry of 30 blocks, where Core's is 2,016 |
| Bug 49 | **Not fixed, and now without an expected failure.** Its seed passes by luck, and any change of timing may fail it again. We searched for no other seed |
| `regions.rs` gave each member a node | 110 ms cannot be kept, since a quorum must see the node's verdict. But ten payouts a second with a shared node had gone untested there. **Restored**, at 500 ms: 424 in the first 3 s, and 318 in the next 20 |
| 21 liars of 64 | **Added** those who hoard signatures (764 ms) or spoil answers (12 ms), and liars together with one distant node (3.5 s, and no more in a longer run) |
| The idle liar's 250 ms | Forced: a turn is 183 ms, and payouts come every 100. **Restored** the shared node for lone payouts, at the old 200 ms |
| `one_member_whose_node_takes_submissions_is_enough` | It had lost its check that payouts go on, which was not listed. **Restored** where one node takes them |
| The counts of submissions, and outside `resent` | Forced. Each member now submits once, and the seven repeats are as before |
| Outside, `turns` and `batched` excuse a batch whose old key has fewer than t members present | Not listed. It is the protocol's rule, so that custodians can pass that batch. The checker works out presence from the log by itself |
| Simulated clients wait for the vault's first coins or flights, in every profile | Not listed. Coins now always season. So those seeds send nothing to an empty vault |
| `plant-bugs` tries 3,000 seeds for each bug, where it tried 1,000 | Not listed. It allows a rarer catch, and excuses no fault of the system |
| The history checker's order, parts, prices and reserve | As strict or stricter |

Attacks on the sponsor found bugs [127](bugs/127-a-wallet-locked-in-a-sweeps-child.md) and [128](bugs/128-a-sponsor-on-a-stalled-node.md). By reading, we found no way to reorder payouts through `relayed`, `Signed` or a false `OutOfTurn`, to pass the sponsor's cap, or to get its key into a log. Two things remain:

- Requests that wait for their turn are all looked at in each step, which [18](18-what-a-peer-may-ask.md#one-call-at-a-time) had ended for other calls. They mostly wait 300 ms and not 5 s, and a peer has at most 64. Their cost was not measured.
- A node without an estimate no longer reports its mempool's floor. If most nodes have none and their floors are above the bid, a payout is refused and gets no child until estimates come. That is [bug 129](bugs/129-no-estimates-and-a-high-floor.md).

## CI, the upgrade's tests, memos and the last fixes, read again

A reader who wrote none of it compared `a1c3eba7` with `e6a74625`, and ran nothing.

| Change | Verdict |
|---|---|
| CI's checks | Every command, seed, count and limit is still there. **Milder in two ways:** fewer tests and chaos runs share the processors, and on a large machine the lanes `nodes`, `outsiders` and `scale` keep their files in memory, where a sync costs nothing |
| CI's verdict | A step that fails or times out fails the run. **A lane that dies does not:** `side_by_side` reads only the last small lane's status, so steps that never ran leave the exit code 0 |
| CI on a small machine | A fresh clone lacks nothing. The limit of 45 minutes for a step is new, and was never tried on two cores, where the tests with their build once took 59. Below 32 processors all runs in turn |
| The upgrade's test | The same faults, load and check of the ledger. **Weaker in two ways:** no old client or old `status` is used after the vote, even on the way to the imagined release; and a call that never answers has no deadline. `rules-2.tar.xz` holds only files of `e6a74625`, unchanged |
| Memos | They follow the protocol's table. Blocks of version 2 keep their digests: the old reading is the same function, and `Flaw` encodes as the flag did. **Any `OP_RETURN` with a push of 76 bytes counts as a malformed memo,** since it begins `6a 4c 4c`. Beside a good memo, that holds the deposit |
| `chainflip_6063` | Its old transaction is ambiguous now. It still credits several outputs to each of two memos, and `memos.rs` has the two cases that it lost |
| BIP 445, draft 0.14.1 | Right: the byte is 0 exactly if `g · gacc` is 1, and stands between the key and the message. The vectors are unchanged copies |
| `known_bug_44` and its control | As strict. Both try each value of that byte, so the control cannot pass by a wrong guess, and the bug's test shows that the attack still works |
| Bug 125 | Sound. Only an activation under version 2 relieves, and nobody can make one now |
| Bug 126 | Sound. To bring the old rule back takes a proven fork |
| Bug 129 | Liars alone still move nothing. It has a cost: without estimates the rate stays at the highest floor, even above `max_fee_rate`. Floors also count as known estimates, so each rise restarts the wait of the alert for an unknown rate |
| `log_stalled`, and a gateway's start | Sound. Only certified blocks end the alarm, and f replicas can neither start a gateway nor keep it from starting |
| A dead key's batch | Sound. A member that an old key cannot do without can close a batch early by falling silent for `presence_ms`, but could as well refuse to sign. The test has the release's one round of votes again |

## The attacks on `7ebe2eb`, tried again

A review of `7ebe2eb` left a rough script or test for each attack that worked. A fix can make such a script pass by making its attack impossible to
send, so each row also says whether the attack still took place. Each ran once, on real processes at `d9ec6fa`. Those marked ‡ ran on a build from up to
half an hour before it, on a crowded host. Where a script was stale, the row names the test that makes the same attack. Those passed at `d2da8d7`.

| Attack | Did it take place? | Result |
|---|---|---|
| A member of 16 floods the log to block its own expulsion | Ported, since equal entries are now one. 29,244 junk entries were answered as final | It was expelled, and every withdrawal was accepted |
| A member floods links of 100 Mbit/s ‡ | Ported likewise. 7,717 were answered as final, and 158,357 refused | The longest wait was 0.6 s |
| An outsider aborts ceremonies with false receipts ‡ | **No:** receipts are gone. The greedy profile's outsider stalls feeds instead | The key activated, with seven signers, which proves nothing |
| 500 requests a second at 20 Mbit/s abort a ceremony of 64 ‡ | Yes | No abort, and nothing refused. **Waits reached 96 s,** since that link is sure to fit only 190 a second |
| A lying replica beside a restart | Stale. `a_restarted_replica_votes_again_although_only_a_liars_empty_blocks_become_final` | Passed |
| A gateway always says `overloaded` | Yes, 3,014 times | None of 3,001 was refused |
| An account with 1 sat fills a gateway | Yes, at 935 requests a second | All 100 honest requests were accepted |
| Verdicts and reports copied from another start, or from an altered snapshot | Stale. `federation`'s `basis` tests, and `a_signer_starts_only_from_a_snapshot_that_it_has_signed` | Passed, but not on real processes |
| False blame, false proofs, an expelled member's pings, and calls that wait | Stale. `an_abort_that_liars_cause_unseen…`, `a_false_proof_is_the_last…`, `an_expelled_member_cannot_slow…`, `nothing_behind_a_call_that_waits…` | Passed. They count work, and processor time was not measured again |
| A new passphrase changes a key file's owner | Yes | The owner stays |
| 172 coins less 330 sat, in a handover | It is accepted. `no_amount_leaves_a_payout_without…` tries the exact amounts | The longest wait was 1 s |
| A depositor turns the vault young | Yes, until its own credit is all young | All 150 honest requests were accepted within five blocks |
| A handover shreds batches | Yes | 300 requests made 5 payouts |
| Fees ripple, rise once, or are outbid by our own backlog | Yes | 671 withdrawals cost the reserve 0.002 BTC, packages paid 1.8 times the market, and the backlog left the reserve richer |
| Held deposits are moved in every handover | Ported, since a move now joins coins | 600 deposits became 15 coins |
| A jump in fees meets a small reserve, in `bench vault` ‡ | Yes | None was refused or late |
| A payout with little change is evicted in a handover, with blocks 30 s apart | Yes | The longest wait was 11 s. **50 of 489 requests were deferred** as `coins_in_flight`, which is not explained. An earlier run had none, and nor had one with ordinary change ‡ |
| A recipient pins 40 payouts | The ledger refuses the large pin, so the script tries small ones | The key retired in 13 blocks |
| Three rules change behind the recorded log ‡ | Yes | Its test fails, as it should, because the tests that it plays do |

## The promises under rules 3

A second reader, who wrote none of the product, compared [the list](../lab/outside/PROMISES.md) and the README with those of `e6a74625`. [The entry on the checkers](53-checking-the-new-fees.md#promises) has the rows that the fees restated.

| Id | What changed | Verdict |
|---|---|---|
| P1 to P3, P5, U1 to U3 | No word | Kept. U2 and U3 lose their exception for bug 1, and C1 is stronger than U1 |
| P4, B9, B11, M13 | A funded sponsor; t signers of the active committee too; small coins wait | As designed. Bug 129 was a further exception to P4, and is fixed |
| M1, M3, A10 | Hooks and parts | As designed |
| A8, A16, L1, L2, L6, M21, R1, R6, R12 | A block counts once it is confirmed, and a fork ends no node | As designed. A8 had changed unsaid (bug 124) |
| M4 | "Sent straight after" had become "decided within 2 s" | Weaker on a slow log. The old words are back, since docs/api.md still has them |
| M14 | One withdrawal can take 1,650 coins, where it could take about 1,700. Requests are also deferred while payouts fill two thirds of the patience | **Weaker than designed,** by 3% and by one more cause of deferral |
| R3 | A rotten batch of a signer's records is not replaced | **Weaker than designed.** The old words are back, with the gap G13 |
| B4, M8 | Deposits with ambiguous memos are held, where some were credited | Intended, and now in the gap G3 |
| B7 | Its note on stranded payouts was deleted | True only off regtest, which it now says |

The check was changed from the documents. It took the names of JSON fields from the code. Every check and falsification is kept, and these are new: C1 to C3, C5, F1 to F7, L2 and R10, with sponsors' faults, pins of hooks, a lost provider, and three more faults in `amnesia`.

| Check | Now | Why |
|---|---|---|
| B7 to B9, A10, M1 | Each part counts. The parts of one withdrawal may come in any order | Parts |
| M1, M10, M11, M9 | Allow exactly the hook. A move is owed from 124 vB and a hook, where it was 111 vB | Hooks |
| M13 | Leaves out blocks that come while both sponsors have failed, and 3 s after | It assumes one |
| M14 | `awaiting_signatures` needs two unsigned turns on the log, where it needed 39 payouts or 3,584 coins | The rule changed |
| A8, and all that asks what clients had seen | Leave out answers that are marked `unconfirmed` | Bug 124 |
| `market` | Doubles fees at each sponsor's child of a sweep, where it did at each of the vault's | Sponsors |

## Reviews and runs

*The full check* means the following, run once each by a second reader on hosts with 8 vCPUs: the second checker at 43-of-64 and at several
small sizes, its check of the interface, 45 small and 8 medium chaos seeds, a dozen or more full ones, 10,000 simulator seeds and 16 sieges.
From its second time it also includes the tests with 64 signers and liars, and ten minutes of each fuzz target.

| Commit | What was done | Result |
|---|---|---|
| before `b39197c` | Review of the state machine by a second reader, with random histories | Seven bugs. Of 400 histories 98 were stuck for ever before the fixes, and none of 12,000 after (`fc1a7b7`) |
| `d30f084` | 10,000 simulator seeds and 16 sieges | None failed |
| to `91d8f6c` | The second checker's first nine runs, two of them at 43-of-64, and a reading of seven changed tests | All 38 clauses held, once three mismatches with the documents were mended. The tests were as strict |
| `98fa72d` to `f07d2e8` | Four chaos campaigns, with 9,278 faults | 357 of 362 runs passed, and none broke a promise |
| `98fa72d` to `a91c859` | The test with 21 lying signers, 30 times on 8 vCPUs and twice on a very busy host | It **failed** to retire in time in 5 of the 30, and once on the busy host ([details](20-scheduling-sweeps.md)) |
| before `c74f089` | Review of the nodes and the cryptography by a second reader | Six bugs, none in the cryptography |
| `423d709` | The full check | Full seed 42 **failed** to retire in time. One changed test was weaker |
| before `cefe93a` | Review of the edges by a second reader: the log, the gateway, the operator's commands and the ledger's model | Seven bugs, and four more once its suspicions were tried. Ten other suspicions were disproved |
| after `4f86148` | Seven chaos runs on the new relays, at load averages up to 340 | Small 2 and 3 **failed** to restart a replica |
| `f779fcb` to `9d2f7ea` | Nine handovers on 74 machines, to look for regressions | No promise was broken. With a power loss after each of three approvals, the longest wait was 3.3 s |
| `f779fcb` to `540467a` | Every changed test read by a second reader, and the second checker extended to 52 clauses | None of 370 tests was gone. Two had become weaker and one was wrong. All runs passed |
| `866a471` | Review of all code that holds coins, by a second reader with liars and the network at once | Ten findings, most of them ways to freeze. No way to steal, to spend twice or to learn a share |
| `866a471` | The full check | Full seed 403 **failed** to retire in time, and simulator seed 7654 **failed** by the test's own fault. Three passes had under 20 s left |
| `423d709`, `866a471` | Six new full seeds on both commits | Seed 605 **failed** on the older. The newer was faster on five |
| `99a2f19` | The full check | Full seed 407 **failed** to retire in time, on a host half as fast as the others |
| `866a471` | A newcomer founded a federation by hand, and followed 13 entries of the runbook | The books balanced. One command failed, and one entry left out the worst case |
| before `34d404e` | The test suites, repeated for an hour at load averages of 150 to 750 | Six runs **failed**, for four bugs of ours and one collision of ports |
| `866a471` to `470990f` | Review by a second reader, with mutations of the changed tests | One bug, and one looser limit |
| `470990f` | The full check | Nothing failed. Each of 21 full seeds had 95 s or more left, and the median time to retire fell from 132 to 70 s, but partly because no host was slow |
| `470990f`, `af8bff1` | Full seed 407 on 4 vCPUs, 13 times | Four **failed** to retire in time |
| `6422f56` to `a5b84ee` | Review by a second reader | One defect, and three tests that were a little looser |
| `88af1ab` | The full check | Nothing failed. Each of 24 full seeds had 114 s or more left, but no host was slow |
| `ecc9dcf` | One signer of five upgraded under load to a build with other rules | [It was named and stopped](06-rules-and-attestations.md), and every withdrawal was paid |
| `42e66cb` | The follower's tests, twice, at a load average of 260 | 9 of 22 **failed** in the first run, whose output was lost. We suspect a replica's `syncfs` |
| `f6a4078` to `8d022f7` | Review of the key handling by second readers: escrows, checkpoints, the meter, attestations and key files, with 2,000 random hostile ceremonies | Four bugs. No way to freeze, steal or veto a key |
| `fa41f45` | The ceremony's tests among liars at a load average of 250, and three fuzz targets | With 21 silent members it **failed**, at 38.5 s of the 30 allowed. With cheaper checks it took 9.4 s (`663ed2a`) |
| `8d022f7` | `bench handover --flood 21`, six runs | **None ended** within 80 s ([details](18-what-a-peer-may-ask.md)) |
| `453ec3f` to `8b38746` | The hostile ledger's profile | 30 of 60 simulated seeds and 3 of 3 real runs **failed** on the old planner, and it found seven bugs in the new one |
| `8ec32e3` to `789142a` | The same profile after each change to the children | 18 of 300 seeds **failed**, then 7 of 300, 1 of 600, and none of 600 |
| `789142a` | Five mechanisms of the children switched off; the second checker | The six tests for them failed, as they should. One clause **failed** by the checker's own fault |
| `99cf3d6` | Every scenario of `bench vault`, five seeds | Nothing was refused. Two fee markets had 3,514 and 58,210 late withdrawals, and none after `789142a` |
| `6947647` | 1,500 hostile simulator seeds, 8 hostile chaos runs, the planted bugs and the second checker | All passed, and all 24 bugs were caught |
| `bb73293` | 800 simulator seeds on thin links | All passed, once liars' own links were exempt |
| `09093a5`, `6946dc3` | Chaos on thin links | Seed 3 **failed**. After the fix, seeds 3 to 7 passed |
| `75dc6b0` | The log's tests at a load average of 235 | `readers_on_a_thin_link_take_each_block_once…` **failed** once, and its output was lost. We guess that `8465836` mends it |
| `c326060` to `658259b` | All tests, eight times as work landed | Four runs **failed**. Five tests were mended. `thorchain_q00t…` met `catching_up` once on the overloaded host, and we did not look further |
| `db7eec5` | Review of the planner, dust, seasoning, children and the relayer by a second reader | Five bugs, and one left. After the fixes, 1,000 simulator seeds passed (`5478414`) |
| `a1e6e5d` to `42b0255` | Review of the arithmetic by a second reader, with single-stepping, timing tests and 5,000 differential rounds | No wrong result, and no leak: the largest t was 2.2, against 14.1 for the control. One bug under an injected fault |
| `1017c5b`, `42b0255` | Seven chaos runs with mixed arithmetic, and four fuzz targets | All passed |
| `c29ddb4` | Review of thin links by a second reader: the log's window, backoff, the client and the racing leads | Six bugs. No wrong answer, and no unbounded memory |
| `c780bb3` to `658259b` | Every changed test read by a second reader | Classic seeds draw the same faults. The load's client was gentler, and was restored. Sixteen tests went with their mechanisms. Some checks are looser, as the new rules demand: the hostile profile allows for orphans, and the second checker for unconfirmed dealings and top-ups |
| `0f34967`, `8641c47` | The restored client, and the second checker's changes, read by a second reader | As strict, but that two clauses pass over coins that are left. One checks instead that they were not worth a sweep |
| `c007487` | 1,000 simulator seeds on thin links | Seeds 26 and 830 **failed**. After the fix all passed, with 900 of the other profiles |
| `658259b` | The second checker's new profiles | One run ended on the checker's own mistake. `hostile` seeds 1 and 2 **failed**, with 51 and 39 late payouts, and then again on two wrong clauses |
| `da77d05` | The second checker, ten runs | `lean` seed 3 **failed**. After the fix (`c23fc24`) all three profiles and the interface passed |
| `ce82b2c`, `c23fc24` | The second checker's `hostile` seed 64 at 43-of-64, twice | **Both were cut short,** to free the machine. In the first the log stood still for 58 s, probably through the checker's own relays. In the second, ten clauses could not hold on the cut record, and the rest did |
| `75b6bd0` | The same, to its end | All 71 clauses held. The longest wait was 40.7 s |
| `a2cc236` | Full seeds 42, 403 and 407, on 4 vCPUs with IFMA and on 8 without | All six passed. The longest wait was 72 s |
| `a2cc236` | 21 handovers on 74 machines in four regions, under faults | No promise was broken, and nothing was refused. Eight missed their target for the wait |
| `c23fc24` | All tests on two vCPUs | All 640 passed, in 11.5 minutes |
| `a2cc236`, `f0a6483` | `.ci/run` | Passed, in 1,422 and 1,426 s |
| `b45ad23` to `5dde52a` | The simulator's hostile ledger, after each change to the children | 1 of 300 seeds **failed**, then 1 of 2,000 (1143: an eviction was shown late, and not again after the relayer was rewritten), 2 of 1,500, and 2 of 3,000. At the default patience none of 1,000 did |
| `f1e6118` | The review's four attacks with copied statements and altered snapshots, on real processes, once each | None worked. Three still took place; in the fourth the signers deleted the false snapshots, so there was no verdict to copy |
| `a53f006` | The bulletin's fault tests, on the first version of the budget | The flood test **failed**: a leader's first block had earned nothing, so a bulk entry went before a control one. A new bucket now starts full |
| `03df5aa` | The new [greedy profile](30-greedy-parties.md), on the old log and gateway | **Failed,** as it should: 238 of 5,661 requests were accepted, and the ceremony aborted |
| `1d7a223` | The greedy profile, in 17 runs of its parts and of the whole, and 200 greedy simulator seeds | No promise was broken. One run was cut short at 110 s. With all five greedy, the worst 5 s p99 **missed** its target, at 21 times the control's |
| `55a6e5d` | 852 further random histories, with and without seasoning; the second checker's hostile ledger | Two histories **failed:** a write-off waited for the reserve's floor (753, mended), and the test took an unsigned move's output for a coin (418). Two clauses **failed** since the checker lagged the new rules |
| `a0d10b6` to `5f80f13` | The signer's new scheduling: 1,300 simulator seeds, full chaos seeds 39, 42, 403 and 407, medium 103, thin 1, hostile 1, and the planted bugs | All seeds passed. One planted bug was **not caught**, because the new rebroadcast also sent the evicted payout; it is now planted in both places (`2605581`) |
| `9e99a62` | The tests with 21 liars of 64, four at once on four cores, by mistake | Three **failed** at a load average of over 500, and the run was cut short. One at a time on the whole host, those three and a fourth passed |
| `9e99a62` | 300 simulator seeds, and the second checker with its tampering | All passed |
| `5eb6746` | The gateway's tests, twice | The first run **failed** on a busy host, and its output was lost. The second passed, as did four more of the two tests that prices had changed |
| `316ca67` | 300 simulator seeds with prices, eight planted bugs in them, and the second checker's interface | All passed, and all eight were caught |
| `c1d4eef` | The second checker, judging young credit, on a badly overloaded host | `lean` passed. `hostile` **failed** one clause of 73: a pinned payout took over three blocks, since the profile had not set `fee_patience_blocks` to 3 |
| `7f34706` | The greedy profile, seeds 1 to 3 beside their controls, at a load average of 180 | The controls passed. All three greedy runs **failed** with an aborted ceremony, [probably for lack of processors](30-greedy-parties.md#on-a-busy-host). Seed 1 passed by itself on two vCPUs |
| `7ebe2eb` to `e2cf289` | A second reader went through every changed test, checker, client and CI step, and planted 10 defects: in the log's budget, its fair queue, rejoining, the takeover of sweeps and merging | Each was caught, but one only by a new test and not by the old one that is named for it. No seed's script and no CI step was lost. The findings are above |
| `ad716ad` | The signer's 98 tests with `max_fee_rate` back at 500, where they now have 30 | Seven **failed** on their counts, since the tiny vault's payouts then take five coins. With 30 they take one, as they always did, so it stays |
| `026f6e5`, `7204c0d` | Thin links, seed 3; the greedy profile with only the gateway, the account or the outsider, and its control. By the author, on four busy vCPUs | All passed, with a worst 5 s p99 of 472, 908 and 520 ms against 503. A debug build with all attacks at once passed too, but was starved, and its longest wait was 99 s |
| `97add97`, `7204c0d` | Overload by 24,000 requests a second, three runs each | Every request was paid. The worst second [missed its target](23-client-and-overload.md#with-the-window) in all six |
| `473bdf4` | A hostile review of the money: 3,000 seeds of the hostile ledger, and about 900 random histories of extreme amounts, deposits, rates and handovers, with prices and without | No seed failed, and no history panicked, unbalanced the books or left a withdrawal unpaid. One left the reserve poorer in an unchanged market, and seven did not retire (see the findings). Seeds 1481 and 2789 had shifted, so they were replayed at `5dde52a`: both **failed,** and both pass with the fixes |
| `7f34706`, `4fc2245` | A second reader's attacks on the new log, with the older attacks brought up to date, once each on small devnets | Two new ones **worked**, and a third in the queue's own test; they are the last findings on the log above. No older one did: a member's flood (16 and 7 signers), a lying gateway, an account that fills a gateway, a vetoing replica beside a restart, an altered snapshot, and statements copied from an earlier start. The greedy profile passed, with a worst 5 s of 3.4 s on a busy host |
| `8788289` to `2a9590f` | The same reading of the last changes. Four of the defects were planted again in the mended queue and rejoining, and 500 hostile, patient and priced seeds were run | All four were caught, and all seeds passed. No test was loosened. At full size, thin links now get the longer deadline that founders would derive: 70 s at 20 Mbit/s |
| `638cfbc` | A second reader read the change to how `lean` loses its deposit | It is as strict: the fork is as deep as before, and no block can now come between it and the deposit |
| `7828388` | The second checker, by a second reader who listed the promises anew, at load averages of 30 to 90 on 32 vCPUs | The default profile (57 clauses), `hostile` (73, the pinned payout among them) and `lean` (38) passed with their tampering, and so did the interface (132) |
| `7828388` | Its new profile `priced`, four runs as it was written | Every price matched the documents. The first run **failed** a new clause by 0.2%, which had left out the documented top-up from a leader's savings. The second **failed** on a mistake in the script, and the third in one falsification. The fourth **failed** on the stale quote above |
| `d132200` with `5ccb37e` | The second checker at load averages of 50 to 165: the default and `priced` seed 2 on two cores each, `priced` seed 1, `hostile` seed 2, `lean` seed 2, and 43-of-64 | `lean` **failed** two clauses: its own miner slipped in a block, so the deposit was never lost. With that mended (`638cfbc`) the same seed passed. The rest passed |
| `fe0fad2` | The second checker again, after the last fixes, at load averages of 25 to 75: all four profiles with their tampering, the interface, and 43-of-64 | All passed at the first try. The longest wait from acceptance to the ledger was 12 s, under `hostile` |
| `ca1c316` | `lab/chaos greedy 1 1`, which then had four signers | **Failed:** the first ceremony aborted, and named the greedy member alone. The test was wrong. With four signers `min_ready` is four, so a member whose proof is false, or stuck behind its own junk, may abort its own rotation, as SECURITY.md says. We first gave it seven signers, but a second reader saw that signing could then spare an honest one. It keeps four, and that rotation now needs exactly the honest members' proofs |
| `4ac3118` | The same after one more change to the rules, at load averages of 160 to 260, without 43-of-64 | The default profile, `lean`, `priced` and the interface passed. `hostile` was **cut short** before it was judged, and was not run again. Its log had **stood still for 147 s** from the moment of the split, and then everything settled. No replica answered even itself or our own calls, which all pass the checker's relays. So the likely cause is the relays' search of `/proc` on the crowded host, but **that is not shown** |
| `e2ab960` | `lab/outside/run --tamper --profile hostile` once more, on an idle host, to see whether that stall was the system's | All 73 clauses and their tamperings passed. That fits the relays as the cause, but does not prove it |
| `fe0fad2` | The greedy profile on an idle host: seeds 1 to 3, four runs of its parts, and seven controls | All passed. The worst 5 s p99 **missed** its target, at 2.8 to 5.2 s against 0.45. One control had [a wait of 12 s that is **not explained**](30-greedy-parties.md#with-the-smaller-budget) |
| `7ebe2eb`, `fe0fad2` | The default handover on one host, three pairs | All were correct, and nothing was refused. The waits' ranges overlap, and [overhead **rose** in every pair](26-measuring-waits.md#earlier-series-on-one-host) |
| `fe0fad2` | `bench vault --reserve-btc 10`, five seeds: `year`, `quarter`, `hostile-clients`, `outbid` and the nine of `fee-market` | All were correct, and no honest request was refused or late. The table is as it was at `2605581`. It was not run again after the rules changed in `4ac3118` |
| `fe0fad2` | 19 handovers with a machine for each node in four regions: delays, floods, thin links, and a paused or killed replica, gateway or payout lead | No promise was broken, and nothing was refused. Six [**missed** their target for the wait](27-real-machines.md#on-the-byte-budget). One signer's machine was lost before the last, and we do not know why. A twentieth run, at 20 Mbit/s without that signer, **timed out** after 150 s of founding and funding, and was not repeated |
| `e2ab960` | `.ci/run`, whole, on 32 vCPUs with most dependencies already built | All passed, in 25 minutes. An earlier run at `ca1c316` had failed on thin-links seed 195 and on the greedy campaign, both of which have rows above |
| `bc88275` | `.ci/run` from a fresh clone | **Failed:** the test of nonces ran out of file descriptors. The test beside it, which searches paused nodes for keys, had used them up. Since `mimalloc`, each node reserves a gigabyte, so the search kept the nodes paused while its clients' calls piled up in its relays: 5,356 descriptors after 24 s in a rerun. It now skips pages that were never touched, and the whole test takes 8 s and 990 descriptors |
| `1708019` | `lab/chaos thin 1 18`, with the client that hardly backs off [restored](23-client-and-overload.md#does-it-still-stand) | All passed. The longest waits were 6 to 35 s |
| `b64d3ce` | The profile `braked`: 600 simulator seeds, `lab/chaos braked 1 3`, and eight planted bugs | All seeds passed, and all eight were caught. The first try of the three real runs **failed** at their start, because the harness looked for the key of a twin that did not exist yet. Their longest waits then were up to 54 s, with pauses and the limit on top of the faults |
| `b64d3ce` | The dashboard through a pause, and the API against its schema | **Failed:** the events `paused` and `unpaused` had no payload, which that check does not allow. They now carry the count of votes, and it passes |
| `1957b38` | [Proofs](42-proofs-for-depositors.md) against a gateway that tells eight lies, while all members and replicas are replaced; an audit after a theft; the example bridge, three times. Then three bugs planted together in the proofs, and two in the bridge | All passed, on two cores too. The proofs' four tests failed on the planted bugs, and the bridge's check on each of its own. A second verifier, in Python, had first **failed** on the encoding of a seal, which is mended |
| `efd81a0` | Archives, pruning and bookmarks: four planted bugs (a gateway that ignores its missing past, pruning on a short file, no check of the anchor in the archive, an audit that applies a block again) | Each was caught. A new test with an idle client **failed** first: [the pruned files stayed open](38-archives-and-pruning.md#what-failed) |
| `2872738` | The attack with free places, at a replica and at a gateway; then the log's, the follower's and the gateway's tests | Both attacks **worked** on the code before, and neither does now. The other tests passed |
| `04a4b9d` | The greedy profile, seed 1 with one handover, on four busy vCPUs | Passed, with a worst 5 s p99 of 5,830 ms |
| before `04a4b9d` | 28 runs of steady load and overload on an idle host | All kept every promise. The steady rate and [the worst second](23-client-and-overload.md#why-the-seconds-are-uneven) **missed** their targets |
| `cf28d75` to `d9ec6fa` | About 60 handovers with a machine for each node, with faults, thin links and 128 signers; a leader that shows its blocks only to the next | No run that finished broke a promise or refused a request. The trial of a standing leader **stopped the log** once, and [was removed](15-leading-the-log.md#again-on-the-byte-budget). The new test **failed** without the rule that it guards. [Several waits miss their targets](35-four-regions.md) |
| `a65bff3` | A second reader's 600 random histories with prices on: tiny, late and memoless deposits, transfers, releases of many and three handovers, half of them with jumps in fees | Every epoch retired, no withdrawal was stopped, and no young credit was available. Two with a reserve of under 0.001 BTC left a crumb, and 30 wrote released dust off an overdrawn reserve. In a steady market 63 of 300 ended poorer than a twin with no deposits, by at most a sixth of what was still held |
| `3b9c949` | The log's tests | One **failed**, since the line that it reads in a replica's log had changed. The line is as it was again (`d2affaf`) |
| `b1044ce` | Random histories with amendments: 1,500 with flat fees at `d4c9872`, and 1,000 that also amend prices and limits | The first passed. Of the second kind 21 in 600 **failed** the check that no write-off overdraws the reserve, which assumes that every coin has prepaid today's prices. It now excepts amended histories with prices on, SECURITY.md says so, and all passed |
| `5ec8d67` | Three planted bugs in the change of volume: no check of an anchor in an earlier volume, a writer that believes a void block, and no quick start. Then `lab/chaos amend 101 106` | The test of forks caught the first, and the replicas' test the last. The writer's **survived**, until it got a test of its own. All six seeds passed |
| `8f01fc1` | An attack on volumes by a reviewer who wrote none of them. 32 changes to four random replicas of eight, under load and with both timings. One old and one new replica were paused, and another was restarted, rolled back or wiped, or all were killed, within 0.4 s of the vote | The checker passed, and each next withdrawal was paid in 2 to 16 s on a busy host. Attacks by former replicas **failed** it: see [the findings](#findings) |
| `d4eac04` | Random histories that amend 15 parameters to the ends of their ranges, and at last back to usual values | Nothing panicked. With `grace_blocks` up to a million and flat fees at the end, over 100 of 1,500 seeds **failed** to retire a key in time. With it up to 100 and prices on, all 1,000 passed |
| `8f01fc1` | 76,000 hellos for unknown volumes in 10 s, from 200 addresses | The replica grew by 0.6 MB of memory, and held about 1,024 more descriptors meanwhile |
| `113036f` | The profile `amendments`: 400 simulator seeds | All passed, with 994 amendments, and with forks at each of the three blocks before a volume's last, at that one, and at the three after it |
| `c66dc91` | `lab/chaos amend 1 12`, and `bench decade --seed 1` at full length | All passed, and every request was accepted. Under chaos the longest waits were 2 to 18 s. [The decade's figures](37-upgrades-and-the-decade.md#the-decade) |
| `c66dc91` and after | The upgrade between two builds, eleven times, three of them on two cores | All passed. Requests [waited up to 4.9 s](37-upgrades-and-the-decade.md#the-test-of-two-builds), and up to 8.7 s on two cores, where we had wanted 2 |
| `c66dc91` and after | A planted bug that leaves an amended fee uncharged | The checker caught it in the simulator, at seed 5 |
| `5ea40e2` | After that review's fixes: the gateway's 18 tests, the spoilers, the log's floods, and 900 simulator seeds in five profiles | All passed. Before the last fix one gateway test had **failed,** on the alarm `reserve_low` (see the findings) |
| `dc63b70` | `lab/upgrade/run` after those fixes | The first run **failed**, because the tree moved between its two builds, and their states were encoded differently. With both from this commit it passed |
| Before `803bb18` | 1,600 seeds of the profile `priced`, and `lab/outside/run --profile priced` | The second checker passed. Seed 1320 **failed** to retire, through [a join that could not pay for its child](11-dust.md#crumbs). That is mended, and all 1,600 passed at `7a9767e` |
| `6dc8cb0` | `custody bench vault --reserve-btc 10`, five seeds of each scenario | None refused or late. `year` ends with 80.6 BTC, `quarter` 77.8, `hostile-clients` 17.8, and `fee-market` pays at most 1.39 times the market. A first run of `hostile-clients` **failed** the benchmark's own books, which had not taken off the fee of a deposit without a memo |
| `6dc8cb0` | `lab/mutants/run` | The recording caught [1,082 of 1,209](34-pinning-the-rules.md#how-we-know) |
| `c6d1d40` | `cargo test --workspace`, at a load average of 120 | **One failed.** With two gateways, its customer was accepted by one and at once asked the other, which did not list the withdrawal. We take that one to have been behind, as it may be. The test was made to wait until that gateway had read as far. That was a mistake: it had found [bug 18](bugs/18-the-past-as-the-present.md), and is now as it was before |
| `d4eac04` to `fdc655a` | The second checker's new profile `amended`, by a reader who listed the promises anew, as it was written, at load averages of 30 to 160 on 32 vCPUs | Seeds 1 to 6 pass its 88 clauses and their tamperings, with 4 or 7 replicas and 7 or 16 signers. Five earlier runs **failed** by the checker's own mistakes: two crashed its recorder, two misjudged released deposits, and one falsified a transfer where it meant a withdrawal. A trial at 43-of-64 **failed** `reads.alive` alone: after a blackout, one signer found its port taken. The recorder had not held the locks that keep other tests on the host off its ports, and now does. We did not see which process took it |
| Before `defaa07` | 38 amendments on a devnet with the timing `regions`, most with one of four replicas stopped | All took effect. With a replica down the log [paused for up to 3.5 s](37-upgrades-and-the-decade.md#why-the-log-pauses), which **misses** the target of 2 s and is not mended |
| `6ec4335` | The tests of amendments, archives, proofs and the brake, three times each and all at once, on a busy disk | **Two failed, every time.** A spare replica said that it was ready while its engine was still flushing the disk, and had not opened the peer port. It now waits for that. The other test asked a gateway whether a replica may leave while the gateway was not caught up, and was rightly told so. It now waits until the gateway is ready |
| `d9ec6fa` | `.ci/run`, whole, from a fresh clone with nothing built, on 32 vCPUs and with a soft limit of 1,024 open files | All passed, in 32 minutes |
| `bc88275`, `71b9805` | The reproduction of an evicted payout with small change, three runs of each. Its blocks slow from 1 s to 30 s as a handover begins | No accepted withdrawal waited over 18 s. In one run of the newer code, **11 of 429 requests were deferred** as `coins_in_flight`: after 168 s the old key's float was spent, and none of the new key's 646 coins had settled. So the cause is a float that was sized for blocks 30 times as quick. Three runs do not show whether that has become more likely |
| `d9ec6fa` | The second checker, by the same reader: all five profiles with their tampering, and the interface, on 8 shared vCPUs | All passed at the first try |
| `71b9805` | The same after the last two fixes, and `amended` at 43-of-64 with 40,000 coins on 32 vCPUs | The default profile (57 clauses), `amended` (88), `priced` (74) and `lean` (38) passed with their tampering, as did the interface (145). So did 43-of-64 (88), where the longest wait from acceptance to the ledger was 5.2 s. `hostile` **failed**: the log stood still for the 296 s of its split. The test was wrong. Its relays looked up each new link in turn, so links that had timed out held up live ones for ever, also those to replicas, which that split does not cut. The checker's own calls went unanswered too, and the log grew again a second after the split ended |
| `737b0e5` | `hostile` with relays that need no lookup for a neutral node, and make one for all links that wait | With 2 s added to each lookup, the old relays stopped the log in the same way, and the new ones did not. Without that delay, all 73 clauses and their tamperings passed |
| `71b9805` | A second reader read the longer mark and the audit's check of a parent | Both are sound, but `lab/gateway-checks` and one line of the protocol still had the old mark (mended in `05b2d87`) |
| `737b0e5` | The second checker's mended relays, and the cases that its older clauses gained for amendments, transfers and releases, read by a second reader | As strict as before. The relays cut the same links, and the new cases arise in none of the older profiles |
| `d9ec6fa` | 15 runs of `custody bench handover`, in turn with 10 of `7ebe2eb` and 3 of `0d1fd4a`, and seeds 1 to 3 of the greedy profile with their controls, on 32 idle vCPUs without IFMA | All kept every promise, and nothing was refused. Overhead, 128 signers, the log's bytes and the waits among greedy parties [**miss** their targets](77-earlier-series.md#on-one-host-without-ifma) |
| `71b9805`, `bc88275` | Six more handovers with a machine for each node in four regions: at 100 and 20 Mbit/s, and on slow disks | No promise was broken, and nothing was refused. One of three at 20 Mbit/s, and the newer code on slow disks, [**missed** their targets](77-earlier-series.md#a-machine-for-each-node) |
| `737b0e5` | `.ci/run`, whole, with dependencies already built | All passed, in 26 minutes |
| `d894cfd` | [The check of promises](../lab/outside/README.md), `storm`, seed 101, by a reader who had not written the code. This and the next three ran on four vCPUs of a busy host, with their data in memory | **Broke** U1 (40 of 5,579 reads; bug 18) and B14 (3 of 5 activations; bug 9) |
| `d894cfd` | The same, `market`, seed 102 | **Broke** U1 (bug 18), B14 (bug 9), and M12 and M14: the reserve fell to −0.28 BTC, and requests were refused as `reserve_low` (bug 10). M9 had no evidence |
| `d894cfd` | The same, `amnesia`, seed 103 | The log **forked** (bug 1), nodes exited, and nothing settled at the end. That **broke** 20 promises: U1, B2 to B4, B6, B11, B13, A11, A13, A16, M4, M8, M17, H1, H5, H6, L5, R1, R2 and R8. Some of those checks only lacked a final history. We did not trace each |
| `d894cfd` | The same, `calm` for 40 s, seed 104, with `--tamper` | Nothing was broken, and each of the 63 checks noticed its falsification. L3 had no evidence |
| `18886da`, with [stricter checkers](bugs/48-checkers-that-excuse-bugs.md) | CI's 3,400 simulator seeds but for the sieges of 64, and its chaos seeds but for the four at full size | All passed at the first try, and chaos refused no request |
| `dfcc567` | The check of promises, `storm`, seed 105, on a debug build | U1 held. It **broke** M14: requests were refused as `insufficient_liquidity` while sweeps were in flight (bug 41). It also **broke** R2, by our own mistake: the shell that had started the run ended while a gateway was paused, and that gateway got SIGHUP. A stopped `sleep` dies in the same way |
| `dfcc567` | `lab/gateway-checks`, with its mended and stricter checks | It passed |
| `270e45e` | The check of promises, `storm`, seed 106, on a debug build | **Broke** B14 (1 of 5 activations; bug 9) and M9: 18 late deposits could not be released. The two that we traced had moves at 2 sat/vB and no child, with fees at 7 (bug 13) |
| `270e45e` | The same, `amnesia`, seed 107 | Nothing was broken. The log stood still for at most 20 s |
| `270e45e` | The fuzz target `state_machine`, for 2,758 inputs | Nothing failed |
| `98236cc` | The check of promises, `market`, seed 108, on a debug build, by a reader who had written none of the code. This and the next five ran two at a time on four vCPUs of a busy host, and the recorder was at most 0.8 s late | Nothing was broken, with fees ending at 500 sat/vB. The reserve fell from 0.50 to 0.34 BTC. No gateway showed the first amendment for 17 s, since all were down, so the scenario carried it and its rotation four times |
| `98236cc` | The same, `market` with `--leave`, seed 109 | **Broke** M12: fees rose to 7, 24, 99, 201 and 500 sat/vB, and the reserve fell from 0.50 to −0.20 BTC. That is the open part of [bug 10](bugs/10-rises-in-fees-overdraw-the-reserve.md). It also **broke** R8, because the audit rightly reports that shortfall. M9 had no evidence: with no reserve to spare, none of 50 late deposits became releasable. Only replicas left, so the run shows nothing about signers that leave |
| `98236cc` | The same, `storm`, seeds 110 and 111 | Nothing was broken in either |
| `98236cc` | The same, `amnesia`, seed 112 | Nothing was broken. The log stood still for at most 20 s. H2 had no evidence |
| `98236cc` | The same, `calm` for 40 s, seed 113, with `--tamper` | Nothing was broken, and each of the 63 checks noticed its falsifications, 67 in all. L3 had no evidence |
| `3c1e8c4` | That reader read every change to `lab/promises` since `2738676` | No promise was dropped, and each of the four notes names its bug. Four things were **weaker**, and are mended. Any request could be deferred as `fees_too_high` or `awaiting_signatures` with no cause, which M14 now demands. B12 let a grace window grow after its last block had settled. U2 ignored a head whose `live` is above 1. B14's falsification spoiled every window and not one. The six records above were judged again afterwards, with the same verdicts |
| `98236cc` | The original cases of bugs 10 and 11 on real processes: three small rises in a handover, 30 pinned payouts, the same with a partition and no pin, and the gift of dust | All passed, and left 70,192,000 sat of 87,500,000, twice 12,166,280 of 12,500,000, and 169,946 more than before. The first script now watches a sweep with three outputs, which got both children. All 30 pins were taken, and 30 children were planned in each mode |
| `98236cc` | Those of bugs 1, 9, 13, 15 and 18: restored replicas (old disks, empty disks, and replicas alone), a cut from the ledger, a small rise under a move, a floor of 600 sat/vB and its control at 400, and a cut-off gateway | All passed, and each script staged its fault. The key activated at tip 41 with grace announced up to 23, and both deposits were credited. The withdrawal at 600 sat/vB was not accepted, and that at 400 was paid |
| `98236cc` | Eight power cuts of ext4 images under load, seed 109: five of all nodes, two of all replicas and one of three nodes | All came back within 11 s, and 292 withdrawals were paid once and in order. The control, in which `fsync` does nothing, **failed** as it should |
| `3c1e8c4` | The check of promises after the reviews' fixes, `storm`, seed 114, on a debug build. The recorder of this and the next was at most 0.8 s late | Nothing was broken |
| `3c1e8c4` | The same, `market`, seed 115 | **Broke** R1: a wiped replica voted but never became ready. That is new, and is [bug 53](bugs/53-a-rebuilt-replica-is-never-ready.md). It also **broke** M12 and so R8: over six handovers, with fees rising to 253 and then to 500 sat/vB, the reserve fell to −0.18 BTC (bug 10) |
| `5c12100` | Every step of `.ci/run`, going on after failures, on a busy host | **Two failed:** the recording of the rules, which had not been made anew yet, and the short decade, which found [bug 54](bugs/54-founders-wait-at-an-early-amendment.md). The four chaos runs at full size accepted every request |
| `41728f2` | `.ci/run`, whole, with dependencies already built | All passed, in 31 minutes |
| `41728f2` | The check of promises after the last fixes, `storm` with `--leave`, seed 116, on the release build, by a reader who had written none of the code. This and the next five ran three at a time on 16 vCPUs, with their data in memory, and the recorder was at most 0.2 s late | **Failed** A14 (11 of 1,090), by a fault of the check that was new, and [has since been mended](bugs/49-tests-that-fail-by-their-own-fault.md). A gateway ran from the bookmark at 2286 for 3 s, and gave no status before its disk was rolled back. So the check held its `archived` answers against the earlier bookmark, at 1460. All 11 requests were decided between 2015 and 2285, so those answers were right, and in those 3 s it said neither `expired` nor 404. Nothing else was broken. One signer and three replicas left. M9 had no evidence |
| `41728f2` | The same, `market`, seed 117 | Nothing was broken. With fees ending at 500 sat/vB, the reserve fell as low as 0.02 BTC, so M12 only just held. Bug 10 is still open |
| `41728f2` | The same, `amnesia`, seed 118 | Nothing was broken. The log stood still for at most 20 s |
| `41728f2` | The same, `storm`, seed 119 | Nothing was broken. The log stood still for at most 18 s |
| `41728f2` | The same, `amnesia`, seed 120 | Nothing was broken. The log stood still for at most 20 s, and the longest wait was 37 s, 27 of them in outages |
| `41728f2` | The same, `calm` for 40 s, seed 121, with `--tamper` | Nothing was broken, and each of the 63 checks noticed its falsifications. L3 had no evidence |
| `41728f2` | The demo and `cargo test --workspace`, on two cores, with the builds made beforehand | All passed. Our own limit of 21 minutes stopped the tests at the signer's, so the remaining targets ran in a second command |
| `9c38144` | The check of promises, `storm`, seed 122, on the release build, by a reader who had written none of the code. This and the next seven ran one at a time on four vCPUs of a busy host, with their data in memory. The recorder was at most 0.7 s late, but 3 s in seed 128 | Nothing was broken |
| `9c38144` | The same, `market`, seed 123 | **Broke** M12 and so R8: over eight handovers the reserve fell as low as −0.09 BTC (bug 10). M9 had no evidence |
| `9c38144` | The same, `amnesia`, seed 124 | Nothing was broken. The log stood still for at most 20 s |
| `9c38144` | The same, `storm` with `--leave`, seed 125 | Nothing was broken. M9 had no evidence |
| `9c38144` | The same, `calm` for 40 s, seed 126, with `--tamper` | Nothing was broken, and each of the 63 checks noticed its falsifications. L3 had no evidence. The stricter A14 and M14 of `3e6ff19` also hold in these five records, and notice their three new falsifications |
| `9c38144` | The same with those stricter checks, `storm` with `--leave` and `--tamper`, seed 127 | Nothing was broken, but it **exited with 2**: M9 is not judged once a signer has left, so its falsification went unnoticed. All others were noticed |
| `9c38144` | The same, `storm` with `--small`, seed 128 | Nothing was broken. The longest wait was 43 s, 36 of them in outages |
| `9c38144` | The same, `amnesia`, seed 129 | Nothing was broken. The log stood still for at most 20 s |
| `9c38144`, with [stricter tests](bugs/48-checkers-that-excuse-bugs.md) | The simulator with `--leavers`: 2,000 classic seeds, 300 with amendments, 300 braked and 150 on a hostile ledger. Also 600 on thin links with `--real-deadline`, and 3,900 seeds as they were | All passed. A first form, whose operators left at the retirement and did not ask `may-leave`, **failed** 8 of 400: transactions that a rewind had undone never settled. No seed that we looked at still meets the excuse for a renumbered bait, not even 239 |
| the same | Chaos `small` 1, `amend` 1 and `braked` 2 with no liars; `lab/outside/run --tamper`; and the two tests of volumes, 60 times each | All passed, and chaos accepted all 6,439 requests |
| the fixes of bugs 1, 40, 42, 47 and 53 | The check of promises, `amnesia`, seed 5201, with a debug build | **Void.** The binary was older than the checker's format of proofs, so the judge failed at A15. The 30 promises before that held |
| the same, merged with later fixes | The same, seed 5202 | Nothing was broken. The log stood still for at most 20 s |
| shortly before `18fcd50` | The check of promises, `market`, seed 200, with the new recommended reserve | The binary was older than the judge's reader of proofs, so A15, M4, M17, H1 and H6 could not be judged, and the report stopped there. M12, M14 and R8 were judged apart, and held with fees at 500 sat/vB |
| `18fcd50` | The same, seed 201; `lab/outside/run` with `priced` and `amended` | Nothing was broken. The reserve's least was 3.24 BTC, of 3.5 |
| `78a1694` | The check of promises, `market` with `--thin-reserve`, seeds 109 and 210, side by side on four vCPUs of a busy host, by a reader who had not written the fix. The recorder was at most 1.3 s late | Nothing was broken. The reserve's least was 0.17 and 0.30 BTC, of 0.5 |
| `78a1694` | The original cases of bugs 10 and 11 on real processes, with their thin reserves | The gift of dust, 10 and 30 pinned payouts, and the partition passed. Those payouts are now prepaid, so the reserve grew. The script of three small rises was **void** and was stopped: it waits for a sweep with two outputs. With three it passed, and left 70,192,000 sat of 87,500,000, and cost the recommended reserve the same |
| the same, with bug 57's fix | `market` with `--thin-reserve`, seed 211; the 30 pinned payouts with the recommended reserve; `lab/outside` with `priced` | Nothing was broken. The reserve's least was 0.39 BTC, and the pinned payouts took 333,720 sat from it |
| `0a77f3c` | The check of promises on the release build, by a reader who had written none of the code: `amnesia` 130; `market` 131 with `--small --thin-reserve`; `storm` 134 with `--leave --replicas 7`; `storm` 137 with `--tamper`; `amnesia` 139 with `--replicas 7`; `market` 143 with `--small --leave`; `market` 154 with `--replicas 7`. These and the next six rows ran two at a time on six vCPUs of a very busy host, with their data on its disk. The recorder was at most 2 s late | Nothing was broken, and each of the 63 checks noticed its falsification. The longest wait was 35.5 s, of which 29.9 s were in outages |
| `0a77f3c` | The same, `amnesia` 151 with `--thin-reserve` | **Failed** M13 (4 of 163), by one block. All replicas were killed as a volume opened, and the log stood still for 24 s after their restart. The host's disk was stalling, and that is the likely cause: with their data in memory, 11 such restarts each took under 2 s |
| `0a77f3c` | The check with more clients: six cursors followed across all gateways, live audits, bad destinations, and every read held against the present with no allowance. And with more faults: damaged files (`storm` 138); wrong clocks and lossy links (`storm` 133); lossy links (`amnesia` 142 with `--regions --leave`); fees above the maximum and gifts to the reserve (`market` 135, also with extreme amounts, and 141 with `--thin-reserve`); committees of 4 to 11 and other amended parameters (`storm` 146); two signers dead for good (`market` 147); 40 requests a second (`storm` 150 with `--small`) | Nothing was broken. Live audits failed only while the ledger was down or the log stood still |
| `0a77f3c` | The same, with an upgrade to new rules in the storm: `storm` 145 and 148 | 145 was **void**: a stray `CUSTODY_` variable of ours stopped every signer under the new release. In 148 nothing was broken, but the old release could not export the log, so B2, B3, B13, M4, M17 and L3 had no evidence |
| `0a77f3c` | The same, with failing, full and slow disks: `storm` 136 | The line of R2 **failed**, since it takes a replica's exit on its own failing disk for a panic. R4 was **broken**: a replica that cannot write its blocks names no file. That repeated on a small federation, where a signer named its file |
| `0a77f3c` | The same, with damaged files, failing disks and wrong clocks together: `storm` 152 | **Broke** L5 (93 s), and so B11 (no activation within 150 s). After all replicas had restarted, three waited for the fourth, whose damaged file stopped it at each start. That is the cost of bug 1's fix, and nobody gave the override. The line of R2 failed on those exits |
| `0a77f3c` | The same, with amended parameters, spikes and gifts: `market` 149 with `--small --thin-reserve` | B11, M9, M13 and 3,791 answers under M14 **failed** outside their promises: an amendment had lowered `max_fee_rate` to 100, fees stayed at 500, and the judge knows only the first maximum. It **broke** L5 (34 s): one replica was down again before the log had resumed from a restart of all (bug 1's cost), while the host's disk was stalling. It **broke** M14 twice, with no fault: a request with no bound was deferred as `coins_in_flight` for want of cover, and then refused as `fee_too_low` |
| `0a77f3c` | About 210 random damages, one at a time, to a stopped gateway's index and a stopped replica's files (seeds 140 and 144); then chosen bits | The random ones gave no panic and no wrong answer that we saw. In seed 140 the comparison wrongly included each item's position, which spoilt 15 trials. Chosen bits **broke** R3 in 2 of 2 runs: one in the number of a batch in the index's journal goes unnoticed, and the gateway shows a released deposit as held, or a settled withdrawal as broadcast. Another such bit made it panic. One in a replica's `volumes.json` **broke** R1 in 2 of 2 runs: it hangs, or says that keys have leaked. The controls passed |
| `0a77f3c` | Four flipped bits in the blocks and indexes of running replicas | With one such replica, 326 audits and 25 rebuilds of another replica passed. With three, 42 rebuilds passed. With all four, 3 of 94 audits **failed** while the log grew, and in 3 of 6 other runs a wiped node was not ready within 60 s. We did not find why. No replica said that its blocks were damaged |
| `0a77f3c` | The original cases of bugs 1 to 42 on real processes, but for those of bugs 25 and 30 | 53 passed as they are, and bug 3's **failed**, as expected. Five were stale. One of bug 28 looks for words that its alarm no longer has. Two of bug 9 and one of bug 13 were **void**, and passed once mended. That of three small rises was **void** twice, the second time for a cause that we do not know, and then passed seven times with three outputs. Bug 6's now stops in the command, before the log, and in bug 21's the request stays undecided, so those two show less than they did. Bug 25's needs a build that lies |
| `357fb712` | The check of promises on the release build, by a reader who had written none of the code: `storm`, seed 155, with `--tamper`. This and the next nine ran two at a time on six vCPUs of a busy host, with their data in memory. The recorder was at most 1.1 s late | It passed the judge as it was, and all 63 checks noticed their falsifications. Judged again at `e106ffbe`, where `overloaded` needs a cause, it **broke** M14 (105 answers). That is new: from its start until it has caught up, a gateway says `overloaded` if the past state that it has replayed to was backlogged. Every breach in the next nine rows is of that kind |
| `357fb712` | The same, `market`, seed 156, with `--small --thin-reserve` | It passed the judge as it was. Judged again by the changed checks, it **broke** M14 (41 answers). The reserve's least was 0.50 BTC |
| `357fb712` | The same, with the stricter judge from here on: `amnesia`, seed 157, with `--leave` | **Broke** M14 (62 answers). The log stood still for at most 20 s. M9 had no evidence |
| `357fb712` | The same, `storm`, seed 158, with `--leave --small` | Nothing was broken. M9 had no evidence |
| `357fb712` | The same, `market`, seed 159, with `--leave` | Nothing was broken. M9 had no evidence |
| `357fb712` | The same, `amnesia`, seed 160 | **Broke** M14 (35 answers). The log stood still for at most 20 s |
| `357fb712` | The same, `amnesia`, seed 161, with `--small --thin-reserve` | **Broke** M14 (4 answers). The reserve's least was 0.44 BTC |
| `357fb712` | The same, `market`, seed 162 | Nothing was broken. The reserve's least was 2.74 BTC, of 3.5 |
| `357fb712` | The same, `storm`, seed 163, with `--thin-reserve` | **Broke** M14 (25 answers). The reserve's least was 0.47 BTC |
| `357fb712` | The same, `storm`, seed 164 | Nothing was broken |
| `357fb712` | That false `overloaded` on a small federation: a gateway is killed during a backlog, and starts again after it, cut off from the replicas | **Failed** in 2 of 2 runs: 21 s after the backlog it said `overloaded`, while the other gateway accepted. The control, killed after the backlog, said `catching_up` |
| `e106ffbe` | Three holes in the judge are closed: a final export that fails, a history that is cut short (A12), and `overloaded` with no cause (M14). Their 12 falsifications were tried on the record of seed 151, and all falsifications on that of seed 155. The changed checks also judged the records of seeds 149, 151 and 152 again | The old judge noticed none of the 12, and the new one noticed all. Seeds 149 and 151 also **broke** M14 by `overloaded` from a past state. A second reader found all three stricter, by reading: every earlier demand is kept |
| `c616a4d5` | The check of promises on the release build, by a reader who had written none of the code: `storm`, seed 170, with `--tamper`. This and the next four ran two or three at a time on eight vCPUs of a busy host, with their data in memory. The recorder was at most 0.9 s late | Nothing was broken, and each of the 63 checks noticed its falsification |
| `c616a4d5` | The same, `market`, seed 171 | Nothing was broken. The reserve's least was 3.18 BTC, of 3.5 |
| `c616a4d5` | The same, `amnesia`, seed 172 | Nothing was broken. The log stood still for at most 20 s |
| With bug 1's rule against late votes | The same, `amnesia`, seed 260, and 261 with `--regions`; 60 s of faults each, in a debug build | Nothing was broken. The log stood still for at most 19 and 24 s |
| `c616a4d5` | The same, `storm`, seed 173, with `--leave` | Nothing was broken |
| `c616a4d5` | The same, `market`, seed 174, with `--small --thin-reserve` | **Broke** M14 (3 deferrals), with no fault, as seed 149 had. Two requests with no bound were deferred as `coins_in_flight` for want of cover, which could not have helped them, and were refused as `fee_too_low` within 1.5 s |
| `c616a4d5` | Bug 82's second fix on a small federation, with a liar that has no keys: wrong clocks, a false address, a handover, and then a halt | **Failed** in 2 of 2 runs: in the halt, `account deposit --genesis` showed a retired address beside the honest gateway. The control, with no halt, passed, and so did the other cases. A position far ahead withheld the answer, as that fix's cost says |
| `c616a4d5` | The mends of bugs 72 and 75: the case of the cut link; the same with a new client address on one end's card; and newcomers' clocks that are 1.1 s apart | The second **failed** in 2 of 2 runs: `motion check` passed, and the log stopped. Its control, with no cut, passed. The check rightly refused the first and the third, once each |
| `c616a4d5` | The mends of bugs 80 and 68, once each: restarts, a second reorganisation and swaps of a ledger node during a halt; and a database of the earlier example bridge, with the advice followed | Both passed. The mends of bugs 62 and 76 were only read, for want of a next release of this commit |
| before `9c38144` | `.ci/run` on the machine that decides what lands | **Failed** in `fund_and_votes_need_no_miner_and_bear_dead_nodes`, which is [bug 56](bugs/56-commands-took-the-past-for-the-present.md) |
| `eab14a4` | Every step of `.ci/run`, going on after failures, on a very busy host. The workspace's tests stopped at the bulletin's, and ran again later | **One failed,** in both runs: the greedy leader got nothing onto the log, by [the test's own fault](bugs/49-tests-that-fail-by-their-own-fault.md). The second run also lacked a new recording of the rules |
| `69b302b4` | The same, on a busy host | All passed, in 35 minutes |
| `c616a4d5`, `0be28d7f` | `.ci/run` | Each was stopped for a later fix, after 8 and 6 minutes. Nothing had failed |
| `d75e3e86` | `.ci/run`, whole, with dependencies already built | All passed, in 31 minutes. Only documents have changed since |
| `8fc66424` | The check of promises on the release build, by a reader who had written none of the code: `storm`, seed 220, with `--tamper`. This and the next 15 ran two at a time beside other checks, on seven vCPUs of a very busy host, with their data in memory. The recorder was at most 1.7 s late | Nothing was broken, and each of the 63 checks noticed its falsification |
| `8fc66424` | The same, `market`, seed 221, with `--small --thin-reserve` | **Broke** M14 once, by [bug 88](bugs/88-deferred-for-cover-in-vain.md): a request with no bound was deferred as `coins_in_flight`, and refused as `fee_too_low` 0.6 s later |
| `8fc66424` | The same, `amnesia`, seed 222, with `--leave` | Nothing was broken. The log stood still for at most 20 s. M9 had no evidence |
| `8fc66424` | The same, `storm`, seed 223, with `--replicas 7 --regions` | Nothing was broken. H2 had no evidence |
| `8fc66424` | The same, `market`, seed 224, with `--leave --regions` | Nothing was broken. The reserve's least was 2.58 BTC, of 3.5. M9 had no evidence |
| `8fc66424` | The same, `amnesia`, seed 236, with `--regions --thin-reserve` | **Broke** M9 (1 of 120), by a hole in [bug 13's fix](bugs/13-held-deposits-that-could-not-be-released.md). A move was signed and taken at 8 sat/vB, the mempool dropped it at 17, and its key retired. It had no child 223 blocks later |
| `8fc66424` | The same, `storm`, seed 239, with `--leave --small` | Nothing was broken. The longest wait was 39 s, nearly all in outages. M9 had no evidence |
| `8fc66424` | The same, `market`, seed 240, with `--replicas 7` | Nothing was broken. The reserve's least was 3.17 BTC |
| `8fc66424` | The same, `market`, seed 242, with `--small` | Nothing was broken. The reserve's least was 3.35 BTC |
| `8fc66424` | The same, `storm`, seed 243, with `--regions --small --thin-reserve` | Nothing was broken |
| `8fc66424` | The same, `storm`, seed 226, with more faults: nodes that run in slices of a few milliseconds, and that are killed over and over as they start. In this and the next five, fees also fall to 1 at the end, and nothing may then stay in flight | The line of M9 **failed** (6 of 105), by our own mistake: the run ended 0.1 s after that fall, and the judge expected moves at the new rate. Judged at the rate before, nothing was broken. Later runs wait 8 s |
| `8fc66424` | The same faults: `amnesia`, seed 225, with `--replicas 7 --small` | Nothing was broken |
| `8fc66424` | The same faults: `market`, seed 229, with `--small --thin-reserve` | Nothing was broken. The reserve's least was 0.35 BTC, of 0.5. H2 had no evidence |
| `8fc66424` | The usual faults, on a build that can lie: `market`, seed 227. One signer gave false reports, bad shares, bad partial signatures and malformed entries | Nothing was broken. The reserve's least was 1.58 BTC, of 3.5, with fees at 500 sat/vB |
| `8fc66424` | The same, `storm`, seed 228, with `--thin-reserve`. The liar gave false reports, two dealings and false findings, and idled as a coordinator | Nothing was broken |
| `8fc66424` | The further faults and a liar together: `amnesia`, seed 241. It gave false reports, withheld partial signatures, asked to reuse nonces and posted at the last moment | Nothing was broken. H2 had no evidence |
| `8fc66424` | Seed 236's move on a small federation, with no failure: 1 BTC comes late to a retired key, fees rise from 2 to 6 sat/vB, and the mempool drops the move | **Failed** in 2 of 2 runs: after 151 blocks it had no child, and the deposit could not be released. In the control the mempool kept the move, and the deposit was releasable after 15 |
| `8fc66424` | `lab/chaos` on a release build that can lie: `small` 230, 231, 237 and 238, `amend` 232, `braked` 233, `hostile` 234 and `greedy` 235 | All passed |
| `8fc66424` | `lab/outside`, `hostile`, seeds 220 to 224 | Four passed. Seed 223 **failed** `transactions.landed` and `reads.backed`, with a retired key's move still in flight. The check was wrong: a block reward to that key matured as the calm ended, the ledger took its move 0.4 s later, and the check's miner stopped before that had its confirmations |
| `8fc66424` | The same, seed 225, with one more reward that is made to mature just then | **Failed** `reads.backed` as expected, and three clauses that lacked the move's plan. The first control, which mined on until the move had settled, **failed** `transactions.landed`: the record's events end with the first of the last block. With two more blocks, it passed |
| `8fc66424` | `lab/outside` with a calm that outlasts such rewards: `hostile` 223 with `--tamper`, `hostile` 226, the default profile 227, `lean` 228, `priced` 229 and `amended` 230 | Five passed. Seed 226 **failed** `deposits.grace`, and that check was wrong too: it counted reports that the log skips, since their position is not above their author's last. With that rule, the same record passed all 73 clauses and their tamperings |
| `8fc66424` | The original cases of bugs 1, 4, 5, 7 to 9, 12, 13, 15 and 18 to 26 on real processes | 28 of 34 passed, and none showed its bug. Six were **void**. Two of bug 9 and one of bug 13 did not reach their attack, and one each of bugs 18 and 19 waited in vain for rows of the example bridge. Bug 25's was stopped by a stray `CUSTODY_` variable, and without that its control failed, at the audit of an export with no `--as-of`. In bug 21's the request stays undecided, as before |
| `28c1d632` and just before | The tests without [their last excuses](bugs/48-checkers-that-excuse-bugs.md): 400 new seeds of each new kind of random history, and 1,400 of the simulator with `--real-settings`, 260 with `--leavers --deep` and 200 of `patient-ledger` | **Four failed.** History 7000179 is [bug 101](bugs/101-a-higher-lowest-rate-was-a-spike.md). Thin-links 7000125 was [the checker's fault](bugs/49-tests-that-fail-by-their-own-fault.md). In `hostile-ledger` 7002166 operators left before `may-leave` allowed it, and the new variants now wait for that. In 7002174 an undone payout gets no further child, and waits while fees stay up. Its trace shows that a sweep had spent its last change, which is the open part of [bug 17](bugs/17-a-stranded-withdrawal-is-never-paid.md). `greedy` does not suit these settings, since their load asks for refusals |
| the same | `lab/outside`, profile `priced`, without X11; chaos `greedy` 1 | The first **failed** `fairness.doubtful` by 2% before the fix of [bug 99](bugs/99-one-queue-spent-anothers-savings.md). Both passed with it |
| `92e63210` | The check of promises, by another tester: `market`, seed 149, with `--small --thin-reserve` | Nothing was broken |
| `d3fc73da` | The check of promises on the release build, by a reader who had written none of the code: `storm`, seed 270, with `--tamper`. This and the next seven ran two at a time beside other checks, on seven vCPUs of a very busy host, with their data in memory. The recorder was at most 0.6 s late | Nothing was broken, and each of the 63 checks noticed its falsification |
| `d3fc73da` | The same, `market`, seed 271, with `--small --thin-reserve` | Nothing was broken. The reserve's least was 0.055 BTC, of 0.5 |
| `d3fc73da` | The same, `amnesia`, seed 272, with `--replicas 7 --regions` | **Broke** M13 (1 of 384), by the cost of [bug 1's fix](bugs/01-old-disks-fork-the-log.md). A payout was planned 3 ms before five replicas and all signers restarted, and the log waited for the other two replicas, which were cut off for 20 s. It was signed after 25 s, and had missed 12 blocks. The judge sees no outage in that, since only f replicas were cut off |
| `d3fc73da` | The same, `market`, seed 273, with `--leave --regions` | Nothing was broken. The reserve's least was 3.28 BTC, of 3.5 |
| `d3fc73da` | The same, `amnesia`, seed 274, with `--small --thin-reserve` | Nothing was broken. The log stood still for at most 25 s |
| `d3fc73da` | The same, `storm`, seed 275, with `--leave --small --thin-reserve` | Nothing was broken. H2 had no evidence |
| `d3fc73da` | The same, `market`, seed 276, with `--small --thin-reserve` | Nothing was broken. The reserve's least was 0.018 BTC, of 0.5, and fees ended at 500 sat/vB. L3 had no evidence |
| `d3fc73da` | The same, `storm`, seed 277, with `--replicas 7` | Nothing was broken |
| `d3fc73da` | The fixes of bugs 24, 28, 65, 82, 103, 105 and 106 on real processes, as their entries tell | Two new cases **failed**, each in 2 of 2 runs beside a control that passed: a ledger node that returns to the same tip (24), and a former member's new replica (105). The rest held. Four runs were **void**: two of bug 82 by our script's wrong arguments, and two of bug 103 for want of a next release of this commit |
| `9fb400c9` | Every step of `.ci/run`, going on after failures, on a host with a load of up to 650 | **Two steps failed.** Thin-links seed 195 and a test of the priced seeds failed by [our first mend of bug 13](bugs/13-held-deposits-that-could-not-be-released.md). Two scenarios of the cluster failed together on a gateway's 503 `catching_up`, at a load above 200 and with the disk saturated. We take that for a stall of the host, but kept no logs that prove it, and changed neither test |
| `420a516e` | 2,762 new seeds of the simulator from 9000000, in all profiles | All passed |
| `d3fc73da` | 49,338 runs of the simulator on new seeds from 10000000, in all profiles but the siege | **Five seeds failed:** `hostile-ledger` 10002048, 10002652 and 10003010 (also with `--leavers --deep`), `priced` 10005379, and `hostile-ledger --real-settings` 10000312. In each, a payout that a deep reorganisation had undone stayed unmined while fees stayed up. By their traces, the first four are the part of [bug 17](bugs/17-a-stranded-withdrawal-is-never-paid.md) in which descendants keep a child out. The fifth ends with the same refusal, and was not traced further |
| `8fc66424`, `d3fc73da` | The check of promises, `market`, seed 276 again, with `--small --thin-reserve`, once on each, by an author, to learn why the reserve had fallen so far | Both **broke** B11. Fees stayed high, the reserve ran out, and old keys waited for a top-up, which is the rest of [bug 10](bugs/10-rises-in-fees-overdraw-the-reserve.md). Its least was 2,535,949 sat on the old code and 24,168 on the new, and never below zero |
| `c2bf36bd` | `.ci/run` | Stopped for a later fix, after the workspace's tests. Nothing had failed |
| `23b2f263` | The check of promises on the release build, by a tester who had written none of the code: `storm`, seed 300. This and the next ran one at a time on six vCPUs of a host that also ran CI, with their data in memory. The recorder was at most 0.3 s late | Nothing was broken. The log stood still for at most 19 s |
| `23b2f263` | The same, `market`, seed 301 | Nothing was broken. The reserve's least was 2.78 BTC, of 3.5, and fees ended at 500 sat/vB |
| `23b2f263` | The last mend of [bug 92](bugs/92-a-payout-waited-for-old-blocks.md) on real processes | Its two cases and the line of payouts passed. A new case **failed** in 2 of 2 runs: after an outage and a rise in fees, a stuck payout in the mempool waited 168 s for its child, until 200 old blocks were read. It waited 9 s with three old blocks, and 2 s on `c2bf36bd` |
| `23b2f263` | `.ci/run` | The builds, lints, simulator and fuzzing passed. Then an expected failure of bug 1 **failed** at the wrong place, by [a race in its staging](bugs/49-tests-that-fail-by-their-own-fault.md), which ended the run. With the staging mended, the five tests of that file passed 30 times |
| `254517a1` | The lints, and every step of `.ci/run` from the tests on. Only a test had changed since the steps before those passed | All passed. Since then only documents and one more test in `forks.rs` have changed |
| `1dc3b061` | The original reproductions of bugs 1, 3 to 13, 15, 18 to 28, 30, 32 to 35, 37, 38, 40 and 42 on real processes, by a tester who had written none of the code: 61 scripts, on four vCPUs that other work shared. Not run: those that are patches, or that need the simulator or a test's executable (all of bugs 2, 14, 16, 17, 29, 31, 36, 39, 41, 43 to 45, 48 and 49) | 46 passed as they are. Bug 3's **failed**, as expected. Bug 30's **failed** (next row). Eleven were stale, and passed once adapted: one each of bugs 6, 10, 13, 18, 19, 25, 26, 28 and 42, and two of bug 9. One each of bugs 21 and 40 passed, and again when made stricter. Bug 6's now appends its approvals straight to the log. Bug 26's had passed only because its forgeries had an old format. In today's format they deceive a new client that has no honest gateway, as the known issues say, and neither one beside an honest gateway nor one that has seen the new committee. The script of three small rises is **void** if it waits for a fixed number of outputs, which varies with the merges before the handover. It passed seven times watching the sweep with the fewest |
| `1dc3b061` | [Bug 30's](bugs/30-large-withdrawals.md) original reproduction, with its 64 signers on four vCPUs and not ten, which is outside [the conditions of the two minutes](../SECURITY.md#the-two-minutes) | It **failed** twice while other work shared them, with waits of 133 s and over 163 s. With all four to itself it passed, but the longest wait was 92 s. Each time 10,000 or more inputs of sweeps reached the ledger before the first large payout, and signers did the work 6 to 30 times over. The control swept all 40,000 coins in 34 s. With 24 signers the longest wait was 61 s. On ten shared vCPUs it passed three times of three, with longest waits of 5.1, 10.3 and 13.5 s. The bug's entry has the causes, and a fix that failed |
| `1dc3b061` | The check of promises on the release build, by a tester who had written none of the code: `storm`, seed 310, with `--tamper`. This and the next 29 ran up to four at a time on six vCPUs of a very busy host, with their data in memory. The recorder was at most 1.9 s late | Nothing was broken, and each of the 63 checks noticed its falsification |
| `1dc3b061` | The same, `market`, seed 311 | Nothing was broken. The reserve's least was 3.16 BTC, of 3.5 |
| `1dc3b061` | The same, `amnesia`, seed 312 | Nothing was broken. The log stood still for at most 20 s |
| `1dc3b061` | The same, `amnesia`, seed 313, with `--replicas 7` | Nothing was broken. The log stood still for at most 20 s |
| `1dc3b061` | The same, `market`, seed 314, with `--small --thin-reserve` | **Broke** B11. Fees stayed at 500 sat/vB, the reserve fell to 30 sat, and two old keys waited for a top-up, which is the rest of [bug 10](bugs/10-rises-in-fees-overdraw-the-reserve.md). M9 had no evidence |
| `1dc3b061` | The same, `storm`, seed 315, with `--leave --regions` | Nothing was broken. The log stood still for at most 25 s |
| `1dc3b061` | The same, `market`, seed 316, with `--leave --small` | Nothing was broken. L3 had no evidence. The ledger did not answer one of the check's own rises in fees |
| `1dc3b061` | The same, `amnesia`, seed 317, with `--regions --thin-reserve` | Nothing was broken. The log stood still for at most 23 s |
| `1dc3b061` | The same, `storm`, seed 318, with `--small --replicas 7` | Nothing was broken |
| `1dc3b061` | The same, `market`, seed 319, with `--regions` | Nothing was broken. The reserve's least was 3.22 BTC, of 3.5 |
| `1dc3b061` | The same with that tester's additions, from here on. All also check that no read lags at all, and that answers at one position agree. `storm`, seed 320, with *bad links* (lost packets, resets, flapping, large packets dropped, nodes that run in slices) and *odd requests* (signed anew, spelled otherwise, abandoned, huge, in bursts, to our own address, spent straight after a transfer, and nine lists followed across gateways) | No promise was broken. The new check of lists **failed** by its own fault: it expected payments to the reserve and refused transfers. Mended, it passed the same record. The script's `custody account` did not run, and a first start of this seed and the next ended before any node ran |
| `1dc3b061` | `storm`, seed 321, with odd requests and *odd disks* (a copy taken file by file from a running node, another node's folder, or one part of a folder lost or old) | The line of R2 **failed**: two replicas exited on an `engine` folder that had been copied while they ran. They named it, as the runbook says, and came back once wiped. The check of lists failed and passed as in seed 320 |
| `1dc3b061` | `storm`, seed 322, with odd requests and *other sizes* (1 to 11 members, and 4 or 5 replicas) | **Void.** Our script drew more victims than a committee had members |
| `1dc3b061` | `market`, seed 323, with bad links, amendments of nine more parameters, rotations back to back, and `custody account` killed and run again | Nothing was broken |
| `1dc3b061` | `amnesia`, seed 324, with odd disks and `custody account` | Nothing was broken |
| `1dc3b061` | `storm`, seed 325, with `--leave`, bad links, other sizes and amended parameters | **Void**, as seed 322 |
| `1dc3b061` | `storm`, seed 326, with `--regions`, odd disks, odd requests and rotations back to back | Nothing was broken. H2 had no evidence |
| `1dc3b061` | `amnesia`, seed 327, with `--small`, bad links, odd requests and `custody account` | Nothing was broken. No withdrawal by that command succeeded, most likely since this vault was too small for our script's way of funding its accounts |
| `1dc3b061` | `market`, seed 328, with `--small`, other sizes, amended parameters, rotations back to back and odd requests | Nothing was broken |
| `1dc3b061` | `storm`, seed 329, with `custody account` and *deep reorganisations*, with votes to resume and abandon. The judge does not know those, so a further check asks that each payout is mined once, no deposit is credited twice or missed, and the final lists are true | That check held after three halts. The lines of B4 to B6, A10, M8, M9 and M11, and a new one that expects no orphan, **failed** outside their promises, on lost blocks. M11 differed by exactly the lost deposits |
| `1dc3b061` | `market`, seed 330, with odd requests, `custody account`, and *long absences* of 35 to 80 s | **Broke** L5 (47 s), by the cost of [bug 1's fix](bugs/01-old-disks-fork-the-log.md): three replicas restarted, and waited for the fourth, which was down for 48 s |
| `1dc3b061` | `storm`, seed 331, with other sizes, odd requests and `custody account` | Nothing was broken |
| `1dc3b061` | `market`, seed 332, with odd requests, `custody account`, and *moody ledger nodes* (late calls, replies that are late, lost or torn, and nodes that are busy or warming up) | Nothing was broken |
| `1dc3b061` | `market`, seed 333, with `--small`, deep reorganisations, rotations back to back and odd requests | The further check held after three halts. B4, B5, A10, M8 and M11 **failed** as in seed 329 |
| `1dc3b061` | `storm`, seed 334, with `--leave`, moody ledger nodes, bad links and reorganisations of 7 to 18 blocks | Nothing was broken. None of those reached a settled block. M9 and M17 had no evidence |
| `1dc3b061` | `storm`, seed 335, with `--rate 40`, moody ledger nodes, long absences and amended parameters | Nothing was broken. H2 had no evidence |
| `1dc3b061` | `storm`, seed 336, with `--leave`, bad links, other sizes and amended parameters | **Void**, and stopped. Our script voted a replica back in without switching it on, and after later restarts the others waited for it |
| `1dc3b061` | `storm`, seed 337, with `--leave`, odd requests, `custody account`, rotations back to back, and deep reorganisations that always reach a settled block, also during a halt | **Broke** B11. One went 74 blocks below the highest settled one, beyond `reorg_memory_blocks`, so no vote could end the halt, which is the rest of [bug 52](bugs/52-when-an-assumption-fails.md). B4 to B6, A10, M6, M8, M11, R8 and the further check **failed** with it, and were not traced one by one |
| `1dc3b061` | `market`, seed 338, with `--small`, such reorganisations, odd disks and amended parameters | The further check held after eight halts, and the lines of seed 329 **failed** as there. So did B11, since our script had not abandoned all 75 lost transactions in time; M9, since the judge does not know an amended `min_fee_rate`; and M14, on `overloaded` just after a resume, a cause that the judge leaves out |
| `1dc3b061` | `amnesia`, seed 339, with such reorganisations, long absences and odd requests | The further check held after four halts, and the lines of seed 329 **failed** as there. So did B11, since our script had not abandoned all 339 lost transactions in time |
| `1dc3b061` | `lab/chaos` on a build that can lie, on new seeds from 12001, on a very busy host: 16 `small`, 8 `hostile`, 6 `amend`, 6 `braked`, 5 `thin`, 3 `medium` and 3 `greedy` | 43 passed. `hostile` 12002, 12003, 12006 and 12007 **failed**, by [the test's own fault](bugs/49-tests-that-fail-by-their-own-fault.md): its pinner asked for money that had not seasoned. With that mended, those four seeds passed |
| `658f45ea` | `lab/chaos full`, seeds 12001 to 12003 | All passed |
| `581c44df` | All 15 fuzz targets, with the new one for proofs, for 15 minutes of processor time each | All passed. The state machine's got through only 14,287 inputs, and the others from 0.4 to 23 million |
| `1dc3b061` | Every scenario of `bench vault`, one seed, with the recommended reserve | All but two were correct, with nothing refused or late. Those two were stopped, and showed [bug 121](bugs/121-the-benchmark-emptied-its-vault.md) and [a cost of bug 10's fix](../docs/performance.md#the-reserve) |
| `aa93544d` | 11,008 runs of the simulator on new seeds from 12000000, after the last change to the signer's duties. Since the 49,338 runs at `d3fc73da`, only `c844bbc1` has changed a rule | All passed |
| `aa93544d` | Every step of `.ci/run`, going on after failures, on a busy host | **Two tests failed,** by [their staging](bugs/49-tests-that-fail-by-their-own-fault.md). We reproduced both. The race in `lost_votes.rs` is closed. The test of 21 liars and 15 slow members needs a host that is not starved, and is unchanged. All else passed |
| `d53ddbd3` | The check of promises on the release build, by a tester who had written none of the code: `storm`, seed 340, with `--tamper`. This and the next five ran two at a time on eight vCPUs beside CI, with their data in memory. The recorder was at most 0.5 s late | Nothing was broken, and each of the 63 checks noticed its falsification. H2 had no evidence |
| `d53ddbd3` | The same, `market`, seed 341 | Nothing was broken. The reserve's least was 2.91 BTC, of 3.5 |
| `d53ddbd3` | The same, `amnesia`, seed 342 | Nothing was broken. The log stood still for at most 21 s |
| `d53ddbd3` | The same, `storm`, seed 343, with `--leave` | Nothing was broken. The log stood still for at most 18 s |
| `d53ddbd3` | The same, `market`, seed 344, with `--small` | Nothing was broken. The reserve's least was 2.01 BTC |
| `d53ddbd3` | The same, `amnesia`, seed 345, with `--replicas 7` | Nothing was broken. The log stood still for at most 20 s |
| `d53ddbd3` | `account withdraw` on real processes at a price above 200,000 sat, beside a liar that first claims to lag, and quotes 0 once the log is paused. The check above leaves A17 out | **Broke** A17 with a pause of 7 s, which is the rest of [bug 83](bugs/83-a-quote-was-asked-for-only-once.md). It held with no pause. On a slightly earlier build it broke in all three runs with a pause of 7 s or more, and held with one of under 3 s |
| `d53ddbd3` | Ten power cuts of ext4 images under load, seed 1201: of three nodes and of all ten, also in a rotation and at amendments | All came back within 8 s, and 518 withdrawals were paid once and in order |
| `d53ddbd3` | The README's two commands in a fresh clone, on two cores, with nothing built beforehand | Both passed. The demo took 15 minutes with its build, and the 1,278 tests took 59 with theirs |
| `d53ddbd3` | `.ci/run` | Stopped for a later fix, during the workspace's tests. Nothing had failed |
| `ed9df8a1` | `.ci/run`, whole, on 30 vCPUs, with dependencies already built. Since `d53ddbd3` only the client's choice of a bound had changed ([bug 83](bugs/83-a-quote-was-asked-for-only-once.md)) | All passed, in 36 minutes. Only documents have changed since |

## A second reading of the confirmation

A reader who wrote none of it read [entries 45](45-members-confirm.md) and [46](46-acting-on-what-is-confirmed.md) against the code and against `e6a74625`, and ran single tests only.

**The changed fault tests.** Every test that is gone for this reason is in one of the two lists. Three unlisted ones changed only in form: the reminder's, and the two that write an old anchor.

| Test | Verdict |
|---|---|
| bug 1's three | The same faults, and stricter on answers. They ask less of progress than the old ones: after the fork an operator empties the replicas. Only `members_that_keep_running_…` resumes unaided |
| bug 3's | As strict, with one more fault |
| bug 79's | As strict, on a real process, and it demands that a read met the rot |
| bug 84's, and the cap of 16 s | Sound. `live` now feeds only readiness, a gateway's start, a replica's shown health, the choice of a source, when signers offer blocks, and when a wiped node stops looking for a snapshot. Two documents still named the cap, and were mended |
| the gateways' certificates | The promise has moved to the members, and is checked there |
| `follower`'s tests of the present | **Weaker.** They now ask for unconfirmed blocks, so nothing checked that a gateway's read needs the replicas' votes. `a_quorum_that_answers_with_an_old_block_makes_no_read_stale` does |
| bug 47's | It shows what is left. Nothing checked the claim that replicas' keys alone no longer deceive a gateway, and `former_replicas_alone_get_nothing_of_their_past_confirmed` does |
| the dead committee's, and the frozen one's | **Eased by design:** a committee that is lost before its relief can no longer be voted out. A federation that had done that before the upgrade was forgotten ([bug 125](bugs/125-an-upgrade-waited-for-a-dead-committee.md)) |
| the backlog's, which pause the ledger | The same assertions, under the only fault that still gives a backlog |
| the operators' two of a payout that nobody can sign | As strict. Signers that no peer can reach take the place of stopped ones |
| `a_lost_replica_returns_at_another_address` | It also stops a signer before it demands that a quote fails. That is right: a poll that every member answers needs no votes |

**The threat model.** The arguments for 26, 44, 46, 47 and the two parts of 52 hold, as limits of this design. A witness for each nonce would close 44, as its file says, so that one is a choice.

**Attacks.** By reading, none lost a confirmed block, showed an unconfirmed one, or reused an answer: each names the federation, a position and a hash, and counts only under its signer's key. Two stalls were found and fixed, bugs 125 and [126](bugs/126-a-dripping-holder-set-the-pace.md).
In one trial a lone replica that was wiped in its second volume got both volumes back from a signer. These are **left**:

- A batch of a signer's records that has rotted is not fetched again. To find one means reading two volumes at every start, beside the syncs that every payout waits for. It counts as that member's lost disk for those blocks.
- An export holds certified blocks, as evidence must. The audit says how far they are confirmed, in `confirmed_to`, but passes or fails on all of them.
- Before the first key, an amendment can replace the founders, and nobody waits for their relief. This [was mistaken](#the-fees-of-rules-3-read-a-third-time).
- A gateway that is killed between indexing a volume's last blocks and handing over to the next release can repeat a decision from them, unconfirmed, while it replays. To be wrong, that takes a fork at the amendment. This has since been fixed: [bug 145](bugs/145-an-unconfirmed-decision-was-repeated.md).
- Once a volume has forked, anyone with the losing branch can give it to an emptied replica.
- A lying relay can delay answers and waste a signer's uplink. SECURITY.md now says so.
| `d2e9ca0b` | The check of the promises, from here on with debug builds on 8 of 32 vCPUs, at a load of 40 to 1,250. `calm`, seed 3101, on a disk whose syncs took seconds | Held. The tester had meant to stop it as starved, but a background run ignored SIGTERM, which is mended. The log once stood for 28 s. The gateways' logs showed [bug 123](bugs/123-a-healthy-index-called-damaged.md) |
| `d2e9ca0b` | `amnesia`, seed 3103, on that disk | **A8 broke** 546 times ([bug 124](bugs/124-unconfirmed-health-was-not-marked.md)). **L5 broke:** the log stood for 52 s beyond the outages. All replicas were killed three times within a minute, each time waited for the last, and a restart took up to 17 s. That is the wait in L5's note, on a starved host, and stays. No answer was contradicted |
| `d2e9ca0b` | `calm --parts`, seed 3105. From here on the nodes' folders are in memory. Then `--tamper` on its record | Held, with five withdrawals in parts. The new falsification `S2 log` went unnoticed, since it also changed the true record, and was mended. `C2 read` had nothing to falsify, so the scenario now reads while too few members run |
| `d2e9ca0b` | `amnesia`, seed 3108, with all signers rolled back too | **A8, C5 and R10 broke,** by bugs 124 and 123. All else held |
| `d2e9ca0b` | `market`, seed 3109 | The same three. No pin got in, since all ten met failed nodes |
| `f3f47970` | `calm --parts --tamper`, seed 3110 | **Void:** the tester deleted its nodes' folders while clearing away earlier runs |
| `f3f47970` | `market`, seed 3111, 240 s | Held: 3,725 requests, 22 pins, and 1,239 children of which 189 were mined |
| `f3f47970` | `calm --parts --tamper`, seed 3112 | Held, and every falsification was noticed. L2 had nothing to falsify, and was shown to fail on the next run's record |
| `35e828d5` | `amnesia`, seed 3114, 90 s. All signers were rolled back too, and the copies of the replicas got three members | Held: 3,091 requests, and no answer contradicted. The log stood for at most 24 s |
| `75875966` | The default, seed 3115. This is the only run since the fix of bug 129 | Held: 2,539 requests. No ceremony aborted, so H2 had no evidence. `--leave`, `--small`, `--thin-reserve`, `--regions` and `--replicas 7` have not been run under rules 3 |

## The cryptography and the money rules of addresses and bequests, read again

A reader who wrote none of it read entries [58](58-bequests.md), [59](59-numbered-addresses.md) and [63](63-dust-late-deposits-and-short-proofs.md) against the code, but for the proofs, and also the lock time of entry 55 and `hardware.rs`. This is a reading and no proof.

| Subject | What was checked, with no flaw found |
|---|---|
| numbered addresses | Each message's own key is in the challenge, and with its sign in the nonce coefficient. Hints and blame use the same coefficient, and no coordinator names a number. A hit in the table counts only once its key is derived |
| the table | A trial that was not kept compared it with libsecp256k1 as it grew: every number at twelve sizes up to 200,001, a sample at 20 million, and 1,100 beyond each end |
| resharing | A constant term must equal the verification share as a point, so its negation fails. The offset leaves the key alone. Proofs, pads, complaints and escrows name the bequest and the sharing that it starts from. A complaint opens only its author's share |
| the lock time | It is in every sighash, and every input is final. A plan of an earlier term waits for a poll |
| ECDSA | Only a low S passes, and only on a proposal, an approval, a cut or a card's custodian. A card's message names the key, so nobody can fit a key to a signature |

Three bugs were found where the new money rules meet, and fixed: [160](bugs/160-released-before-a-sweep-had-seasoned.md), [161](bugs/161-lost-dust-failed-every-audit.md) and [162](bugs/162-lost-deposits-were-on-time.md). Each was shown on the state machine, and not on real processes.
Two more new tests passed at once: heirs move a deposit to a numbered address, and a cancelled move is mined after all.

| Changed test | Verdict |
|---|---|
| bug 51's, `retirement.rs`, `lost_deposits.rs` | Operators still go as soon as they may, and the same sums are asserted. The rewind is new |
| the signers' three of entry 58 | The same faults and limits. The limit on waits covers more |
| the four of real processes with leavers | They check the restated M9 and H5, and three have more faults than before. None now follows the runbook's recall of a leaver by hand, though a wiped holder still returns |
| `assert_may_leave` | Eased by design: it waits for a bequest, and accepts no other reason |
| the rebuilt chunk's | Stricter, since all signers restart |
| the hostile ledger's check of seasoning | As strict: only a payout's change is left out |
| `no_node_holds_a_key_or_another_nodes_share` | Stricter. But by reading, a bequest that is tried again could leave a fourth share where its control counted three. The control now demands every share in the file, and at least three. Nobody else has checked that change |

B4, B6, M9, H5 and S4 are restated as designed. These are **left**, all from reading:

- Payouts may spend what a retired key's sweep brings before that has seasoned. To strand them takes a deep reorganisation and t former members' key files.
- If former members steal one input of a move, that move stays in flight for ever, with its other deposits. Only an audit with a ledger shows the loss, and no vote writes it off.
- A key that was never activated cannot be forfeited. Whoever burns more than the reserve there makes the audit fail until the reserve is larger. Nor can a key be forfeited that a slow move has reached after its holders left.
- A bequest's first phase counts dealings against the heirs' threshold, and not the holders'. The combining counts rightly, so this costs only time or needless escrows.
- A custodian's device shows only a digest, so the machine that prints it must still be trusted.

## A second reading of the cut

Someone who wrote none of it read the rules, the nodes' part and the commands. Nothing was found that lets a cut drop a confirmed block. Bugs [167 to 172](bugs/README.md) were found and fixed. Most need a log that is longer than any test had made.

**Polls need no term.** A tally knows only the hashes of its own term, and a signer that has taken a cut vouches for nothing before the cut block. So answers of two terms never add up. Two rival cuts share a term and a lock time, but that is the case of a fork within one term, with the same bound.

| Never run before | Result |
|---|---|
| a block that panics | In one trial, a planted panic ended all eleven nodes at each of three starts. After a cut by the commands, every answer stood and the audit passed. No test repeats it |
| a cut that changes the rules, and one after the upgrade from version 2 | Passed, with two real builds: `a_cut_brings_new_rules_or_follows_them` |
| stops over 4,096 blocks old | The verdicts were right, but see bugs 170 and 171. These run on a made-up log, and not through the commands |
| a crash while a node takes a cut | Passed. The test writes the note that a crash would leave, before the deletions and after, and kills no process |
| a cut before the relief | Passed, on real processes under load |
| new machines, after volumes have ended by size and been archived | Bug 169 |

| Changed test | Verdict |
|---|---|
| rival cuts | As strict. It only writes the winning cut earlier |
| the dead return | As strict. Paused replicas go on ordering, which is the dangerous case; restarted ones now wait for t signers. `chaos --profile cut` still restarts them |
| `known_bug_52`'s lost replicas | Stricter: the vote must be carried, and not only appended |
| the simulator's judge of forks | The same without a cut |
| chaos's check for crashed nodes | As strict. A process that has ended is still not found |

These are **left**, and were seen only by reading:

- A cut's file holds every volume that is not archived, and is copied and verified at three steps. A block took 45 µs of processor time with one replica. No log of over 100,000 blocks was tried.
- If the quorum needs a very old stop, each check reads the rest of its volume on one core.
- `cut stop` does not ask whether a restored signer has caught up. Such a member counts as faulty.
- A vote to pause that came after the last block kept is dropped with its block. The runbook now says so.
- If a fuller file of the same cut is installed under a running node, that node can read no blocks from it until it restarts.
- A signer that fetches the end of a cut volume from an old replica may store a few dropped blocks, for their certificate. If it then loses every snapshot since the cut, it needs an empty folder.

## The fees of rules 3, read a third time

A reader who wrote none of them read the planner, prices, the reserve and `disburse`, the signer's turns, and the sponsor's step, wallet and statement, and where they meet numbered addresses, cuts and the idle log.

| Earlier find | Verdict |
|---|---|
| A lack of coins spends a thin reserve in a spike | Real, and fixed: [bug 193](bugs/193-a-lack-of-coins-spent-the-reserve.md). It was shown on the state machine, and not on real processes |
| An amendment replaces the founders before the first key | Not real. Until then nobody is a custodian, a ceremony always runs, and a cut is refused. `no_vote_replaces_the_founders_before_they_have_a_key` passed at once |

| Check | Verdict |
|---|---|
| `check/prices.rs` | **Too loose in two places.** It allowed any deposit a fee of a twentieth of its value, and a refusal any price above the offer. Both are now bounded, each with a falsification. The first bound took the deposit for the whole vault, and its falsification passed unnoticed. Its range of rates still only widens, and counts liars' reports, so after a spike it holds prices only loosely |
| `planted-bugs.patch` | It applies without fuzz, and each bug does what its name says. One line is on for all of them: it keeps `available` from underflowing, and changes nothing else. No run shows that the patched build passes with no bug on, and no bug is planted in parts, `disburse` or the waiting for cheap fees. It was read, and not played |
| `with_prices_parts_and_a_sponsor_each_lie_is_caught_too` | It **failed** in one run of five, since the sponsor had made no child, though all was paid. It raised fees once its recorder showed no batch, which also holds before the recorder has seen the request. We infer that the payout was then planned at the new rate. It now waits for that withdrawal too |

Nobody else has checked these changes to the checker and its test. After the fix, the state machine's tests, those of `bench vault` and 700 simulator seeds in seven profiles passed. The run with 500,000 coins and a reserve of 1% was not repeated.

These are **left**, all from reading:

- A vanished committee could look present for five minutes. That has since been fixed, as [bug 200](bugs/200-a-vanished-committee-looked-present.md).
- The last part of a withdrawal can be as small as 330 sat. If it pays one of our own numbered addresses, it is below `min_deposit`, and is not credited without a vote.

## Resting, pruning, pages, statements and short proofs, read again

A reader who wrote none of it read entries 60 to 63 against the code, but for dust and late deposits. The upgrade of pages was only read, and the measurements were not repeated. It found and fixed bugs
[174](bugs/174-a-forged-owner-outweighed-a-denial.md) and [175](bugs/175-a-lost-archive-file-was-never-written-again.md). These runs of real processes, once each and with no load, showed no fault:

- 140 ends by size, and then a wiped replica, signer and gateway, and an audit;
- pruning replicas and a pruning gateway through a handover, a dead replica and signer, and a kill of all replicas and members, after which two came back wiped;
- an end by size in a resting log with a dead replica, and a kill of all replicas at rest;
- a paused signer and a paused ledger while members reported seldom, which each raised an alarm;
- 26 bad or extreme queries for statements, search, addresses and proofs.

| Changed test | Verdict |
|---|---|
| the signer's last two volumes | Stricter: the volume must stay until it is archived, and then go |
| the simulator's pace, and uptime in both Python checkers | They follow the rule. The checkers leave out the early report, which only a slow ledger has |
| the checker of amendments | As strict on motions. It believes any end by size, so only `federation/volume_size.rs` checks where those fall |
| the checker of the outflow limit, and chaos's count of amendments (not listed in entry 62) | As strict: they pass over ends by size, which change no parameter |
| the recorder's excuse for a missing past | Unchanged without a `disk_limit_mb`. With one, it believes the gateway's `history_after`, so only `gateway/pruning.rs` checks that it pruned no more than it may |
| `lab/outside`'s `withdrawals.fitting` and `reads.shape` | Each still allows one exact answer, which is that of entry 51 |
| its `transactions.form` and `turns` | As strict: each input verifies under its own key, and all are of one epoch |
| the example bridge's check, and `gateway/bookmark.rs` | They only gained checks |

These are **left**, from reading:

- A gateway keeps the whole sheet of each opening for ever. With an opening every five seconds, that is about 100 bytes of every request, so it outgrows any limit in the end. It then raises its alarm.
- A node's snapshots share their pages. If one page rots and no source answers at the next start, the node deletes them all, and then needs what a wiped one does.
- A signer that was away until its anchor's volume was pruned needs that volume's file, and no bookmark will do.
- If all but f replicas are replaced after pruning, the new ones archive nothing until they are given the old files.
- Where no replica archives, every signer sets `node_disk_unbounded` from the third volume on. A replica holds two files open for each volume that it keeps.

## A second reading of the plain restart

One who wrote none of it read [the plain restart](57-the-plain-restart.md) against its design, with the resting log, the cut, foundings and the upgrade.

**Found and fixed:** bugs [187](bugs/187-images-of-replicas-beside-emptied-signers.md), [188](bugs/188-a-restore-in-place-kept-the-seal.md) and [189](bugs/189-a-late-member-did-not-end-the-wait.md). Each test failed on the code before.
What is left of [bug 136](bugs/136-old-images-of-many-disks.md) is the cost that the design names, and takes 2t − n faulty members. But rules 2 survived it, so U2 and U3 are weaker by that fault.

| Changed tests | Verdict |
|---|---|
| `three_old_disks_…`, `three_empty_disks_…`, `the_last_block_outlives_…`, `a_block_outlives_two_lost_disks_…`, the two `a_disk_that_hangs_…` | The same faults, and as strict for confirmed blocks. They no longer protect a block that was only final. |
| `beside_a_dead_replica_…`, `a_volume_with_a_dead_replica_…`, `all_are_killed_together_…`, `a_liar_that_withholds_…` | They demand progress with no operator. The last may now skip a block that nobody confirmed. |
| `replicas_skip_no_block_…`, `starting_members_hide_no_block_…`, the two `a_liar_gets_no_help_…`, `a_running_reader_keeps_…` | Fair counterparts, with members in the witnesses' place. |
| the two `a_wiped_replica_…_before_the_members_have_denied_…`, `a_wiped_replica_does_not_name_…` | **Weaker, by design.** A wiped replica that the log needs can vote twice in a view after the newest certificate. It counts among the f, as SECURITY.md says. |
| the foundings, the three `a_confirmed_entry_outlives_…`, `two_replicas_that_run_twice_…`, the three with twins, the two in `polls.rs`, the six without the override, `follower` | As strict. The forks still come about. |
| `wiped_and_damaged_nodes_…`, the two in `operating` | Right for the new rule, by which a wiped signer needs a quorum. |
| not listed: `replays.rs`, and a leap in `hosts.rs` | Only testimonies are gone. As strict. |

This reading changed these tests, which nobody else has checked yet.

| Test | Change | Why |
|---|---|---|
| `a_new_committee_cannot_take_over_…` | It waits for the new signers before each ceremony's 10 s begin to run. | It timed out when two of them were held for 25 s at either of their restarts, and now passes both. The one earlier timeout left no output, and did not repeat in 12 runs under load, so this is its likely cause. |
| `known_bug_136_…` | Its backups are taken while replica 0 is paused. | By reading, one could hold a certificate without its block, and the test would fail for another reason. |
| `after_each_power_cut_the_log_…`, and the ending of the two `a_wiped_replica_…` | The members have seals. | Since bug 187, members without them need every replica. |

**Left,** all by reading:

- If all replicas are emptied and no signer shows them the first volume within 10 s, they found a rival log. Signers show only their last two volumes, so from the third on it takes a bookmark or an archive. Nothing of the rival is confirmed, and the replicas must be emptied again. Rules 2 did this after 1 s.
- No signer has a seal until it has caught up under rules 3. So replicas that are started by hand at the upgrade need all the others, or f + 1 that vote. The runbook says so.
- A wiped replica that votes twice can be banned for 10 s at a time. Beside a dead one, the log waits meanwhile.
- A signer that was stopped for a cut answers polls with position 0 after a restart. It still shows its newest certificate.

## The affine arithmetic, and the readers' own changes

One who wrote none of it read [entry 65](65-affine-arithmetic.md)'s code, and the fixes of bugs 160 to 193, and found no fault in them. Those fixes and the tests below were only read.
The same reader fixed [bug 200](bugs/200-a-vanished-committee-looked-present.md), which nobody else has checked.

- **Exceptional additions.** Public points get a tangent or cancel. For secrets, only zero can fail with more than a negligible chance, and it goes to the library. Each result is checked to be on the curve.
- **Nonces and hints.** Nonces are hashed as before. The weights of hints keep 128 bits, and are hashed from all that they test. Short scalars have room for their last carry at each width.
- **CI reaches the code.** Its step with Valgrind passed, and failed with a planted look-up by a secret digit. The differential test failed with a planted wrong offset.
- **Left.** The stack and the heap are wiped, but AVX2's registers are not. CI runs no stopwatch.

| Changed test | Verdict |
|---|---|
| the control of `no_node_holds_a_key_…` | As strict. The search for leaks is unchanged, and must find every share in the heir's file |
| `with_prices_parts_and_a_sponsor…`, `check/prices.rs` | Stricter, with two more lies. Its new wait only makes sure that a sponsor is needed |
| `follower/site.rs`, for bug 154 | As strict. It waits for a lock that the end of a process would have freed |
| `a_new_committee_cannot_take_over_…`, `known_bug_136_…` | The same faults and assertions |
| `after_each_power_cut_the_log_…`, the ending of the two `a_wiped_replica_…` | As strict on safety. They no longer demand progress beside a dead replica while no member has a seal, which bug 187's fix gave up |
| `a_replica_archives_a_volume_again_…` | **Weaker than at first:** the file must exist, and its bytes are not compared. The same test shows that the replica prunes only after verifying the file |
| H1, A14 and `heads` in `lab/promises` | H1 counts votes more strictly. C7, H6 and M22 judge what it now excuses, but for a vote's other effects in a cut's own block. A14 is unchanged without a limit on the disk |
| the two in `operating`, for bug 205 | Stricter: `status` must succeed, and say that the log has stalled |

## The promises after the cut, bequests, addresses and pruning

A reader who wrote none of the product compared [the list](../lab/outside/PROMISES.md) with the release's and with the designs, and taught the check from the documents and the gateway's schema.

| Id | What changed | Verdict |
|---|---|---|
| P1, P2, P4, P5, U1 | Nothing since the last reading | Kept |
| P3, B4, B6 | Numbered addresses, under any past key | Stronger |
| U2, U3 | No word, but [bug 136](bugs/136-old-images-of-many-disks.md) | **Weaker than the release** for one fault. The design both forbids that and names it as a cost, and no node can tell that fault from C8's. The list said that no fault was left out, and no longer does |
| A16 | docs/api.md allows an expiry's proof 90 s, where it had 10 | **Weaker than designed,** and unsaid. Now gap G14. The check asks for proofs at its end, on fast blocks, and cannot see it |
| L5, L11, M21, R1, R5, R6, R8, S4, B7, B11 | A start needs t signers, a cut needs its file, heirs hold old keys | As designed |
| L8, A14, H6, M8, M10 | Disk limits, ends by size, counted dust, forfeits | As designed. The log takes the custodians' word that counted dust exists |
| M9, H5, R3 | Bequests; rotten records are fetched again | Stronger |
| A23 to A25, C6 to C8, H15, M22 | New | The check judges all but H15 |

**The check.** Every profile now opens and pays numbered addresses, with an `address_step` of 16, and reads statements, searches and descriptors. That load has its own random numbers. `cut`, `heirs` and `disks` are new.
U1, M9 and H1 have [lost an excuse](bugs/48-checkers-that-excuse-bugs.md) each. These now allow more, which another reader has checked:

| Check | Allows | Instead |
|---|---|---|
| H1 | A volume that opens by a cut or by size, and a release under a standing order | C7, H6 and M22 judge those |
| A14 | In `disks`, a gateway's history may begin at a volume's end, and move forward while it runs | It may never move back |
| L1, L3, U2 | A replica's block at a cut's own position has no position | C7: the cut follows all that any client was shown |

All 25 new falsifications were noticed, and so were the old ones of U1, A14, M9 and H1. `A14 later` was at first no lie in `disks`, where pruning overtakes every request, so it now takes the first `archived`. The other old ones were not tried again.

**Runs.** *Debug* is a development build from shortly before `a6f925f8`. Four of its runs shared four cores, at a load of 400. *Release* is CI's build from about the same code, so neither has the fixes from bug 160 on.

| Build | Profile, seed | Result |
|---|---|---|
| debug | `amnesia` 901, with the old check | **C3 broken** |
| debug | `cut` 902, `--seconds 1` | **C3 broken.** L8 too, by the check's fault: a cut's file serves as an archive. That led to bug 181 |
| debug | `heirs` 903, `--seconds 1` | **C3 broken.** H1 too, by the check's fault: it could not parse the motion. H1 holds on the same record now |
| debug | `disks` 904, `--seconds 1` | **C3 broken.** M8 too, by the check's fault: it voted before the dust had seasoned |
| release | `cut` 911 | **R8 and C6 broken:** [bug 181](bugs/181-the-archive-failed-its-audit-after-a-cut.md). The same files pass with the fix |
| release | `heirs` 912; `amnesia` 917 with `--replicas 7` | Void: stopped unjudged, to make room for CI |
| release | `disks` 913 | H1 broken as in 903, and holds on the same record now. Replicas kept their 4 MB. The gateway pruned, but had 6.6 MB and its alarm |
| release | `amnesia` 914; `market` 915; `storm` 916 with `--leave` | Nothing was broken |
| release | `heirs` 921; `amnesia` 923 with `--replicas 7` | Nothing was broken |
| a development build of `98763e27`, with the fix of 181 | `cut` 922 | R8 and C6 to C8 held. **C3 broken.** So were B4, B6, A11 to A13, A16, A23 and M8, for want of answers: since [bug 169](bugs/README.md) `cut install` leaves a bookmark, and the gateway that is wiped at the end truly said `archived`. The runbook now says to delete it there, and the check does |
| CI's release build of `c2c0461e`, without that fix | `cut` 922 again, with `--seconds 1` for lack of time | **R8 and C6 broken** by bug 181, and nothing else. The same files pass with the fix |

So none of these runs of `cut` or `disks` exited with 0, and none had the fixes from bug 187 on. [Later ones](#the-promises-after-the-last-fixes) did.

In the five breaches of C3, all on development builds, payouts went on, but the epoch retired after 125 to 164 s, where the check allows 120. That took 146 to 149 ledger blocks, or a minute at the planned pace, but the starved miner made only 123 to 144 in that time. The limit is unchanged.

After the power cuts, payouts resumed in 5.2, 4.9, 5.6, 3.5, 3.3, 4.6, 5.7 and 3.2 s.

The test of bug 181 failed twice for want of `--genesis`, and has passed five times since.

Not played: `Forfeit`, low and rival cuts, statements by date, a gateway that keeps its limit, archives that operators do not share, and a search of the nodes for keys.

## The promises after the last fixes

One who wrote none of the code ran the check on CI's release build of `59b84f68`, with new seeds. The six runs shared ten cores. Each was run once and exited with 0, and none was void. The recorder was at most 1.0 s late.

| Profile, seed | Promises that held | Broken | Requests | Longest wait | Longest stall of the log | Payouts resumed after the power cut in |
|---|---|---|---|---|---|---|
| `cut` 1931, `--seconds 1` | 81 | none | 2,547 | 15.6 s | 4.4 s | 3.2 s |
| `disks` 1932, `--seconds 1` | 78 | none | 2,646 | 4.4 s | 17.3 s | 3.5 s |
| `heirs` 1933, `--seconds 1` | 80 | none | 4,240 | 5.4 s | 11.0 s | 3.4 s |
| `amnesia` 1934 | 79 | none | 3,780 | 21.9 s | 20.0 s | |
| `market` 1935 | 78 | none | 2,346 | 17.4 s | 4.4 s | |
| `storm` 1936 | 75 | none | 2,363 | 16.2 s | 2.8 s | |

Together they gave evidence for 83 promises. F6 had none, since no run had `--parts`, and the check does not judge the other 51. No run had `--tamper`. C6 held in `cut`, but [bug 206](bugs/206-a-cut-takes-its-blocks-from-one-signer.md) still breaks it.

These tests were only read.

| Changed test | Verdict |
|---|---|
| the three `a_confirmed_entry_outlives_…`, in `0849d661` | As strict. They keep their faults and assertions, and a new test stages the member that never had the entry, though not beside a lying replica |
| `the_log_is_cut_before_the_old_committee_is_relieved`, in `0048b47c` | **Weaker.** Its new wait moves the loss of the replicas out of a window in which C6 fails. Only replicas fill a signer's gap, so the gap then stays, in the cut's file too |
| `known_bug_206_…`, in `172864af` | It takes that window over, by deleting the fetched blocks, and outside a handover. It expects the refusal to install, so **no test shows that service resumes after such a cut,** with a snapshot. Its loop of wipes has no bound, and a failure to draft could give the same words as the refusal |

## Bugs 200 and 205, the check of cover, and the finds that were left

One who wrote none of these read them, and ran no new test of them.

| Change | Verdict |
|---|---|
| the fix of [bug 200](bugs/200-a-vanished-committee-looked-present.md) | Sound: payouts draw only on free coins of unretired keys, which is the condition that it uses. **Left:** while an old key has only young coins, silence still counts for a twentieth. A committee that vanishes whole in the five minutes before they season can look present for up to `presence_ms` after that. Its payout then waits for it, or for a vote to pass it, as after any sudden loss |
| the fix of [bug 205](bugs/205-no-status-while-the-log-stood-still.md) | Sound. The release's gateways know `allow_old` on that route, and both tests only gained assertions |
| the deletion of `check/cover.rs`, in `b6389d9d` | Nothing that still holds is checked less. It served only to tell when a user must prepay `max_fee_rate`, and rules 3 have no prepayment. Such a charge now fails, unless members have reported a rate that gives it. What prepayment protected, a reserve that never falls below zero, is checked in every run, and was before only on a hostile ledger |

Of the finds above that were left, these are now bugs [230 to 235](bugs/README.md): the rotten page, the unconfirmed export, the unseasoned sweep, the theft from a move, the key that was never activated, and the sheets of openings.
The others cost time or an operator's step, or take more than the assumed faults. Two come nearest to lost money or a wrong answer:

- A key cannot be forfeited once a slow move has reached it after its holders left, which they may do only against `may-leave`. That money is reported as frozen.
- No vote writes a stolen late deposit off, so the books count it, and every audit with a ledger fails.

The same reader changed these tests, which nobody else has checked yet.

| Test | Change |
|---|---|
| `known_bug_206_…` | It is now two ordinary tests. Both assert the old refusal by its type, and then demand service and an audit from genesis. The gap is made by deleting a stopped signer's first records, in place of the unbounded wipes |
| `the_log_is_cut_before_the_old_committee_is_relieved` | The wait for whole records, which was judged weaker, is gone |
| the helpers that cut, in `confirmation/cuts.rs` and the devnet | Members' checks add their blocks before a cut is installed, as in the runbook |
| `a_held_deposit_hides_no_more_of_its_moves_frozen_coins_…` | 64 earlier deposits make its two share a move, as they did before bug 233's fix. Its assertions are the same |

## Bugs 206 and 230 to 235, the log's rare failures, and locks

One who wrote none of these read them.

| Changed test | Verdict |
|---|---|
| `known_bug_206_…`, now two tests | Stricter. They keep the refusal, and demand service and an audit after it |
| `the_log_is_cut_before_the_old_committee_is_relieved` | As strict as it first was, but **it could fail again.** Its first cut has too few stops on purpose, and no check added blocks to such a cut. With a gap, it was then refused for its blocks. A check now adds them whatever the stops are, and `a_cut_that_lacks_both_blocks_and_stops_…` failed before that. Nobody else has read this fix |
| the helpers that cut | As strict. They do what the runbook asks, and one test still installs a cut that nobody has filled |
| `a_held_deposit_hides_no_more_…` | As strict. It still asserts that its two deposits share a move |
| an audit's epochs in `cluster`, in `3d089be4` | As strict. Every audit must pass, and only a change of the gateway's own list repeats one |
| the outside client's last wait, in `359d8c13` | As strict. It waits for more, within the same 150 blocks, and no check has changed |
| the follower's tests, in `00b541d6` and `e27b454b` | As strict. They wait for a snapshot that exists, and keep their assertions |

| Change | Verdict |
|---|---|
| blocks without a certificate, in `26984610` | Sound. The store is acknowledged only up to the log's durable height. What is held back is at most the store's blocks after its last certificate |
| locks in the production crates | A search for each guard and each `watch` borrow, and a reading of what is taken under them, found no further cycle |

These runs were of development builds.

- The three tests of the upgrade from rules 2 passed, and so did CI's simulator sets for `heirs` and `hostile-ledger`, and seven of those with leavers. The planted bugs were not played.
- A cut was staged in which two members had only the first volume that the drafter lacked, and one only the second. With no snapshot to replay from, no member could add any, and it was refused. With `cut check --config`, as in the runbook, two checks filled it, and service and the audit passed.
- Two tries to stage the gap in the cut before the relief came to nothing. With the new signers' folders emptied while only two old ones ran, the ceremony did not end, in two runs. We suppose that they waited for a quorum, as restored signers must. With only their snapshots deleted, they filled their gaps before the replicas were lost.

## Setting up, the faults from the field, and the dashboard

One who wrote none of these read them. The field's scripts for unfit and busy ledger nodes, TLS, messages, balances, passphrases and addresses all passed. A cookie file and a password with `/#?@` worked in an audit.
Of 60 ways to save a file of balances, 22 were read rightly and 38 refused. Nine key files of the release, seven of them under odd passphrases, all opened.

| Find | Outcome |
|---|---|
| A row such as `#N/A,700000` passed for a comment, so an opening balance was left out without a word. Amounts under the heading "bitcoin" were taken as satoshis | Fixed |
| Adding an encryption key sealed the release's key file anew under the plain passphrase. `custody-rules-2` cannot open such a file if the passphrase file has a stray space | Fixed: the file keeps its bytes. A new file still needs the plain form there |
| A genesis file that has gained CRLF or a byte order mark is called "another genesis file", with no cause | Left. It is refused |
| A title, an empty row or `sep=;` above a heading is refused, mostly as a mistyped account | Left |

The verdict was polled on a 3-of-4 devnet, under up to 40 requests a second. It left `healthy` 3 s after two signers or two replicas were paused, and 1.2 s after every ledger node began to answer 503. That last one became critical after 10 s.
With one signer paused it said `healthy` and a margin of 1 for all 14 s, since `presence_ms` is 15 s.

| Change in `lab/gateway-checks`, judged by reading | Verdict |
|---|---|
| The rotation is shown from saved answers | As strict. The answers are real, and the assertions the same. The live page must still reach the end without an error, and `on_call.py` watches a live handover |
| The mocked halt is gone | Stricter: a real halt has the same two assertions. The address's return is no longer asserted after a halt |
| Reads wait for the present | As strict about what they return. A passing 503 used to fail them, though the API allows it |
| The fuzzers run beside the new scenes | As strict: they keep their own devnet, seeds and checks |

## Shedding, the queue of payouts, sweeps that advance, and the benchmark

One who wrote none of these read them, and ran nothing.

| Changed test | Verdict |
|---|---|
| `no_more_than_twelve_full_payouts_…` | As strict. The count is exact, and the last request is still deferred |
| the outside client's clause `turns` | As strict for the new rule. It checks both bounds, and that the same block accepted the next request |
| M17 in `lab/promises` | As strict. It counts the gateways' answers with the log's deferrals |
| `after_the_founder`, in `23e1ddf5` | As strict. It waits for one more condition |
| the outside client's `limited` and `stopped`, and the history checker's brake | Unchanged, but **they see less.** They judge only deferrals on the log, and no 503 that a gateway gives by itself. The author's run of `amended` had 204 checks of `limited` and 39 such refusals, so by estimate 35 or more were deferrals. Tampering needs one |
| the benchmark | As hard, and it checks as much. In a long sweep its fault comes sooner. Its ledger is quicker, so a comparison with older runs includes that |

| Change | Verdict |
|---|---|
| shedding, in `667cc5fe` | It gives only 503, and the log still hears of lacking coins and of the limit. But one account's share is 2,500 places, and the window holds 967 to 4,838. So one account can hold them all, and only the round robin protects the others. The documents now say so |
| signatures in batches, in `13be1d8a` | Sound. They go through the followers' own check, and a caller that hangs up strands nobody |
| twelve unsigned payouts, in `24f1ebd8` | Sound. Stand-bys' waves run for the whole queue at once, so a lying lead costs them once |
| sweeps that advance, in `ffd5c198` | Stand-bys still sign a missing part. But one that pays enough, and that only miners lack, is not announced again and raises no `transaction_stuck` while others are mined. Deposits can prolong that through the grace window. `CustodyTransactionUnsettled` still fires after four hours |
| polls and reviews, in `77622ffe` and `194dbc97` | Sound. A key's proof needs no poll, and a member that may not sign still asks for one |
| the ledger's shared lock, in `1408e673` | Sound. Rows are queued under the lock. A repeat that another overtakes gets that one's time |
| filling a cut, in `21549551` | Sound. The blocks get the same check as before, and the whole check follows |
| waiting for the snapshot's thread, in `00b541d6` | Sound. A restart in the same process waits for at most two snapshots, and that thread waits for no lock of the records |

A second reader of the fixes of bugs 220 and 221 found no fault. Only a replica that is already awake stays so for an overdue log, and only until the log grows. Passing a request on ends with the same news that its answer waits for.

## The promises after shedding and the queue of payouts

One who wrote none of the code brought the list up to date. A26, A27, C9, F12, H16, M23 and R13 are new, and P1 to P5 and U1 to U3 keep their words.
Three rows now promise less, as their designs say: H15 (an aborted key is forfeited with no vote), R10 (a sweep that advances raises no alarm) and A22 (below).

| Judge | Change |
|---|---|
| M17 | None. As changed in `667cc5fe`, it keeps its bound. But it dates a 503 by the gateway's block, so a lagging gateway could hide a wait. A26 now holds that lag to 5 s |
| M18 | **It had come to see less,** since gateways keep `paused` off the log: `cut` had one such deferral, and 1,062 such answers. It now judges the answers too |
| M14 | Stricter. Besides two unsigned turns, `awaiting_signatures` needs parts or a queue that could be full |
| A26, R13 | New: a gateway's other deferrals, and its verdict, which each gateway is now asked for up to twice a second |

These five noticed their falsifications in the record of `storm`. `M14 turns` did not at first, because its made-up event had no request, which M14 now reads. It has one now.

The six runs shared 24 cores, with a build of `230e802c`. **That lacks `85ebdb9f` and the fixes of bugs 220 and 221,** so this is no check of the last code. Each was run once and exited with 0, and none was void. The recorder was at most 0.4 s late.

| Profile, seed | Promises that held | Broken | Requests | Longest wait | Longest stall of the log | Payouts resumed after the power cut in |
|---|---|---|---|---|---|---|
| `storm` 2041 | 80 | none | 2,239 | 21.1 s | 6.6 s | |
| `market` 2042 | 80 | none | 2,426 | 15.6 s | 3.9 s | |
| `amnesia` 2043 | 81 | none | 3,983 | 15.6 s | 15.2 s | |
| `cut` 2044, `--seconds 1` | 83 | none | 2,253 | 15.1 s | 4.3 s | 2.7 s |
| `heirs` 2045, `--seconds 1` | 82 | none | 4,105 | 6.7 s | 3.3 s | 2.4 s |
| `disks` 2046, `--seconds 1` | 81 | none | 2,286 | 5.1 s | 2.7 s | 3.1 s |

Together they gave evidence for 85 promises. F6 had none, and the check does not judge the other 56. Some of that evidence is thin:

- No request met `awaiting_signatures`, so the queue's bounds were not tried.
- In the four records that we searched, no newcomer was ever `limited`, so M17 saw only acceptances.
- None of the ten checks of a cut reported blocks as lacking afterwards, and no gap was staged.
- Of 8,394 verdicts, 0 said `healthy`. This load nearly always has an alarm raised, such as `deposits_held`.

`85ebdb9f` is sound, by reading. The parts add up to the share, and a request that gives up returns its part. Its changed test is as strict about the room, and the new one takes over the share.
But a request's part is fixed when it comes. So after the places shrink, one account can hold more than a quarter for up to 4.5 s: 1.5 in the line, and 3 in a place.

A second reader agreed that the fuzz target `snapshots` was wrong, and found its new check of anchors sound. Our first new check of batches forgot that rotten ones are stepped over: it failed falsely, and the reader also found it weaker. The second judges each batch by its own bytes, and has had no second reader.

## A second reading of the last changes to the checkers

By one who wrote none of them.

| Change | Verdict |
|---|---|
| `996ef492` | Stricter. It excuses a subset of the sweeps that were excused, and its test keeps every assertion and gains one |
| M14 | Stricter. The old condition stays, and a second joins it |
| M17 | As strict. It keeps its bound, and judges more answers |
| M18 | Stricter. Its clause on verdicts had no falsification, and now has one |
| A26 | New and sound, but less than its promise: of `limited` it checks only that the block is recent, as the list says |
| R13 | New and sound, but no run had met `healthy`. Verdicts are now also read before the load, and a falsified healthy one is noticed |
| A22 | The release's words, with an exception of 4.5 s. It follows from the places that shrink in `667cc5fe`, and concerns no money |
| H15 | **Weaker,** and backed by [bug 234](bugs/234-coins-burnt-at-an-aborted-key.md). An aborted key was never given out, and H16 covers it |
| R10 | **Weaker,** and backed by [entry 71](71-the-hard-case.md). Its note still excused more than the code does since `996ef492`, and now names only earlier sweeps |
| `0e07d97b` | **Slightly weaker.** A batch with a seed's contents passed whatever its checksum was. That exemption is gone, a change that has had no second reader |

## A second reading of the merged checker's changes

By one who wrote none of them, and ran nothing. The merge itself, `7cf3bdf9`, was not read.

| Change | Verdict |
|---|---|
| The three tests of `ee0bd41f` | Stricter. Each keeps its old case |
| The fuzz target `snapshots` | Stricter. Its seed does not make every run alike |
| `withdrawals.fitting` | Stricter, and adds no chance of failure: `solvency.liquid` already fails on that refusal |
| The storm's early verdict, two falsifications, and [bug 283](bugs/283-a-storm-skipped-a-rotation.md) | Sound |
| The storm's rule of evidence | Stricter. A slow run that never meets some case now fails |
| CI's `outside_calm` | **Left:** it asserts speed, since A9, A26 and M18 allow a gateway 5 s of lag, and A12 3 s. Without a network namespace it passes untested |
| `ff331b54` | **Left:** a password that holds `://` is printed up to there. An error with a URL and a later, unrelated `@` loses the text between them |
