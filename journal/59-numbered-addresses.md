# 59. Numbered addresses

**The problem.** A deposit needed an `OP_RETURN` memo, which exchanges and most wallets cannot send. The target is an address for each of 20 million
customers, under forty keys, with a full block scanned in 3 s and a table of at most 300 MB.

**The choice.** Address n under the key K is K + n·G, and the log says who owns n. A script leaf that names the account would have to be derived again for each key, at about 11 minutes
a quarter. Claims after payment need no table, but leave an unclaimed deposit unreported. Neither was built.

## The table

| | Memory | Building | A full block, forty keys |
|---|---|---|---|
| the first trial: 8 bytes of x(n·G) for every n, with `batch_normalize` | 256 MB | 13 s | 1.7 to 2.3 s |
| what is built, in three runs on a busy host | 135 to 136 MB | 1.83, 1.35, 1.95 s | 0.64, 0.52, 0.55 s; with only deposits 0.72, 0.57, 0.60 s |

The trial's code was not kept, and the three changes were not timed apart.

- **Search from the middle.** m·G and −m·G share their x. In the trial that was a trap, since K − n·G hit the table too. Measured from K + h·G, with h half the count, both signs are real addresses, so the table halves.
- **Affine additions.** P + Q and P − Q have the same denominator, 512 denominators share one inversion, and only x is needed. That is 3.5 multiplications for each point. The same function builds the table and scans.
- **Four bytes of x.** One look-up in 430 then hits by chance, and each hit is checked by deriving the key, which was needed anyway. The standard hash map was not used, since equal tags must all be kept.

A step of 65,536 takes 6 ms. Five million addresses take 0.33 s and 35 MB, so a hundred signers on one host can each have their own table.
The table is one static for the process: it holds only constants of the curve, and no result depends on its size. So the audit and the simulator's signers need no plumbing for it.

To see what building does to payouts, the first address was opened amid 50 withdrawals a second, with four signers and all other nodes on four cores, in alternating runs.
The p99 wait in the worst 5 s was 100, 103 and 105 ms with a step of 256. It was 119, 109 and 107 ms with a step of 20 million, for which all four built their tables at once.
The scan has the low priority at which blocks have always been read, but no longer the thread that also carries the sweeps' links.

## What is watched

Old proofs hold reports, so a report can get no new field. `watched_keys` was a `u64` that never passed a few hundred, and the count of addresses went into its high half. The audit's progress stays readable in the same way.

A member used to rebuild an agreed block's chunks by leaving out the newest keys from its own scan, one after the other. That would have needed a second loop, over steps. It was also not exact, since
one more watched output can change whether a batch of memos is well formed. Now an agreed block remembers what was watched, and a member scans it for exactly that.

Memos are read as if numbered outputs were strangers'. So a wallet that pays several customers and adds a memo of its own changes nobody's credit.

## Signing

Each message carries its number, and its equation carries its key's sign and tweak, so signing, adding up and blame have one path. Keys are derived in batches from a table of four rows.
CPU time for one signature, 43-of-64 in requests of 165, in alternating runs:

| | ms |
|---|---|
| before | 0.469, 0.466, 0.433 |
| after, at address 0 | 0.437, 0.395, 0.427 |
| after, at numbered addresses | 0.480, 0.444, 0.436 |

The first two rows differ by noise. That benchmark leaves out sighashes, for which each signer derives a transaction's keys once more, at about the same cost.

## Tests

The checker derives every address with libsecp256k1, and works out the steps by itself. It demands every payment to a number that was watched before the first vote on its block.
The simulator and chaos use addresses only with `--addresses`, so that older seeds keep their loads.

`bench handover` opens 2,000 addresses, and sets `address_step` to half the depositors. So the signers' tables and scans have their full size, and the list of owners has not.

| Was | Is | Why |
|---|---|---|
| the unit test `a_chunk_that_was_agreed_before_the_newest_key_was_watched_can_be_rebuilt`, of the loop over keys | a test of that name in `signer/tests/duties/addresses.rs`, in which four signers restart and must settle such a block, and a second one for a step | the loop is gone |
| the hostile ledger's check of seasoning took every output of a deposit's transaction for a deposit | it leaves out a payout's change, and nothing else | a withdrawal to a numbered address puts a deposit into a payout. 37 of the first 80 seeds with addresses failed for that alone |
| `bench handover`, also with `--fault`, paid all coins and deposits by memo | half go to numbered addresses. `--addresses 0` is the old run | the targets are to be measured so |

## Left open

A payment to a number that is not open yet goes to whoever has opened it when the block settles. Only a wrong program makes one, since an address has a checksum.
