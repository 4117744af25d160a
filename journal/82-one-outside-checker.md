# One outside checker

Two Python checkers drove the same devnet and parsed the same chain and log, each with its own code and command. CI ran only one, so nothing there judged whether a read was stale.

## The merge

`lab/promises` is now `lab/outside/storm`. They share the command, the devnet, the miner, the reader of the record, the rules for uptime, held deposits and key proofs, and the runner of falsifications. An unused script is gone.
The two loads, the two schedules of faults and the two sets of verdicts stay apart. Joining the first two would change every seed's workload. The verdicts start from different things: one works the books out from answers and the chain, and the other from events.

On one record of `calm` and one of `lean`, the old and new code print the same verdicts and counts. Falsifying the first took 196 s, and takes 28, since four lies at a time now fork from one parsed record.

## The runs

Most shared five cores of a busy host. The last column had a newer build, of `7cf3bdf9`.

| Profile, seed 1 | Old checker | Merged | Newer build |
|---|---|---|---|
| `calm`, 40 s | passed, 264 s | 5 **failed by the checker's fault**, one of them on two cores | passed, 255 s |
| `lean` | passed, 191 s | 4 passed, 125 to 136 s | passed, 159 s |
| `storm`, 40 s | | passed, 404 s, with [bug 283](bugs/283-a-storm-skipped-a-rotation.md) | seed 2831 passed, 321 s |
| `faults` | | 3 passed | |
| `amended`, `priced` | | each passed. We ended one more of `amended` early, to free its cores | |
| `hostile`, `cut` | passed, 361 and 402 s | not run | |

A storm's check used to pass with no evidence. Our first rule against that demanded a sponsor's child of every profile, but in `calm` one comes only by chance, so F2 and F3 failed five runs in which no promise broke. Only `market` must now show one, and those records pass.

## CI

It runs `calm` and `lean`, which by estimate add 140 s to their lane. `hostile` needs nodes that react within 2 s. The other storms take over five minutes each, and we have too few runs to trust their timing.

Fuzzing has a fixed seed, fixed counts and a fresh corpus. In two runs, 7 of 15 targets reached the same number of edges, and the others differed by up to 5%. So that step can still find something new.
Every ignored test has a step, but for three that use a stopwatch, and say so.

Four of seven weak tests had been strengthened already. Of the other three, one found [bug 284](bugs/284-a-fee-takes-a-whole-deposit.md).
