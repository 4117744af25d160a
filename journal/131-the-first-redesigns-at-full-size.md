# The first redesigns at full size

## The questions

These were written before any machine was borrowed. One host cannot answer them: there 103 signers share 32 vCPUs, and that alone sets the sweep's pace.

1. **Where does the time go in the hard case on today's design, once each provider has a ledger node of its own?** All earlier runs shared one, which distorted every measurement of signing. The table is now to be the product's own ([entry 130](130-the-product-times-itself.md)).
2. **Do the first redesigns of signing, the sweep and the log keep their gains on real machines?** The last prototypes lost much of theirs there.
3. For today's design and for signing's: how many withdrawals are paid a second, with all providers and with the east lost?

The smallest cluster that can answer has 122 machines: 2 vCPUs for each of 103 signers, 7 replicas and 5 gateways, 4 for each of five ledger nodes and the miner, and 8 for the load.
