# Review of the fourth round

Someone who had written none of it read `6422f56..a5b84ee`: the gulping reader, the wait for a dying predecessor, the signer's
refactoring, `missing` and `shortfall`, every changed or new test, and the prose. We found no way to steal, freeze or double-spend a
coin, or to crash a node.

## One defect

A node that found its port or folder taken logged a warning if *any* process of this program was dying, also one that had nothing to
do with it. `operating/mistakes.rs` wants exactly one line from six such starts, while the tests beside it kill nodes, so it could fail
by chance. We did not see it fail. With a namesake whose main thread had ended, the real binary printed three lines in place of one.
The line is now for debugging only (`88af1ab`), and a test that failed before holds that. The price is that a node waits in silence.

## The rest of the nodes, by reading

| Change | Verdict |
|---|---|
| The reader | It pauses only when it has every certified block that it knows of, so the source has no deadline then, and loses nothing now that the pause does not put one off. Answers come at the reader's own pace, so a liar cannot keep it taking them, and only a true certificate denies it its pause |
| `predecessor` | The kernel's lock and `bind` still decide, so two nodes cannot share a folder. Outside tests, `bind` is called only at a node's start and by `config check` |
| `View`, `Step`, `Starvation` | Two small changes of behaviour: the coordinator's tick learns of starvation one step later, and a member that leaves every committee forgets it. Both touch timing only |
| `missing`, `shortfall` | They are not in the state, so no snapshot changes, and neither the state machine nor a signer calls `books`. They add a few passes over what is in flight or held to a function that made such passes already |

## The tests that changed

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `misbehave/secrets.rs` | Yes: its control walked a folder whose files were being deleted | Yes. Every search for a secret comes before the kill, and the control must still find the account. It passed our one run |
| `reader/task.rs` | No, but the code that it called has moved | It makes the same two assertions, and fails if the reader always pauses. The new one fails if it takes only one answer. **A little looser:** both call `end_gulp` directly, and nothing fails if the loop stops calling it |
| `lab/gateway-checks`: processes, `too_slow` | Yes: both failures were the fuzzer's own | Yes, with four sets of examples in place of two |
| `lab/gateway-checks`: fixed seeds | No | **Looser over time:** every run draws the same inputs, unless `SEED` is set |
| `lab/gateway-checks`: `503 catching_up` | Yes: the API owes that answer while the log stands still | **Looser,** by that one answer, which is allowed of any operation and any number of times |

Against a stand-in server the new check failed for a 500 (even with the code `catching_up`), for `503 busy`, and for a 503 with no code or
no JSON. It passed for a server that answered `503 catching_up` to everything, and for a real gateway with two of four replicas paused
throughout. So the fuzzers alone can pass vacuously. The withdrawals before and after them rule out a gateway that is stuck, but not
one that stalls in between, or that gives this answer wrongly to some input. A real gateway that has started gives it on three of the
15 operations, so a stall leaves the other twelve tested.

The new tests wait for no race, and those of `missing` are seeded. We saw no way for them to fail by chance.

## Left open

- The wait has no bound, and is for any dying namesake. One that is stuck on a dead disk turns a clear refusal into a silent wait, and a
  signer or gateway that waits heeds SIGTERM only afterwards.
- A predecessor whose main thread has not yet run since the kill does not count as dying, so a wiped successor still fails on its port.
- The new fields of the API have no defaults, so this `custody status` cannot read an older gateway.
- `shortfall` has no gauge. The alert for orphaned coins fires in its place.
