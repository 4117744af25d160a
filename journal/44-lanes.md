# Lanes in CI

CI ran eleven steps in a row and took 42 minutes, and its first failure hid all later ones. `cargo test --workspace` took 74 minutes on two cores.

## Tiers

The seven test targets that start real processes, or take minutes, now run only when named. A step of CI fails if Cargo lists such a target that no lane runs.
Cargo's `--tests` and `--all-targets` silently override `--test NAME`, so our first build and lint left those targets out, and each lane then compiled its own.

## Sharing the processors

Both trials ran on 32 vCPUs, beside other work.

| Layout | Result |
|---|---|
| Four lanes at once, with 16 processors for all large federations, two steps at a time | Three federations of 64 signers shared those 16. One took 50 s to start, the log made three blocks a second, and chaos seed 39 failed: 1,800 requests were undecided and the sweep did not end in time. No promise of safety broke. The lane had done one and a half of its nine steps after 13 minutes, and we stopped it |
| **Small federations in four lanes, then the large ones on all 32, with what reads no clock at the lowest priority throughout** | Seed 39 passed in 118 s, with the same limits. Chosen |

Between the two runs the code also gained several fixes, none of them aimed at that failure. We put it down to starvation: a profile of that lane was flat, and a signer now needs [a third more processor time](45-members-confirm.md#what-it-costs) at rest.
So the system has less slack on a starved host than the release had.

Every seed, count and limit is kept, but two conditions are milder than before. Fewer federations run at once. And on a large machine only the lanes `log` and `operators` keep their files on the disk, since hundreds of signers that sync each block had starved all other tests of it.
A killed process loses no unsynced write either way.

## What the first runs found

- The outside client searches every offset of a signer's files for keys. Signers now keep the log, so that took over ten minutes. It now tries each distinct window once, on all its processors, and judging takes 27 s.
- The fuzzer's world had put the payout's signatures on the log before its members met.
- A second reader saw that a lane which died would have left no failure.
- Our mend of that search then hung a whole run. Its pool ended its workers with SIGTERM, for which they had inherited a handler, and one died holding a lock. We had tried it only on a saved record, where no handler is set.

## Times

| What | Before | Now |
|---|---|---|
| `cargo test --workspace` on two cores, once built | 74 minutes, with the build and the demo | 7.2 minutes, for 983 tests |
| `.ci/run` in a fresh clone on 32 quiet vCPUs | 42 minutes | 28.7 minutes at `d69460a5`, of which the builds took 8.6 and `scale` 7.7 |

That run lost about five minutes to the hang above, which was its only failure, and which we ended by hand. The step passed in 105 s once it was mended. So a clean run should take about 24 minutes, which we have not seen.
