# 311. The manual, followed

**Problem.** The manual had just been rewritten, in two halves, and nobody had followed it. It had 44,474 words, against a budget of 42,000. A model that had written none of the project read it in the README's order, and ran it.

## The walk

A script took the guides' named blocks as they stood, and ran them on one host with the lab's binary: five founders at 4-of-5 with five replicas and a sponsor, and one newcomer. It was run once, with no load, systemd, TPM or cold machine.

| Step | Result |
|---|---|
| `custody demo` | passed, in 25 s |
| founding, and funding from the faucet | worked. Each `join` after the first was silent for about 30 s, since a replica answered and the log could not yet begin |
| a deposit by memo, an opening, a withdrawal, a statement, a credit's proof | worked |
| replacing a signer | worked. The handover took 6 blocks, as forecast. `may-leave` said no until the key was inherited, and the leaver's replica needed an amendment, which the guide had not said |
| a pause; an absent member; a signer's lost disk | worked, and each verdict named the right cause |
| a trusted snapshot | none was offered in the first segment, as the runbook warns. One was offered 8 s after an empty amendment |
| all nodes killed, one operator lost, and the waiver | requests were accepted again within 10 s of the waiver, and the audit passed |

The text had left `$CUSTODIAN` and `$DEPOSIT` unexplained, and used *memo*, *settled*, *payout* and *handover* before or without a definition. In the runbook, a sentence had come between "no share" and its remedy, which then read as that for lost links.

## The known issues

Each line was compared with its bug's file. Bugs 801 and 965 are fixed, and gone. The remedies of SECURITY.md's old table are back. What takes more than the assumed faults was in both pages, and is now in SECURITY.md. Bug 440's file says too little to check its two lines against.

## The length

Less was said twice than we had guessed: about 900 words. The pages share subjects, but at different depths, and a depositor should not need the protocol to learn a limit. What went:

- fields that `/openapi.json` explains, and options that `--help` does;
- what SECURITY.md repeated of the API, the runbook and the known issues;
- the remedy for a forged snapshot, which concerns only an upgrade from rules 3, and is now in the changelog;
- the reasons and details below.

The frames between members and replicas (440 words) and SECURITY.md's smaller weaknesses (270) would have closed the gap. They stay, since they are exact formats, and facts that a reader may rely on.

### Reasons that the manual no longer gives

- No rule can spare operators the waiver, since a power cut beside a dead node looks just like old disks beside a slow holder.
- A wiped node cannot trust a chain of signed handovers, since a retired committee can sign anything.
- Requests expire by the log's time, which is why a replica abstains when its clock leaps.
- Timeouts follow the measured round trips, so the log grows at any distance.
- A leader's time counts only while a quorum is on time, so that a voter's hiccup deposes nobody. Its quota can be met by any entries that have their turn, so that an overload does not either.
- Each signer and spare keeps a link to every replica, over which it offers blocks.
- A writer believes f + 1 replicas, so a height that it believes has the entry, and a refusal is an honest replica's.
- A cut's quorum shares a sound member with any that has confirmed a block, so the cut keeps all that was confirmed.
- We upgrade to an imagined successor because a release's way out cannot be mended later.

### What the fault tests do

**The history checker's** own test falsifies real runs in over 60 ways. Across hosts, waits are measured on the miner's clock, which the others read by round trips.

**Chaos** draws from kills, pauses, empty or old disks, copies of a signer, broken links, wrong clocks, reorganisations and a lost mempool. Only f replicas lose their disks or have wrong clocks. Beyond [the guide's conditions](../docs/testing.md#chaos), a run fails if a ceremony aborts without a fault, or work is left three minutes after the last. Only the profile `priced` excuses refusals, when prices have risen.

**Rounds.** Once all nodes are ready, a replica and a signer are paused, and the rest must pay. In seven rounds on a pruned log, each role is killed, stopped, paused, wiped, given a rotten bit and given slow syncs, and once all die together. It leaves out rot in a replica's log, absence during a pruning, old or full disks, and cut links.

**Power cuts,** CI's step `lost_writes`, put each data folder and archive on a loop device, under load and pruning. No vouched block, last snapshot or archived segment may be lost, and all nodes must return unaided, with every acknowledged withdrawal. ext4 hides a missing sync of a folder, so a lint keeps such work in `service::disk`.

**Lying signers.** No nonce may answer twice, and the search for keys and shares is made at two moments.

**The simulator's** seed draws parameters, committees, a load and up to 16 faults. Under tolerable faults, every promise must hold. Under severe ones, withdrawals may be late, but all work must end once the faults do.

**The replicas' tests** have stand-ins for writers, readers and the rules for a start. `lab/simulator/replicas.py` plays `faults_at_random`, and planted bugs. The test `figures`, with `--ignored --nocapture`, prints what each fault costs.
