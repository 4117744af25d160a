# 86. The hard case on real machines

## The question

On one host the hard case waits 0.9 to 1.6 s and sweeps for 85 s. Its 103 signers share 32 vCPUs there, on which [the sweep cannot take less than 56 s](71-the-hard-case.md#the-roofline).
**With a machine for each node, what are the wait and the sweep, and what limits them then?** And does a provider whose machines really vanish cost more than one that our relays cut off?

One host cannot say. The smallest cluster that can has 117 machines: 2 vCPUs for each of 103 signers, 7 replicas and 5 gateways, and 8 each for the ledger and the load.
