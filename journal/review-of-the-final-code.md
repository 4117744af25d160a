# A hostile review of the final code

Someone who wrote none of the code tried to steal, freeze or double-spend coins, with the powers that `SECURITY.md` grants: any
depositor, the network, n − t members, f replicas and shallow reorganisations, **all at once**. It was one short review, and is no
audit. It covers commit `866a471`.

**Read line by line:** `threshold`, `federation`, `signer` and `follower`, without their tests and lying modes. Of `bulletin`, only
signed heads and the last day's changes to the proposer, the pool and rejoining. **Not read:** the rest of it, `gateway`, `keys`,
`chain`, `ledger` and the commands.

No way was found to steal, to spend twice or to learn a share. There were **ways to freeze**. Earlier tests gave the adversary
liars or the network, and most of these take both.

## Found and fixed

All were found by reading, and each has a test in `crates/signer/tests/duties` that failed first. The fixes are `8327680` and `2ebb117`. Times are
simulated, from `cargo test -p signer --test duties -- --nocapture`; *never* means that the test gave up after 150 s.

With n − t liars every honest member is needed. In `slow_links.rs`, 3 of 10 lie, and the network makes one honest member slower
than each coordinator's timeout. It then counted as *silent*, and liars that answer pings were asked in its place.

| Attack | Before | Fix | After |
|---|---|---|---|
| Liars give a payout **no nonces**. The slow link adds 60 ms | never | an open order is a debt, as an answer is, so its debtor falls silent | 67 ms |
| The same for a sweep, with 800 ms | never | a member that is overdue comes after one that is silent | 8.9 s to retirement |
| They **hang up** on each order | never | that is a refusal | 6.9 s |
| They **take turns to refuse** a payout. Each was out for a second, and back before the last had had its turn | never | a fault keeps its author out for a further quarter of the time tried in vain | 5.4 s |
| The same for a sweep | never | the same | 24 s |
| 13 of 43 lie low until the slow member (600 ms) has been asked, and then stall six more sessions, so that **its session is dropped** | 1,349 sessions in 20 s, and no payout | small sessions are all kept, as in ROAST | 612 ms |
| One liar hangs up after its nonces and before the request, when it owes nothing | 326 sessions for one small handover | that is a refusal too | at most 10 |
| Anyone **pays a retired address** in every block. The moves counted as progress, so nobody took over from a liar that sat on its sweeps | unsigned after 25 s, with two blocks a second | only a sweep is progress | signed |
| n − t liars say that the last agreed block is lost. So did one honest member, whose node was on a **one-block fork** | **a halt**, until t cold keys have voted | a member says so only if its own block there has the full depth | no halt |

The last broke the rule that shallow reorganisations never reach the state machine. The state machine was right that one of
n − t + 1 reports is honest, but an honest report meant less than it assumed. A real deep reorganisation halts as soon as before,
since its branch is the longer one. A branch that an operator makes with `invalidateblock` halts once it has the depth.

*A wrong guess.* The dropped session was first tried with liars that only answer late. That paid in 958 ms, and was nearly listed as
disproved. Liars that are asked early use themselves up; the attack needs ones that wait.

*Weighed for the refusals: doubling each member's time out, as for bad answers.* Honest members refuse too, in bursts, and would
then be kept from later transactions for half a minute. The chosen rule forgets with the transaction. Its price: where exactly t
members are left, one that fails us late in a long wait can lengthen that wait by a third.

## Found, and not fixed

**Bad shares for absent members can freeze a key for good.** A lying dealer deals them, the network keeps their owners from the
log until activation, and then the liars stop signing. At 43-of-64 with `min_ready` at 49 that takes 21 liars and one absent
member, or 7 and 15. `a_true_complaint_after_activation_raises_the_alarm_once` already plays the first half. The alarm says to
rotate, but a rotation needs that very key. The design counts such members among the n − t and the chaos runs keep within that, but
`SECURITY.md` granted the adversary both powers and said that nothing would be lost. It now says what is true. `min_ready` = n
closes the hole and gives every member a veto; closing it for free takes publicly verifiable encryption of shares.

## Each rule, and what was tried

Paths start at `crates/`.

| Rule | Kept by | Attack tried |
|---|---|---|
| A durable anchor before signing; halt on a fork | `follower/src/anchor.rs`: `observe`; `machine.rs`: `anchor`; `follower.rs`: `check_extends`; `may_sign` in `signer/src/shell/mod.rs` | A state from the middle of a run, before its sync: the run is held back. A snapshot that jumps the anchor: the hashes between are walked. Flights that a rewind brings back: planned before the anchor |
| Two clocks | `federation/src/state.rs`: `advance_clocks`; `bulletin/src/replica/proposer.rs`: `is_timely` | Ending a phase with one stamp: the step is capped. Holding a batch open with an id from the future, or closing it with an old one: `batch_for` believes an id only between two blocks |
| At least t dealers | `threshold/src/keygen/group_key.rs`: `Transcript::new`; `federation/src/ceremony/phases.rs`: `lacks_dealers` | Late complaints that leave fewer: checked again at each restart. Proofs for the undone key: they cover the transcript. Founding's back-off: it lengthens a deadline and lowers nothing |
| No hidden script path | `threshold/src/tweak.rs`: `taproot` | The last dealer choosing the key: proofs of possession, then an offset hashed from the transcript |
| Shares are never written | `threshold/src/keygen/share.rs`; `signer/src/ceremony.rs` | A complaint as a decryption oracle: the dealer has proven its ephemeral key. A share as a signing oracle: it signs one tagged message, under another key than the group's |
| Only medians; clamped fees | `federation/src/settlement/reports.rs`: `take_medians`; `epochs.rs`: `activate` | 21 liars among exactly 43 reports: the median is the 22nd value, which lies between honest ones |
| Nothing counts before it is settled; a deep reorganisation halts | `signer/src/watcher/chain.rs`: `is_deep`; `watcher/mod.rs`: `view`; `federation/src/settlement/mod.rs`: `settle` | **A halt from a shallow fork: it worked.** Old votes after a rewind: cleared, and the parent must match |
| The last grace height | `federation/src/epochs.rs`: `activate`; `deposits.rs`: `reason_to_hold` | A window that ends below an agreed block: the greater height is taken. Retiring before its last deposit: that is in the pool before the planner runs |
| One class for every output | `federation/src/settlement/mod.rs`: `settle_transaction`; `deposits.rs`: `classify` | Withdrawing to the next key before it is watched: the output is held, once. Releasing a deposit in mid-move or twice: `is_releasable` |
| Acceptance debits, numbers and reserves | `federation/src/withdrawals.rs`: `accept`; `planner/payout.rs`: `join_batch` | A forged request inside a batch of signatures: see below. A batch that never closes: its deadline is at most 30 s away, and blocks count when the clock stands |
| What could not be paid is refused | `federation/src/withdrawals.rs`: `examine`; `planner/payout.rs`: `fund` | Overflowing amounts; a batch whose change no longer fits; too many signature operations: 95,000 vB of P2PKH outputs cost 11,200 of 16,000 |
| One decision for an id | `federation/src/decided.rs`; `withdrawals.rs`: `decide` | A replay as its mark is dropped: both use `has_expired`, at one time. A changed hint or signature: the mark is of account and id |
| A coin goes to one transaction, once | `federation/src/vault.rs`: `take`, `launch`; `planner/moves.rs`: `take_movable` | A child's input that also reaches the pool; a second child after a rewind; an orphan's coins freed twice |
| Payouts are submitted in order, until settled | `signer/src/relayer/mod.rs`: `next_payout`; `tracker.rs` | Forged or short lists of signatures: `Job::Verify`. **Keeping one from being signed: it worked** |
| A payout spends one key's coins | `federation/src/planner/payout.rs`: `find_funding`; `planner/mod.rs`: `can_sign` | Liars that report, so that an old key looks able: while they are n − t, it is |
| A request names what is to be signed | `signer/src/mandate.rs`: `find`, `part`; `signing.rs`: `serve` | Parts that are empty, overflow or overlap: refused, or signed again with other nonces. Each message commits to the whole transaction, so parts of two cannot be mixed |
| A nonce is random, and used once | `threshold/src/signing/nonce.rs`: `bind`; `signer/src/signing.rs`: `take_nonces`; `stockpile.rs` | Overlapping ranges, and a request that fails halfway: the nonces leave the stock first. A false `R` among the hints: see below |
| No snapshot on a retired committee's word | `follower/src/snapshots/fetch.rs`: `believed`; `federation/src/succession.rs` | Making the succession differ from the full state, by a padded variant number or by motions about money: neither changes a rotation |

## Suspected, and disproved

By reading, unless a test is named.

- **The multi-scalar multiplication.** A forger chooses its points, so equal and opposite ones meet in a bucket: both cases are
  handled before the shared inversion, and no run is zero. No factor has a magnitude above 3. The last digit's carry has a place
  at every width from 4 to 9.
- **Hints for y.** `k256` writes infinity as (0, 0), which is also `Hints::NONE`, and a key at infinity would sign anything. But
  `from_coordinates` checks the range and the curve's equation, and `hinted` the parity. So a hint gives `lift_x` or nothing, and
  need not be among what the weights are hashed from. Two entries by one key can share the first one's hint for that reason.
- **Hints for `R`.** The weights cover hints, nonces and coefficients, and a coefficient covers signers, key and message.
- **Cards that are checked late.** A card is skipped only if it equals, byte for byte, one that the active committee holds.
  Repeated keys are still looked for among all of them.
- **A spike without end.** Liars can move the median only among honest estimates, and the remembered rates age with each block.
- **Taking turns in a ceremony** uses at most an eighth of a phase, and depends on nothing that a liar says.
- **Signed heads** cover the asker's challenge, the head's hash and the word *live*, under a domain of their own.
- **Admission in batches** pairs verdicts with entries in order, and checks singly if the batch fails.

## Left open

- The freeze by bad shares, above.
- Large sessions are still dropped, to bound memory. So at 43-of-64 a payout of more than 46 inputs can be crowded out, for as long
  as the network keeps an honest member over six timeouts behind the rest, for every coordinator. It is paid once that ends.
  That a dropped session counts against those it waited for [has a test again](mending-what-was-left-open.md).
- By reading only: liars that keep every heir busy slow the standstill's clock 60 times, so a sweep that they sit on can wait some ten minutes.
- Likewise, members that are in no hurry can hold each payout for just under the timeout, and are never blamed.
