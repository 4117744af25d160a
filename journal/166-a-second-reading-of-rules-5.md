# 166. A second reading of the first changes to rules 5

A model that wrote none of them read the changes since `3cf1f59e`. It asked of each changed test whether it is as strict, and audited the state machine, the sponsor and the gateway's index against the protocol. **It ran only one seed of the simulator, two of CI's lints and two tests,** so the rest comes from reading.

It found one wrong credit and one structure that a stranger can inflate. It found no double credit, lost coin, unbalanced book, panic on outside input, or snapshot of rules 4 that would not open.

**It missed four bugs in the code that it had read:** 731, 811, 812 and 813, all about openings. A tester found three with real processes, and the author the fourth. The reader had wondered about an idle federation, and did not follow that up.

## Findings in the product

| Finding | Outcome |
|---|---|
| An opening in the first seconds after the upgrade took a payment in any shallow block. The rule trusted the last votes to have named such payments, and votes under rules 4 named none. | Fixed ([810](bugs/810-an-opening-at-the-upgrade-took-a-payment.md)), and read again. |
| The same after a step of addresses, since a member votes before it has read the shallow blocks again. | Fixed with it. |
| The upgrade noted every watched address of every key with counted dust, one by one. Once 1,000 deposits are held, 330 sat to each past key does that. 20 keys and 600,000 addresses make 12 million entries in each snapshot, and a gigabyte for anyone who asks for the descriptors. | Fixed, and read again. The state keeps one number for each key, and a gateway presumes at most 100,000 addresses. |
| A sponsor's child on its own payment is listed as upkeep, though F4 promises all children. And its coins are chosen for the dearest rival, which may be a stranger's. | F4 now says the first. Coins are chosen for each offer. |
| n − t members that fall silent make a handover pay a spike's fees. | It is by design, and SECURITY.md now says so. |
| A name can go on record again after its transaction has settled, from reports that still have it. | Left. It repeats an event, and holds nothing more. |
| With a flood of early payments, n − t liars, and as many honest members that have not read the block, the first member to finish its list ends `is_behind` while the rest have one vote. | Left. A stranger could then get one of the smallest. |

## Findings in the checks

| Finding | Outcome |
|---|---|
| A ledger node that was unreachable at the end left the run `correct`, although its verdicts were missing. | Only the lost provider's may be. |
| The pinned judges left out two files that decide the order. | Both are pinned. The sort in `recorder/ledger.rs` and the storms' `judge.py` are not. |
| The promise M14 was judged in part by what restates the planner. | That part is F13, with the same lies. |
| A step could drop out of CI's plan unnoticed. | A lint compares the two lists. |
| The benchmark's older tests went from 8 threads on 10 processors to 3 on 9. | They are back. |
| Neither checker can tell that an opening's tip is too low, so bug 810 would pass both. That was so before. | A seeded test of the state machine judges it. |
| `bench vault` did not know a recovered coin, and one saved state was read by no test. | Both mended. |
| Across hosts, the burst that goes with a provider's loss starts 100 ms after the provider falls silent. On one host it starts at the loss. | Left. Compare such figures with care. |

## Changed tests

| Change | Verdict |
|---|---|
| Order across ledger nodes | Stricter. The old judge is unchanged, and each node's rows keep their order through the stable sort. The new check adds that every first acceptance of a payout must provably follow one of the payout before. A wait is judged without its clock's error, as before. |
| The planner's checks move to `conformance` | As strict. But for type annotations they are the same lines, in the same profiles, with the same falsifications. |
| CI's one queue | As strict. A script compared the plan with the steps, and the diff shows every seed. Any exit but 0 fails, and 77 does too where CI has the privilege. The profile `rounds` and the upgrade from rules 4 are new. On fewer than 32 processors it runs one step at a time. Neither that nor a fresh clone was tried. |
| Openings in both checkers | They follow the new rule. The outside one now bounds the tip, which is stricter. Both now excuse a held payment whose name one report had, where the rule demands n − t + 1. A name cannot be foreseen, so no sound payment passes by that. |
| The reserve in both checkers | As strict. A coin comes back only if it was left, and a move's cost only once. |
| The sponsors' cap in the model | **Milder, with the promise.** A pair may now pay the very price of an eviction: without bound against its own child, and up to 153/65 of the bid against a stranger's. A child may also spend the wallet's own payment. The three checkers make the same exception. They take the price of any earlier spend of the parent, evicted or not, and the lab's skips a child with no hook. |
| Six expected failures: 390, 588, 620 twice, 621 and 703 | Each is now a test with the same assertion or a stronger one. Bug 481's test demands the descriptor again. |
| Cursors that expected `archived` | They now expect the very deposit. The other queries still expect `archived`. |
| Resupply and foundings | As strict. The dripping liar and the silent replica keep their pauses and assertions. The test of old certificates first refuses the new request, as an old release would, and has gained a deadline. |
| `may_sign` becomes `synced` | The same condition everywhere. |
| The wait in `checker::with_prices` | Stricter. The old one was true from the genesis on, so the lies sometimes had no deposit to change. |
| Three tests with floods of moves | Another workload with as many moves. Each still asserts that it has enough of them. |
| Saved states | All of rules 2 and 3 are kept, and have passed through rules 4. |
| `Devnet::cut`, and a cut without Dave | Stricter. No refusal is passed over, and a vote needs its two signers. In the chains from rules 2 and 3 any vote passes, as it did before: see below. |
| The burst of deposits | It pays 10,000 accounts again, in place of ten. Their transactions take 1.7 times the room, and so can be spread over more blocks. |
| A batch under rules 4 in the upgrade's test | It names one account twice, since rules 4 hold any other. Rules 2 and 3 keep theirs. |
| The client in the upgrade from rules 2 | **Milder, with the promise.** It is that of rules 4, since today's no longer reads such a gateway. The changelog says so. |
| Addresses that hold no password | **Milder in one case.** `http://one:80/path` became `http://one.example:80/path`, so a message may now hide the port and path of a host with no dot. That errs toward hiding. |
| The lowest proven tip, and a simulator step that plays on after a failure | Stricter, and as strict. |

## An upgraded replica votes at once after a cut

That is safe. A cut's segment counts as opened at the time of the last block that it keeps, which is before any vote in it. The process has held its disk since before then, so no earlier run can have voted there.

The start at a cut passes on the time that the upgrade wrote, and does not count back anew. So a clock that was far behind then can make a restored replica seem older than it is. Such a replica already counts among the f. Writing the variable at a cut too would close that.

## Seed 101 of `hostile-ledger` with real expiry

CI failed there, and the trace points to [bug 94](bugs/94-spends-that-a-reorganisation-returns.md). A reorganisation returned a sweep to the mempool, and it stayed there with two later payouts. The sponsor's one child was refused 149 times as a `TRUC-violation`. With an early expiry the seed passes.

Both payouts spend the sweep's outputs, so the bug needs no recipient, and no sponsor can end it. The same case was not played at `3cf1f59e`. A planner could prevent it, by spending only one output of a transaction until that has seasoned.

**The test asked more than is promised,** since P4 sets no limit for a payout whose coin a deep reorganisation has undone. Its replacement keeps the seed and every other check, and waits for the mempool's expiry if such a pin exists after 300 s.

**That replacement is milder than it need be.** Once there is a pin, all that is undone gets the 2,016 blocks, also what has nothing to do with it. To be as strict, it must fail at 300 s unless all that is left waits for the pin. It does so now.

## The tests of pruning

Replicas now replace a bad file of their archive, so a test that waited for every node to complain of one failed in CI. Two tests now hold the folder's lock while the file must stay bad, and assert all that they did. They passed one run. The reader wrote this change, so it needs another.

`mend_archived` waits for that lock on a thread of the runtime, so a holder that hangs stalls the replica's archiving. That is left.

## Designs that were read before they had landed

| Design | Verdict on its tests |
|---|---|
| One standing leader | **One fault test is four times milder.** A lying leader's junk may take the whole budget, where it took a quarter, so SECURITY.md must change with it. No test bounds the wait under a leader that fills the budget and stays just within the limit on censoring. The other changes renumber replicas, or merge cases that one journal makes the same. |
| Early members | None is milder. They are named before any honest dealing, as [the proof](167-what-the-proofs-cover.md) needs, and a test shows both sides of the bound. |
| Slow members in a sweep | None is milder. One test now expects sweeps to give way wherever the quorum is, which is the new rule. Across regions it then needed a lighter workload for its queue to drain, which it had not checked before. |
