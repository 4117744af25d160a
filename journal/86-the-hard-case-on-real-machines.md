# 86. The hard case on real machines

## The question

On one host the hard case waits 0.9 to 1.6 s and sweeps for 85 s. Its 103 signers share 32 vCPUs there, on which [the sweep cannot take less than 56 s](71-the-hard-case.md#the-roofline).
**With a machine for each node, what are the wait and the sweep, and what limits them then?** And does a provider whose machines really vanish cost more than one that our relays cut off?

One host cannot say. The smallest cluster that can has 117 machines: 2 vCPUs for each of 103 signers, 7 replicas and 5 gateways, and 8 each for the ledger and the load.

## The one run

The code was `52375878`, and the seed 8601. The machines had AVX-512 IFMA. Traffic went through userspace tunnels with an MTU of 60,000 bytes, and the five providers' delays were simulated. The one ledger was 2 ms or so from every node.
Twenty seconds after activation we cut off the west's 24 machines, with a leader of the log, until the old epoch had retired. That was about 6 s after the third burst, **so the case was easier than on one host,** where they coincide.

It kept every promise and refused none of 8,787 requests. **The wait was 1,201 ms, and the sweep 74 s.** Key generation took 1.7 s, and the log's longest gap 912 ms.

| | Before the loss | After it |
|---|---|---|
| Median wait in each 5 s, ms | 486 to 544 | 666 to 769 |
| Longest wait in each 5 s, ms | 699 to 838, bursts included | 952 to 1,203 |
| vCPUs that a signer's machine used in the sweep, of 2, in two samples | 0.45 to 0.52 | 0.25 to 0.45 |
| The ledger sent in the sweep, MB/s | 215 to 295 | 83 to 102 |

- **Processors limit neither figure.** The longest wait came 40 s after the loss, and not at it. Without its leader the log is slow, and a batch that misses a block waits up to 370 ms for the next.
- **The log probably limits the sweep.** A block plans eight reshapes, and [3.7 blocks a second](71-the-hard-case.md#the-result) then allow 4,900 coins a second, which fits.

Planning 32 in every block failed four tests of the state machine. [Entry 89](89-a-shorter-sweep.md) explains those, and has the rule that went in.

**That left open:** no machine was destroyed, and one run shows no spread.

## The next question

A slow log now [plans more reshapes in a block](89-a-shorter-sweep.md), and no single host can show what that gains. **Does the sweep now meet its 50 s, and do the promises hold when a provider's machines are destroyed as the burst comes?** It takes the same 117 machines.

Two runs of `aef2ff2e` lost the west 13 to 14 s after activation, and it never came back. **Both kept every promise and refused nothing, and both missed both targets.** The third burst came 5 to 8 s after the loss.

| The west was | Seed | Requests | Wait, ms | Median | Sweep, s | Key, s | Log's longest gap, ms |
|---|---|---|---|---|---|---|---|
| cut off | 8602 | 7,344 | 1,888 | 739 | 58.0 | 1.5 | 2,211 |
| destroyed | 8603 | 7,629 | 1,922 | 703 | 64.4 | 1.6 | 1,935 |

- **Destroying machines cost about as much as cutting them off.**
- The sweep is 10 to 16 s shorter than before, though the loss came earlier. We do not know what limits it now.
- **The wait is longer than the first run's.** In each run the slowest request met a gap of 1.5 s in the log: once just after the burst, and once 55 s after the loss. The first run had no gap over 912 ms.
  **The cause is unknown, and may be a regression:** both [bug 265's fix](78-lost-peers-and-hopeless-views.md) and the further reshapes came between. Other machines ran these, and we did not keep the replicas' logs.
- Apart from that, the longest wait in each 3 s after the loss was mostly 1,000 to 1,250 ms. So 800 ms needs a log that [skips a lost leader's turns](70-a-lost-leader.md).
