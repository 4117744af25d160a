# A hostile review of the nodes and the cryptography

Someone who wrote none of the code tried to steal, freeze or double-spend coins, to extract a share, to crash a node from
outside, and to get a wrong final answer from a gateway. It was one short review, mostly by reading, and is no audit. It
follows [the review of the state machine](review-of-the-state-machine.md).

**Read:** all of `threshold`, `signer` and `follower` but their tests and lying modes; the bulletin's reader, writer, pool,
proposer, client port and rejoining; the gateway's submission and index; and in `federation`, entries, decided requests,
checkpoints, motions and succession. **Not read:** the bulletin's engine wiring and log file, `keys`, `chain`, `ledger`, the
operator's commands and the gateway's views.

No way was found to steal, to spend twice, to learn a share or to get a wrong final answer. **Members within the tolerated
n − t could freeze payouts and sweeps**, in several ways.

## Found and fixed

All were found by reading, and each has a test that failed first. The fixes are `c74f089` and `57fc50e`. Waits are in simulated
time, from `cargo test -p signer --test duties -- --nocapture`; the tests give up after 150 s.

| Attack | Before | Fix, and after |
|---|---|---|
| Three liars of 10 take turns to **hang up** on a request. A new link came with a clean record. | the test failed | To hang up while an answer is owed is to refuse it. 19 ms. |
| 15 of 46 take turns to **answer correctly, but late**. ROAST keeps every session; we keep six, and they answered just after theirs was dropped. | no payout; the test was stopped after 150 s of real time | Whoever a dropped session waits for has refused it. 759 ms. |
| 13 of 40 take turns to **refuse** a sweep after 950 ms. The first was forgiven, after 10 s, before the last had had its turn. | no retirement | Each relapse doubles the doubt, up to ten minutes. The epoch retires. |
| One member orders nonces, hangs up and **dials again**. The bound on jobs was a link's, and the jobs outlived it, so the urgent threads' queue had no bound. Ceremonies and refills wait in that queue. | 100 links got past a bound of four orders | The bound is a peer's, and a closed link counts until its jobs end. |
| A **light job** that ended struck a heavy one off the same account. | 20,480 nonces queued, against a bound of 8,192 | The lightest is struck off. |
| A nonce at infinity takes 2 bytes to send and 130 to hold, so a request of 512 KiB **unfolded to 32 MB**, and 256 inputs may wait. | 250,000 nonces decoded | Decoding stops at 2,048. |

The first three have one cause. Earlier tests' liars all lied at once, and so were all caught by one session. Liars that
cooperate spoil one session each. For the same reason, when suspects are needed for a quorum they now get a turn each, and are
no longer chosen by speed, which a liar can always win. That change has no test of its own.

Keeping every session, as ROAST does, was weighed and not built: n − t + 1 sessions of a full transaction would hold 200 MB at
43-of-64.

## The cryptography

Nothing was found. Beside the BIPs' vectors, which the tests run, these were checked by hand.

- **Signing.** The coefficient binds signers, nonces, key and message. The signs for the internal key, the output key and `R`
  follow BIP 445. A secret nonce has one reader, which consumes it, and the stockpile only moves nonces.
- **Both batch checks**, of hints and of entries' signatures, hash their 128-bit weights from all that they test. An `R` at
  infinity fails the first, and is then computed. Entries that fail together are checked singly, so nodes that split a block
  differently still agree. The signed digits fit at every width.
- **Key generation.** Both proofs of possession cover the whole dealing, its ceremony and its dealer. The offset goes into the
  key, every share and every verification share. A complaint reveals only a point that its dealer has proven to know.
- **An identity key** signs four things, each under its own tag: a card, a statement, a link's greeting and a checkup. A
  stranger chooses only the checkup's challenge. A greeting covers the handshake's hash, the far end, the lane and the
  direction, so it can be neither relayed nor reflected.

## Each rule of the design, and where it is kept

Paths start at `crates/`. A star marks what the first review covered, and this one only located.

| Rule | Kept by |
|---|---|
| A durable anchor before signing; no other branch; halt on a fork | `follower/src/anchor.rs`, `machine.rs`, `follower.rs`: `check_extends`; `may_sign` in `signer/src/shell/mod.rs`; `bulletin/src/chain.rs`: `compare` |
| Two clocks | `bulletin/src/replica/proposer.rs`: `is_timely`; `federation/src/state.rs`: `advance_clocks` |
| At least t dealers | `threshold/src/keygen/group_key.rs`: `Transcript::new`; `federation/src/ceremony/phases.rs`* |
| No hidden script path | `threshold/src/tweak.rs`: `taproot` |
| Shares are never written | `threshold/src/keygen/share.rs`; `signer/src/ceremony.rs` |
| Only medians, and clamped fees | `federation/src/settlement/reports.rs`: `take_medians`* |
| Nothing counts before it is settled; a deep reorganisation halts | `signer/src/watcher/chain.rs`: `deep_blocks`; `federation/src/settlement`* |
| The last grace height | `federation/src/epochs.rs`: `activate`*; `deposits.rs`* |
| One class for every output | `federation/src/deposits.rs`* |
| Acceptance debits, numbers and reserves | `federation/src/withdrawals.rs`: `accept`; `planner/payout.rs`* |
| What could not be paid is refused | `federation/src/withdrawals.rs`: `examine` |
| One decision for an id; answers for ever | `federation/src/decided.rs`; `gateway/src/submit.rs`: `final_answer`; `no_later_than` in `gateway/src/node.rs` |
| A coin goes to one transaction, once | `federation/src/vault.rs`*; `signer/src/mandate.rs` |
| Payouts are submitted in order, until settled | `signer/src/relayer/mod.rs`: `next_payout`; `tracker.rs` |
| A payout spends one key's coins | `federation/src/planner/payout.rs`: `find_funding`* |
| A request names what is to be signed | `signer/src/message.rs`, `mandate.rs` |
| A nonce is random, and used once | `threshold/src/signing/nonce.rs`; `signer/src/signing.rs`: `take_nonces`; `stockpile.rs`; `shell/workers.rs` |
| No snapshot on a retired committee's word | `follower/src/snapshots/fetch.rs`; `federation/src/succession.rs`. [Changed](17-trusting-a-snapshot.md): by default the operator names nothing |

## Left open

[A later round](the-reviews-open-findings.md) reproduced and fixed the floods, and says what stays. As the review left
them, none was tested; they come from reading. `SECURITY.md` lacked the first four, and now has them.

- **Old keys and a corrupt bulletin.** More than f replicas, with t custodian keys of *any* past committee, can certify a history
  in which that committee handed over to them, and vouch there for an invented snapshot that spends today's coins. A wiped
  signer under the default trust would believe it. An anchor, or `trust` in a recent key or checkpoint, prevents that.
- **A member can slow the others.** Its work is bounded at any moment, but not by the second. It can keep 8,192 nonces in each
  lane's queue (a third of a core-second), empty the stockpile, and keep the duties' thread busy with small orders.
- **Floods.** A stranger's handshake or checkup is served on the thread that pays, at no limited rate. Whoever reaches a
  replica's client port, as every gateway does, can take all of its connections; and from many addresses it can fill the queue
  that heartbeats share with markers.
- **A rolled-back disk** costs a signer its anchor, and may make a replica one of the f.
- Liars that take turns still cost a timeout each, whenever they have been forgiven, and each coordinator learns for itself.
