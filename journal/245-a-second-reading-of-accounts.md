# 245. A second reading of accounts

[Entry 200](200-an-account-that-a-bridge-can-trust.md) moves money, and much of it had never run. Someone who had not written it read it as a thief and as a bridge's engineer would.

## Found

| Bug | What a thief or a bridge met | Fix |
|---|---|---|
| [948](bugs/948-a-freeze-proved-a-closing.md) | A thief and a lying gateway could prove that an open order was closed, and have it paid too | A message has one reading |
| [945](bugs/945-a-thief-used-up-a-freezes-id.md) | A thief who saw a freeze could use up its id, each time | A control's id is kept for its signer |
| [946](bugs/946-a-pause-let-a-thief-lock-the-owner-out.md) | A pause did not keep a thief from locking the owner out | It holds a change that has no delay |
| [947](bugs/947-a-busy-account-could-not-be-guarded.md) | A busy account's approvers could sign nothing | Gateways need not agree on its balance |

`account sign` signed before it showed anything, so it now also works without a key. The planted bug that ignored the daily limit broke an invariant, and its seeds panicked before the judge saw them. It now never draws the limit.

Order numbers made almost nothing in the client needless: a request's file still protects whoever signs none. So the client was not shortened.

## Speed

`9ec5af6b` against these rules, in turn on a quiet host of 32 cores. All twelve runs were correct, and none refused a request. Times are ms.

| Row | Figure | Before | After |
|---|---|---|---|
| `bench handover` | the wait | 131, 131, 129 | 125, 135, 126 |
| | sweep, s | 2.7, 2.6, 2.6 | 2.7, 2.5, 2.5 |
| `--signers 16 --depositors 100000 --steady 12 --rate 4000 --set withdrawal_fee=0` | the wait | 143, 141, 140 | 103, 111, 103 |
| | median | 76, 74, 74 | 67, 67, 66 |
| | all nodes' CPU, s | 111, 107, 102 | 105, 106, 103 |

In the second row, "before" has many plain accounts. "After" has one account with a policy, a spender and order numbers, by [a patch](245-one-account.patch) of the load. Its amounts are a tenth as large, so its shorter waits are no gain. The fee is 0 so that P4's checker can judge it. That row has no handover, and `--deposit-burst` and `bench growth` were not timed.

The same patch later ran **during a handover,** in turn with plain accounts at `338f4243`, which has the gateways' pace: `--signers 16 --depositors 100000 --coins 20000 --run 4000 --set withdrawal_fee=0`. The one account was paid 4,031 to 4,090 a second and waited 122, 116 and 127 ms. Plain ones were paid 4,028 to 4,038 and waited 122, 143 and 129. All six runs were correct, and refused nothing. That is one site: across regions a busy account meets [the pace's slow start](220-the-run-measured.md).

## What ran

All on debug builds and a crowded host. Only the state machine's tests, the fuzzers and the planted bugs had the fix of bug 948. None had the priority fee.

| Check | Result |
|---|---|
| 26 rules, taken out one at a time | each fails a test of the state machine |
| The simulator: ten profiles and `--addresses`, 40 to 100 seeds each; `seeds` | pass |
| `--thief`, alone and with `braked`, `amendments`, `cut` and `priced` | 224 seeds pass. With `greedy` all fail, since that judge takes the thief's refusals for honest ones |
| Planted bugs | 55 of 56 were caught, and the last once it was mended |
| The fuzzers `api` and `entries` with seeds that have terms; `state_machine`, `proofs`, `snapshots` | pass. `state_machine` still plays no terms |
| The gateway's two tests; the runbook's test | 10 of 10; 3 of 3 |
| The example bridge, which is now killed while the handover is held open | 6 of 6, in 49 to 116 s, on three cores that other tests shared; once with 90 burns |
| `outside --profile robbed --tamper`, which now judges the exported log | passes, once |
| Upgrades from rules 2 and 3; `deploy/check` | pass |
| A policy file in 25 spellings and 15 mistakes; 40 commands, most of them wrong | none is misread, and each error names its cause |

The bridge that failed twice in [entry 211](211-landing-the-log-and-signing.md) was the old one, whose code is gone. That cause stays unproven.

## Changed tests, as a second reader finds them

| Test | Verdict |
|---|---|
| `world.rs`, `check/books.rs` | As strict: they only count two new kinds of fee. |
| `check/statements.rs` | As strict where no such fee is paid, and it demands a line for each. Such a line's own balance is checked only if it is the last. |
| `gateway/evidence.rs` | Stricter about numbers of dust and about lists. No test shows any more that `list descriptors` says INCOMPLETE, which only dust from rules 4 can cause now. The gateway's `uncovered` has a unit test. |
| `federation/conversion.rs` | As strict: the states of rules 3 are still taken over, beside those of rules 4. |
| The moved planted bugs | The same faults, and each is caught. |
| `await_mid_sweep` | **Milder:** any progress gave it 180 s more. It has an overall limit again, of 180 s for each 500,000 coins. |
