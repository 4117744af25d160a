# 312. One build of each library

**Problem.** CI took 1,937 s on a new machine, against an aim of 1,800. The liars' build, the planted bugs and the production binary each compiled about 450 dependencies again.

| Change | Crates compiled, before and after |
|---|---|
| The liars start from the tests' libraries, and are built with `--workspace`, so that features agree | about 450; 1 |
| The planted bugs do the same, in a folder of their own, so no timed step waits for them | not counted |
| The production binary starts from the lab's optimized libraries | 429; 16 |

**Our wrong guess** was that a copy of `target/release` would serve the profile `production`, since the two are equal. Cargo's fingerprints hold the profile's folder name, so it compiled everything again. CI now builds the lab under that name too, in another target folder. `rand_chacha`'s empty feature `default` also differed between the two.

A second reader found that the copy could run while another step wrote to its source. It is now the end of `test_builds`.

| Whole runs, on 32 processors | Steps passed | s | GB at the peak |
|---|---|---|---|
| `1592e4ab`, with dependencies built, beside the outside check | 71 of 71 | 1,802 | |
| the same code in a new clone, with no earlier release built, on a quiet host | 71 of 71 | 1,631 | 20.0 |
| the same, with libraries linked and not copied | 71 of 71 | 1,737 | 19.0 |

Packages and crates were already downloaded in all. The last peak is by `du` every ten seconds: the run's own figure was 15.6, but other files were deleted meanwhile. The fuzzers still compile their own dependencies, since `syn` has other features there.

## Cycles of imports

New code had made nine. All are broken by moving types and functions to the file that owns them, with no change of logic.

**Production code is still over its cap of 59,000 lines.** A search for repeats found none longer than 17 lines, so the rest would mean dropping features.
