# Five providers

## The problem

The harder target is 67-of-100 signers at five providers, with one provider lost in mid-sweep. The benchmark could not play it.
It had four regions and one ledger node in the east, so a signer in Asia read every block over 170 ms, which no real member does.
It could cut off any region but the east. It timed only the payout, although confirmation by members will lengthen
acknowledgements and reads and leave payouts alone. And its checker grew quadratically with a large vault.

## Choices

| Question | Chosen | Set aside, and why |
|---|---|---|
| Where replicas go | In turn, like every role: two in the east, two in the west, one at each other provider. Any loss leaves five of seven | The leaders together in the east. A trial gained 120 ms by it, but that is tuning, and belongs in a measured change |
| How a provider is lost | Its links are cut, both ways, and its processes run on | Killing them closes connections, which tells the others at once. Pausing them gives their processors to the survivors |
| Whether the east can be lost | Yes, one seed in five. The clients and the ledger stay | Sparing it would leave out the worst case, where the clients' nearest gateway goes with two replicas |
| The ledger | One process, which each signer reaches with no delay | A node for each signer, with relay between them. The stand-in has no peers, so the time for a transaction to spread is not in the figures |
| Reads | Five a second, of the busy accounts' balances, on a schedule, through the documented client. The checker holds each against the log | Reading in a loop asks less often just when answers are slow, and so hides them |

The client keeps to one gateway while that works, so reads from a far one include its distance.

## File descriptors

Each of the eight relays listened on every route. For 103 signers that is 12,400 routes and, by the benchmark's own estimate,
19,100 descriptors of the 20,000 allowed. So 100 signers would just have fitted, and 128 would not. A route between two signers carries two
connections, so it now has one relay, which gives about 10,000 for 100 signers and 15,000 for 128. The relay is drawn at random:
dealt in turn, 104 signers would send all calls for one signer through one relay.

## The checker

These were found by reading, and not timed one by one.

| Cost | Now |
|---|---|
| Each deposit parsed all outputs of its transaction for memos | One pass for each transaction |
| Each event summed all flights, and each move walked all held coins | A running sum, and removal by key |
| Each settled block rebuilt the set of young credits, and each debit walked them | Credits by height, with a sum for each account |
| Each reading walked its account's changes | A binary search |
| Each submission was hashed, though a hundred members may send the same | Once for each distinct transaction |

No check changed its verdicts.

## Runs

All shared their host with compilers, at a load of 70 to 320 on 32 cores. They show that the options work, and are no measurements.

| Run | Result |
|---|---|
| 10 signers and 300 coins, with seeds 1 to 9, which lose each provider at least once | All correct. With seeds 1 to 4, the median acknowledgement took 410 to 550 ms, and the median read 250 to 370 |
| 100 signers and 10,000 coins, losing Asia | Correct, with none of 2,201 requests refused, and a wait of 18.7 s on the starved host |
