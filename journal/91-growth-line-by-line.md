# 91. Growth and addresses, line by line

**The problem.** [Entry 83](83-restarts-dust-and-full-blocks.md) left four targets missed or unmeasured: the restart, the dust, the proof at 100 signers and the scan.
"Quiet" below is a machine of 32 vCPUs that ran nothing else, at `2bedf6c8`. "Busy" is five cores of a host with a load of 50 to 180, often shared by two or three of these runs. Each figure is from one run of `bench growth`, and each run that ended was correct.

## The whole benchmark

The default run, busy, came last, and **narrowly missed three targets that shorter runs had met.** It has 20 million depositors with memos, forty rotations and a million deposits of dust.

| | Target | Found |
|---|---|---|
| a signer's peak, MiB | 1,000 | **1,007** |
| a restart, s | 2 | **2.6**, and 6.0 wiped |
| dust, MiB | 20 | **21.4**, of which 11.6 were kept |
| a snapshot, MB | 50 | 9.3, 13.1, 15.2 |
| the idle log, MB a day | 25 | 12.1 |
| waits, ms | | p99 108, longest 151, at a snapshot 128 |

No signer had passed 917 MiB at the last snapshot. So the peak came later, probably in the restart or the fetch after the wipe. We have not looked for it.

## Dust

The state keeps nothing of counted dust, so what a flood costs is the garbage of a full block, which the allocator keeps for four seconds. By reading, and by arithmetic for 22,727 outputs:

| A signer made | MB | Now |
|---|---|---|
| a list of all outputs in the scan, which grew by doubling, and was then copied into chunks | up to 6 | the scan fills the chunks |
| another such list, from those chunks, to keep | up to 6 | it keeps the chunks |
| a third, when the block settled | 2 | a list of references |
| the block's bytes, kept during the scan | 1 | dropped before it |

The node's answer, the decoded block, two sets of chunks and the events remain. We did not shorten the allocator's delay, which would cost every busy node page faults.

| A million deposits, busy | `dust_rss_mib` | `dust_kept_mib` |
|---|---|---|
| entry 83, on three cores, with 600,000 depositors | 28.9 | 14.6 |
| a build that our edits overtook, so probably with the signer's two changes alone | 16.6 | 5.2 |
| all four | 17.4 | 4.5 |
| all four, with 20 million depositors and an address each | 18.1, 16.1 | 7.8, 5.1 |
| all four, in the whole benchmark | **21.4** | 11.6 |

**We did not run the old code again,** so part of the gain may be the host's, and the scan's and the settlement's changes show none by themselves. The figure is read where it was, as the flood ends.

## The restart

Nothing changed since entry 83. With memos, one rotation and no dust it took **1.55 s**, quiet, and a wiped signer 5.5 s. That run's peak was 954 MiB, and a snapshot wrote 11.3 MB. Its longest wait, of 444 ms, is unexplained.
With an address each it took **7.2 s**, busy, and a wiped signer 12.4 s. The peak was 1,239 MiB and a snapshot 11.4 MB. The p99 wait was 124 ms, and the longest at a snapshot 126. A second run gave 7.7 s, 15.1 s, 1,225 MiB, 11.5 MB, 111 ms and 120 ms.

## The proof at 100 signers

| | For a client that knows the last committee but one | From the genesis file |
|---|---|---|
| real processes, two rotations, quiet | 55 kB | 95 kB |
| the state machine alone, one rotation among a hundred | 49,300 bytes | 80 kB |
| the same after forty | 49,415 bytes | 1,601 kB |

The last row is the test `a_proof_of_a_hundred_members_is_short…` with its rotation in a loop, which took five minutes. The test keeps one rotation.
These members are honest. A report in a proof may have 8 KiB, so by arithmetic 33 liars could add 270 kB.

## The scan

With 20 million watched addresses, 41 keys, ten full blocks and 50 withdrawals a second, busy, the slowest block took **1.7 s** from its mining until the last member had scanned it. Entry 83 had 3.6 s on three cores, and the search has not changed.
The p99 wait was 98 ms before the scans and 104 during them, and the longest 107 and 116.

The same run on the quiet machine was ended at its limit of 600 s, and we first took it for hung. But rotation k bequeaths k keys in turn, at about half a second each, so forty rotations take ten minutes even with four ledger blocks a second.

## Where each demand was seen

Tests are in `lab/custody/tests` unless a crate is named.

| Ten years | Seen in |
|---|---|
| memory, snapshots, restart, proof, and dust that is still listed | above. **No one run met all of them** |
| the same with an address each, and no owners in a snapshot | above; `federation`'s `pages.rs` |
| an idle log of 25 MB a day | [entry 62](62-bounded-disks.md), with 4 and 16 signers. **By its arithmetic 100 signers miss it**. Runs with `--idle-seconds 1` read 76 to 80, and 1,250 at 100 signers, since they scale up a ledger block |
| disks that the operator bounds | entry 62, at 800 withdrawals a second; `gateway/pruning.rs` |
| a library for any store, and no I/O in the state machine | [entry 61](61-pages.md): pages are plain files, so there is no new store |
| an empty disk catches up amid payouts, and no snapshot shows in the waits | above |
| the stall of 1.1 s | entry 61 traced one like it to the write-back of snapshots. **A second was not proven to be the same** |
| nothing is pruned before it is archived | `gateway/pruning.rs`; `follower`'s `archive.rs` |
| refusals past a limit | `gateway/overload.rs`; `federation`'s `limits.rs` |
| a small case in CI | the step `short_growth` |

| Addresses and books | Seen in |
|---|---|
| credited once or held, under any key, with a checker that derives addresses | `cluster/checker.rs`; `federation`'s and `signer`'s `addresses.rs`; `threshold`'s `offsets.rs` |
| no gateway can change an address; the URI and QR code; descriptors | `gateway/addresses.rs`. **No test decodes the QR code, and no wallet has imported the descriptors** |
| one vote for 600 late deposits | `federation`'s `late.rs`; with processes and fewer deposits, `chaos --profile heirs` |
| statements, search and safe CSV | `gateway/books.rs`; `operator`'s `spreadsheet.rs`; every recorded run ([entry 60](60-books.md)) |
| the outside client, the simulator, chaos and the example bridge use addresses | entry 60; `simulate --addresses` and `chaos_addresses` in CI |
| half of the benchmark's deposits and coins | the default of `bench handover` ([entry 59](59-numbered-addresses.md)), measured in [entry 77](77-rules-3-measured.md) |
| the scan, and a table of at most 300 MB | above; 136 MB in `bench addresses` |
| clear errors, and memos still work | `gateway/addresses.rs` and `gateway/books.rs`; `federation`'s `memos.rs` |
