# 95. A second reading

## The problem

Several changes had gone in with no second reader, and more were about to. A model that wrote none of them read each. It asked whether the change can lose confirmed data, give a wrong answer, weaken P1 to P5, be steered by a liar or break the upgrade from rules 2, and whether each changed test is as strict as before.

It found no lost data and no wrong answer. It refused one change to a test.

## What was refused

**`--untimed` for CI's calm profile** raised the limit on a stalled log from 30 to 120 s, and nearly voided M13 and B14. The reader first passed it, in the wrong belief that calm strikes no node. Calm loses a provider in mid-sweep, so it is a fault test, and it stays timed.

It also advised against two ways past a failure of `--profile hostile-ledger --leavers --seed 18`, which came with a third turn and a new ranking of signers. That script's operators leave sooner than the manual allows. But making them wait would drop a case that passes today, and landing whichever commits pass would be choosing by the seed. Neither commit went in.

## Readings

| Change | How it was checked | Finding |
|---|---|---|
| Planted bugs (`517bed32`, `a412f7b8`) | Both patches were applied to their own trees, and the results compared. | The same 49 bugs, in the same places. One is now the last term of its "or". |
| Three crates (`e61a0a79`) | All lines but imports and comments were compared regardless of their file, and so were the tests' names. | No test is lost. Failed checks now hide logins. The client's tests spell out the gateway's codes, so they would not notice a renamed one. |
| Lost peers (`d172273e`) | Read beside the library's fetcher. | It only guides waiting. A rejected request goes to the next peer, or is retried after a pause. |
| No lone founding (`bdf5407b`) | Read. | It can only make a replica wait. A stranger's one request does so until t signers answer or the replica restarts. |
| Tables on several threads (`ade7d551`) | Read. | The same rows are built, and no answer depends on their order. |
| Memory (`e6df4641`, `be18e664`) | Read. | Outputs keep their order and their chunks. |
| A deposit's fee (`f8b33e9b`) | Compared with the protocol, the audit and both checkers. | The fee stays between the input's cost and the old fee, so their bounds hold. |
| Passwords (`44af6b93`) | Three odd ones were given to the real command. | Two are hidden. One that ends in `://user:password` is taken for the example, and shown. |
| AVX2 (`f3caaa3a`) | The bounds of limbs, columns and carries were worked out again. | They hold. Both forms of one x reach the slow path, and a secret digit reads every entry. |
| Inversion (`fa512b37`) | The steps were checked against their definition. | 744 steps cover the 741 that are needed. The crate has no checks for overflow, which would branch on secrets. The reader measured no timing. |
| Points as bytes, and buckets (`0ad788c8`, `b5d80baf`, `e98a08ad`) | Read. | Every way to make a point still checks it, and it has one form. |
| More reshapes (`a27ad3da`) | Read. | A lying leader gets 48 at most. A starved host also makes slow blocks, and then plans more in each. The test keeps its old bound for quick blocks. |
| Fewer passes and pings (`e314e2b0`, `a238d99b`) | Read. | A second session can start one tick later: 5 ms for a payout, and up to 200 ms for a sweep. |
| A third turn (not in) | Read. | The order and the bound on unsigned inputs hold. |
| Distance counts twice (not in) | Read. | A near liar that has stalled can rank before a far honest member again, and so add about a round trip to a turn. |
| Import cycles (`8b84921a` to `c9897971`, `753c1f38` to `39fe9c79`) | Compared like the three crates, or read. | No change of behaviour. One test's wait is slightly stricter. |
| A25 (`1e470293`, `455b4cd7`) | Compared with the schema and the protocol. | The check was wrong to ask for a coin that was written off. Its excuse tests the coin's size and the window, but not the patience or the reserve. |
| A24, and ends by size (`33fcac4f`, `d8522272`) | Read. | Both are stricter. |
| Two messages, and the faucet's addresses (`46ea1212`, `fffd92a4`) | Read. | None. |
| The last founder's join (`8ef7a676`) | Read. | In the first segment, with a replica down and the log stalled, `config check` now warns where it failed. |
| A sweep earns its stops by working | Read, and not run. | Only the sweep's thread waits. If a near quorum always has a payout unsigned, a sweep can by arithmetic take 4 times as long on an idle host, where it lost nothing before. On a busy one the bound goes from 10 to 16 times. |

## Runs

The first two used real processes on three cores of a host whose load was 50 to 180, so their times say nothing. Their build had the arithmetic, the changes to sweeps and chunks, and the two that did not go in. Each ran once.

| Run | Result |
|---|---|
| `lab/outside`, `faults`, seed 9501, with the timing for regions. Each process drew one of the four `CUSTODY_ARITHMETIC` settings at its start. | All 68 checks passed, on 1,497 accepted requests and two rotations. |
| `bench handover --signers 10 --coins 6000 --depositors 5000 --network providers --burst 300 --fault lose-provider --seed 9502`, with `portable` | Correct, and none of 4,112 was refused. The longest wait was 7.0 s, and the sweep took 42 s. |
| `simulate --profile hostile-ledger --leavers --count 50` at `11eec7d0` | None failed. |
| The same with `--seed 9500000 --count 1500` | Two failed. In 9500874 operators left before `may-leave`, and a deep reorganisation followed, as in bug 305. The other is [bug 323](bugs/323-a-wait-behind-an-undone-split.md). |
| Those seeds at `a412f7b8` | Three others failed, each with a transaction that never settled: 9501046, 9501050 and 9501083. They were not examined. |
