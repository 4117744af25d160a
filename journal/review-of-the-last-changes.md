# Review of the last changes

A hostile reading of everything after [the last review](review-of-the-final-code.md), from `866a471` up to the frozen **`470990f`**, by someone
who wrote none of the code but `b3a3561`. A *mutation* is a temporary change to the code, to see a test fail; none was kept. All
ran on 12 of 32 vCPUs (Xeon), much of it at a load average of several hundred.

## Findings

**One lying replica could hold a starved signer back. Fixed in `b3a3561`.** A reader that gulps paused for 250 ms after every
delivery, and added the pause to its source's deadline. A source that sent one block for each pause therefore never missed a deadline.
It could give the signer 4 blocks a second, while the log makes up to 40, for as long as the signer was starved. A signer that lags
signs no new payout, so with more than n − t on that source it could have broken P4's wait. The reader now pauses only when it has
every block that it knows to be final. We found this by reading, and did not stage the attack on processes: the test checks that
decision alone, and failed before. With an honest source the reader still paused after 22 of 22 deliveries.

**Documents, mended.** The README said that no motion lets an epoch with a lost deposit retire. The architecture gave retirement no
exception. SECURITY.md did not say that after `abandon` a stranded transaction's good coins lie unspent under a retired key. The runbook
no longer said that its operators must keep their key files. The trial, the slower pings, starvation and the rarer polls were missing.

Left open, all found by reading:

| Finding | Why it stays |
|---|---|
| `motion check` passes `abandon` for a deposit that is only waiting to settle again, and right after a `resume` every deposit is one | The log cannot tell. It takes t custodians, `motion show` tells each what to look up, and the runbook now warns |
| `abandon` passes payouts, but its check does not ask whether the active key can sign, as that of `pass` does. Nor does `motion show` give the value of the good coins that are stranded | It is advice only, and the test would need real processes and a race with `presence_ms` |
| If an abandoned deposit returns after its epoch has retired, an orphaned sweep of that epoch again holds up the next one's retirement | Anyone can send it from the lost block, or the old operators sign it again |
| With more than 7 replicas a gulping reader may take head answers more slowly than they come, and then not count as caught up. The third reader suspects this, having found `b3a3561` sound | Not tried. The design has 4 or 7. (Later [found true of those too](20-scheduling-sweeps.md#on-a-starved-host), and mended) |
| `export::write` is now called only by tests and the fuzzer | It is one line |
| The signer's folder lock (`536d923`) has no test, and the port reservations (`d810e38`) got no new one | Their evidence is in [their entry](unreliable-tests.md). Both read sound |

## Found sound

| Change | What we asked |
|---|---|
| `abandon` | **P1:** it calls neither `take` nor `add`, and ends no flight. **Books:** they go by all flights, not the awaited ones. **Order:** it passes only payouts that cannot be mined, each with the event that the checker knows. **Panics:** each txid that it passes comes from the flights; orphans keep their numbers, so parents come first. **Replay:** a carried motion stays closed until it expires, and a deposit that is lost twice needs two votes. **Retirement:** an epoch still waits for every free coin, and for every flight that can be mined. A deposit that returns later puts coins under a retired key; they are swept if its operators come back, which is documented and tested. The protocol has the motion, the audit runs the same state machine, and the API shows motions as text, so its schema needs nothing |
| no child for what an orphan strands | It only withholds a child, until the orphan settles |
| `log export` | The head that it falls back on is certified, so a liar can only shorten the file, and only when no replica that has more answers. It then says `growing: false` |
| the gateway | An oversized body is discarded as it comes, within the same 10 s. The four ranges of the index's count meet exactly |
| the trial | Liars that pass it cost what they did before. It begins again only when nothing can be signed, which n − t members cannot bring about |
| slower pings | They are never more than 10 s apart, and a stalled session still pings everyone at once |
| starvation | Every job counts for at least 16, so a liar's jobs would have to take 17 ms each to fake it. We saw none that could; we did not measure that |
| calls wake only the signing duty | A flood of them cannot keep the other duties past their tick |
| only the newest update is taken | Still only one that the anchor covers, and an error among them still stops the signer |
| rarer polls | With 7 replicas and 2 down, the third newest answer is at most 1.2 s old, of the 2 s allowed. A source that lags by a little is noticed up to 150 ms later |
| the ledger's starved sweeps | The foreground never waits for the background's copy of the work |

## Tests that changed

| Test | Was the old one wrong? | Is the new one as strict? | Mutation |
|---|---|---|---|
| `an_equivocating_leader_forks_nothing` (`637c574`) | Yes: it waited for a lie that its liar seldom told | Stricter: the lie must be caught again under load. Honest replicas, limit and check are the same. 19 of 19 passed, in 6 to 17 s | A replica serves the block that it saw last for any certificate: 5 of 7 runs failed, and 4 more that we cut off at 50 s had not ended. So it catches that usually, not always |
| the follower's `make_key` (`037e4c4`) | Yes: a command's 20 s also timed a replica's `syncfs`, which depends on other programs' writes | Every assertion is the same. **One limit is looser:** a replica's first block may take 90 s, not 20. No document promises that time | none applies |
| its replacement (`0ef3a80`), judged later by a third reader | The same | Yes: the 20 s are back, and the test flushes other programs' writes first | read only |
| chaos and `misbehave/liars.rs` (`b42728f`) | It missed a breach | Stricter | A signer ignores the txid: seed 18 fails with `signed without a mandate` |
| `a_payout_that_nobody_can_sign_is_passed…` (`18c63be`) | It relied on a check that wrongly said `ok` | Same faults and assertions. A new test has the check fail, and then pass | Without that check, the new test fails |
| `liars_of_two_kinds…`, now two tests (`32b312e`) | The trial had made it too easy | Yes: one keeps the bound of 2.25 against cleverer liars, and the other has the old liars and 1.1 | No smaller stake after a failure: 3.57. No trial: 1.87. Each fails one |
| the simulator's verdict on proving an active key (`f8096a3`) | It blamed a signer that had not seen the activation | It goes by the signer's own log, and has a planted bug | read only |

New tests that we saw fail under a mutation: `lost_deposits` (three mutations), the slow sweep's pings, the liars whose session is dropped,
both of starvation, the oversized body, and the replica that ends with its task. The gulping reader's test and the starved ledger's each
passed 40 of 40 runs, half of them on two cores. The test of `8f03dfe` went with the change that it tested (`821afaa`).
