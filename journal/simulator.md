# The simulator

A run on real processes takes tens of seconds and never happens the same way twice. The bugs that worry us need two or
three faults to meet inside a phase that lasts a fifth of a second. So we wanted thousands of runs, each repeatable.

## Where to cut

*Everything, on a deterministic async runtime* would include consensus and sockets. It was not built: every node would
verify every certificate and entry, and the shells use Tokio and threads directly. *The synchronous cores only* was
chosen. The state machine, the admission hook, the anchor's guard, the signer and the ledger's model run unchanged, with
real cryptography. What lies outside them is left to the bulletin's own fault tests and to `custody chaos`.

Each block of the log is applied once, and all signers share the state. That is what makes a seed cost 0.29 s of CPU for
21 simulated seconds. It would hide a state machine that differs from node to node, so the log goes on from a restored
snapshot whenever one is due, and at the end a replay from genesis must give the same bytes.

**Lies wrap the signer; they are not in it.** A `Liar` changes the honest core's inputs and actions. The duties hold no
line that lies, and the simulator and real processes tell the same lies. Cargo merges the features of whatever it builds
together, so a simulator that simply depended on `misbehave` would put the lies into the `custody` that
`cargo build --workspace` makes. The crate is therefore empty unless that feature is asked for.

## Counting what was reached

The first 100 seeds passed, with about 200 lies taken up. The counts showed that **not one dealer had been excluded for a
bad dealing or share**: a signer that turns liar during a ceremony has dealt already. Since then, in six seeds of ten, the
corrupt members lie from the start. Later, 10,000 seeds had a bad share found after activation only 5 times. One severe
seed in eight now pairs bad shares with sleeping members: 21 times, and 22 keys changed by a late complaint. That is still
the thinnest part.

Faults are tied to the moment when a phase is entered, and counted by the phase that they really struck in. In the run
below, each kind struck at least 170 times in each of the seven phases. The exceptions are by design: no fork during the
founding, and an abort only in a ceremony.

## What it found

No seed has broken P1, P2, P3 or P5. Two bugs stopped progress for good, and one failure was the simulator's own.

1. **Liars could keep any new key from being proven** (`--siege 16`, seeds 0, 3, 31 and 39; fixed in 9427811). Stand-bys
   take over a key's proof by waves, one patience apart, and patience grows with the round trip. With five members in the
   first places that answer pings but never coordinate, round trips of about 120 ms and a phase deadline of 2 s, the first honest
   member's turn came after the deadline. The ceremony aborted, and on three of the seeds so did every new attempt. The
   waves are now close enough that the one after n−t liars comes in the first quarter of the phase. The ordinary seeds
   never hit this: their committees have too few waves, and their liars do not agree. That is what sieges are for.
2. **The stand-in ledger never mined a package that was larger than a block** (seeds 3317, 3517 and 4038 at 355a380;
   10686, 14586, 15756 and 16225 at e828a1c; fixed in 67e5c2b). A deep reorganisation returns several generations of
   transactions to the mempool, and the youngest pay most, so they form one chunk. With blocks of 4,000 vB it never fitted,
   and payouts hung for ever. It looked like a bug in the rewinding of settlement, but nothing was refused and the blocks
   were simply empty. Bitcoin's clusters are far smaller than its blocks, so only small stand-in blocks are affected. The
   miner now takes such a chunk in parts. The first 10,000 seeds at e828a1c all passed with this bug still in: a clean
   run is evidence, not proof.
3. **The simulator's own** (seeds 2, 139, 202 and more at 8d99c9b; mended in e828a1c). Runs with 300 coins were funded by
   one payment that was larger than a block, so they never began. They are now funded 40 coins at a time, and judged as before.

With both fixes taken out again at dfefc46, seven of the eight seeds in `tests/seeds.rs` fail. Seed 10686 had already
drifted to another run, which is why the ledger's bug has a direct test too.

## The checks can fail

One patch holds twelve bugs, each behind an environment variable, so that one build serves them all.
`lab/simulator/plant-bugs` demands a report that names the right promise. All twelve were caught at the first attempt.

| Promise | Bug | A seed that shows it |
|---|---|---|
| P1 | a reserved coin stays in the pool | 3 |
| P1 | a restart forgets the anchor | 16 |
| P2 | one share proof too few | 5 |
| P2 | the group's signature is not verified | 19 |
| P3 | a credit one block early | 3 |
| P3 | a minority settles a block | 13 |
| P3 | the grace window ends a block early | 3 |
| P4 | an evicted payout is not sent again | 29 |
| P4 | no stand-by replaces an idle lead | 187 |
| P4 | payouts overtake one another | 0 |
| P5 | nonces are derived from the link | 3 |
| P5 | one dealer too few | 167 |

The last had to be planted in two places, since the state machine and the key's derivation each count the dealers.

## Results at d30f084

On 32 vCPUs (Xeon at 2.3 GHz) that were busy with other work, at a load average of about 200. Waits are in simulated time,
in which signers never compete for a processor.

| | `cargo simulate --count 10000` | `cargo simulate --siege 64 --count 16` |
|---|---|---|
| failed | 0 | 0 |
| simulated time, and CPU | 58 hours in 2,906 s | 335 s in 299 s |
| handovers completed | 15,435 | 16 |
| ceremonies aborted | 3,512 | 0 |
| withdrawals accepted | 265,425 | 747 |
| partial signatures, no nonce twice | 2,715,996 | 272,517 |
| longest wait with at most n−t faulty | 17.9 s | 5.5 s |
| fingerprint | `b77bc959e10165ed` | `300ec7d264129ced` |
