# 313. Figures of older code

The performance page had these at `b4f9be67`. None was measured again on later code, so the page now keeps only their gist.

## Waits against fees

With a machine for each node, on one site, with `--steady 20 --set batch_interval_ms=N`, one run each of older code. The default is 85 ms.

![Wait against overhead, for five batch intervals](../docs/batch-interval.svg)

[A batch closes](07-planner.md#when-a-batch-closes) after that time however few requests came, so a shorter wait costs each withdrawal more. `docs/data/draw.py` draws the chart.

## Signatures and keys

| At 43-of-64, in ms of CPU | One signature, all signers | Key generation, one member |
|---|---|---|
| ours, with AVX-512 IFMA | 0.45 | 16.9 |
| the same, with secrets kept in libsecp256k1 (`CUSTODY_ARITHMETIC=public`) | 1.74 | 18.6 |
| that, without IFMA (`CUSTODY_ARITHMETIC=library`) | 2.17 | 27.0 |
| `schnorr_fun` 0.13 | 8.55 | 103.5 |
| `frost-secp256k1-tr` 3.0 | 100.38 | 286.4 |

That is one run each of `cargo run --release --manifest-path lab/peers/Cargo.toml`, [on older code](02-curve-arithmetic.md), on an AMD EPYC that was shared with builds.

`custody bench signing --signers 100 --batch 165` took 1.04 to 1.15 ms a signature in three runs on the one host. The target is 1.4.
Five runs on a faster but busy host gave 0.63 to 0.77 ms with IFMA.

## Deposit addresses

`custody bench addresses` gave these on one core of a busy host, in three runs, for 20 million addresses under forty keys. A federation that has opened none pays nothing.

| Each signer needs | Best | Worst |
|---|---|---|
| memory for the table. While it doubles, it takes half as much again | 135 MB | 136 MB |
| to build it, after each start | 1.3 s | 1.9 s |
| to scan a full block of 23,000 taproot outputs | 0.52 s | 0.64 s |
| the same if all are deposits | 0.57 s | 0.72 s |

A signature for a coin at such an address takes 2 to 12% more processor time (`custody bench signing --addresses 20000000`). Its transaction is no larger.

## Growth

`custody bench growth` gives a federation 20 million later depositors, forty rotations and a million deposits of dust. It then pays 1,000 withdrawals a second, restarts and wipes a signer, and checks the promises.
The depositors come from a bookmark, and the idle log is that of a second federation at Bitcoin's pace. It needs 16 GB of memory and 9 GB of disk, and takes about 30 minutes. `--help` shows how to make it smaller.

These runs had 3-of-4 signers on five busy cores, so the times are high. The two with addresses had one rotation.

| Figure | Target, with memos | With memos | With an address each |
|---|---|---|---|
| `peak_signer_rss_mib` | 1,000 | **1,007** | 1,225 to 1,239 |
| `snapshot_written_mb` | 50 | 13 | 11 to 12 |
| `restart_s` | 2 | **2.6** | 7.2 to 7.7 |
| `proof_kb` | 200 at 100 signers | 2.7 | 2.7 |
| `dust_rss_mib` | 20 | **21.4** | 16 to 18 |
| `idle_log_mb_per_day` | 25 | 12 | |

On 32 quiet vCPUs, with one rotation and no dust, the restart took 1.55 s and the peak was 954 MiB. At 100 signers a proof takes 55 kB.
With 20 million watched addresses and 41 keys, every member had scanned a full block within 1.7 s, while the p99 wait went from 98 to 104 ms.

## The reserve

`custody bench vault --reserve-btc 20 --seed 101` plays [scenarios](../docs/testing.md#other-benchmarks) in virtual time, with ideal signers, the recommended reserve and one sponsor. These are from `f5dac279`, with `--seeds 3`. [The journal](115-what-the-fixes-cost.md#fees) compares them with rules 3.
Each figure is the worst of its plays, and the reserve at the end is after repaying the sponsor. No honest request was refused or late, and every old epoch retired.

| Scenario | Requests | Reserve at its least, BTC | At the end | All fees over the market's | Mean price, sat | Sponsor's fees, BTC | Blocks of a handover |
|---|---|---|---|---|---|---|---|
| `year` | 4.7 million | 19.9 | 104.8 | 1.37 | 9,378 | 11.1 | 885 |
| `hostile-clients` | 260,000 | 19.8 | 28.9 | 1.39 | 2,271 | 0.01 | 139 |
| `fee-market`, three shapes, 10-minute blocks | 6.0 million | 19.8 | 25.6 | 1.36 | 2,697 | 0.85 | 105 |
| the same, 20 s | 1.1 million | 20.0 | 19.4 | 1.33 | 2,913 | 1.95 | 103 |
| the same, a block a second | 57,000 | 19.6 | 18.0 | 1.29 | 3,508 | 1.77 | 103 |

The last two rows end poorer because their handovers fall in the spike, and they are too short to earn that back. In `year` the sponsor's dearest month took 4.9 BTC, and it made 209 children at once.
That year's longest handover waited nearly six days for cheap fees, but only with coins that are not [valuable](../docs/protocol.md#reshaping). At most a hundredth of the vault may wait so, if the reserve can pay for the rest.

At `ee4e7713` the year ended with 104.0 BTC. With `--set max_fee_rate=150`, which its market passes for days, one seed ended with 76.7, refused nobody, and waited 148 s at most.

A handover of 40,000 coins takes 2.3 million vB, so 0.023 BTC for each sat/vB.

On real processes, `custody bench handover --signers 7 --coins 500000 --reserve-percent 1 --fee-peak 900 --withdraw-percent 45` kept every promise and swept in 55 s, in one run at `59b84f68` on 16 vCPUs.
It answered every request within 11.4 s, not counting time above `max_fee_rate`. With that time the p99 wait was 26 s. It refused 25 requests as `insufficient_balance`.
