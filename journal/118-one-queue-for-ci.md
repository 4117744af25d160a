# 118. One queue for CI

**A fresh clone now takes 30.8 minutes and 13.8 GB, where it took 40 and 30. The aim of 30 minutes is missed.** That is one run on 32 vCPUs, with earlier releases and `cargo-deny` already built. A new machine must build those too, which we have not timed. It tests more: a third old release, the profile `rounds`, and federations at five providers.

## What changed

We did not time these one by one.

| Change | Why |
|---|---|
| One queue in place of [fixed lanes](44-lanes.md) | The large federations waited for the slowest lane. Each timed step now has processors of its own |
| No debug information | The workspace's test binaries took 11 GB with it |
| Earlier releases are kept by their archive's hash | Each was a whole release build, with its own folder |
| All compiling comes first | `installation` and `arithmetic` compiled beside timed tests |
| What reads no clock runs in the idle class | A timed step's thread then takes the processor at once |
| NOT TESTED fails where CI can mount and make namespaces | A skipped test of lost writes had passed |
| The simulator plays every profile, though one has failed | The first failure hid a second |

## Where the time goes

The builds took 651 s, with all processors busy. The timed steps took 1,197 s. They reserved 36,900 processor-seconds, which fill 32 processors for 1,153 s, so the queue wastes little. **But they used only 40% of what they reserved,** as each line of the summary shows.

So the levers are smaller reservations, and fewer builds of the whole workspace, of which there are still ten. We left the first alone, since a starved test fails for no fault of the code, and we had only two runs to judge by.

## The two runs

The first ran beside other work, at a load of up to 325, and took 1,925 s with some builds begun. Four steps failed.

| Step | Cause |
|---|---|
| `simulator` | Seed 101 of `hostile-ledger` met [bug 94](bugs/94-spends-that-a-reorganisation-returns.md), which is open. Its judge asked more than P4 promises, and was replaced. Behind it, seed 173 of `braked` failed because the checker took a bequest's proofs for an activation's |
| `upgrade_from_rules_2` | It used today's client with a gateway of rules 2, which that no longer reads. And the next row's cause |
| `upgrade_from_rules_3` | [A test that had been made too strict](bugs/509-four-checks-failed-by-their-own-fault.md) |
| `gateway` | A test waited for every node to complain of a rotten file, which replicas now mend first |

The second passed all 68 steps.
