# 220. The run, measured

## The questions

These were written before any machine was borrowed. One host cannot answer them: 103 signers with four million coins and 20 million depositors need 180 GB, and would share 32 vCPUs.

1. **What is the run's wait, and does it keep every promise?** [Entry 205](205-the-run-at-full-size.md) has neither. Where does its time go, with the settings that `genesis assemble` gives?
2. What does each role need of processors, memory, disk and link, and how long does a signer take to restart?
3. What does passing on a lost leader's last blocks gain by itself in the hard case?
4. Once what those show has been mended: how far is each row of the targets from its figure, and what breaks first beyond them?

The smallest cluster for the first three has 143 machines and 328 vCPUs. It holds both maps of providers, which run one at a time.
