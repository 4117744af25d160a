# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and what we guessed wrong. An
entry says what was true when it was written; [docs/](../docs) says what is true now.

## Numbered decisions

- [Key generation: Pedersen's on the log, with public complaints and escrows for the absent](03-key-generation.md)
- [The planner: a pool of pieces, a float by value, and batches at the ledger's pace](07-planner.md)
- [Raising a fee without replacing anything](08-raising-a-fee.md)
- [A deposit's coin is seasoned before it is spent](10-seasoning.md)
- [Dust: hold what cannot pay its way, and let small coins wait for the reserve](11-dust.md)
- [The log's writers, readers and returning replicas believe no single replica](13-log-clients.md)
- [Flow control on the log: when things are slow, nobody sends more](14-log-flow-control.md)
- [Who leads the log: the `f + 1` nearest replicas, in rotation](15-leading-the-log.md)
- [Trusting a snapshot: a wiped node learns who was in charge from the certified log](17-trusting-a-snapshot.md)
- [What a peer may ask of a signer is earned from the log](18-what-a-peer-may-ask.md)
- [Coordinating payouts: a lead in each region, and stand-bys in waves](19-coordinating-payouts.md)
- [Scheduling sweeps: every member coordinates, and takes over only after a standstill](20-scheduling-sweeps.md)
- [One client, and a gateway that tells it when to come back](23-client-and-overload.md)
- [Real machines and regions: measure on a machine for each node, and imitate that on one host](27-real-machines.md)

## Cryptography

- [Signing: our own FROST3, on library arithmetic](signing-scheme.md)
- [Signers check nonce points in batches](checking-nonce-points-in-batches.md)
- [Curve arithmetic, eight at a time](eight-at-a-time.md)
- [Key files expire, and their passphrase leaves the disk](key-files-expire.md)

## The state machine

- [One pure state machine, cloned after every block](state-machine.md)
- [The grace window is a height, and a deep reorganisation takes nothing back](grace-window.md)
- [What is missing after a deep reorganisation](what-is-missing.md)
- [The rules have a version, and members attest their state](rules-and-attestations.md)

## The log and the ledger

- [The bulletin's engine: `commonware` simplex](bulletin-engine.md)
- [The bulletin's log is a flat file beside the engine](bulletin-log-on-disk.md)
- [The bulletin's latency](bulletin-latency.md)
- [The stand-in ledger: never laxer than Core, except for one faucet](stand-in-ledger.md)
- [At the ledger, sweeps queue before the locks and yield the processor](sweeps-and-payouts-at-the-ledger.md)

## The nodes

- [Nonces belong to a link](signer-links.md)
- [The anchor is one sync, made by the follower before a signer hears of the block](anchor.md)
- [What a restart costs, and why a decided request takes 16 bytes](restart-time.md)
- [A node waits for its dying predecessor](a-dying-predecessor.md)
- [The gateway's index never syncs, and never starts late](gateway-index.md)
- [The API refuses what it does not understand](a-strict-api.md)
- [The gateway asks the replicas how they are](seeing-the-replicas.md)
- [What an operator's commands believe, and what a cold key is shown](what-an-operator-believes.md)

## Speed

- [The baseline](baseline.md)
- [Measuring waits on a host that the system saturates](measuring-waits.md)
- [A cheaper request](a-cheaper-request.md)
- [Ten times the coins](a-larger-vault.md)
- [A quieter sweep: nonces made ahead, and threads that give way at once](a-quieter-sweep.md)
- [Five thousand withdrawals a second, and more than that](headroom.md)
- [Members take turns, and a payout hedges early](taking-turns.md) (since removed)

## Trying to break it

- [Reviews and test runs, in one table](verification.md)
- [One history checker](history-checker.md)
- [How a devnet keeps track of its processes](devnet-processes.md)
- [The simulator](simulator.md)
- [Chaos on real processes](chaos.md)
- [A hostile ledger in chaos and the simulator](a-hostile-ledger.md)
- [Fuzzing behind the signatures](fuzzing.md)
- [A hostile review of the state machine and the cryptography](review-of-the-state-machine.md)
- [A hostile review of the nodes and the cryptography](review-of-the-nodes.md)
- [An independent check of the promises](independent-check.md)
- [The check after the last fixes](final-check.md)
- [Closing the reviews' open findings](the-reviews-open-findings.md)
- [A hostile review of the edges: bulletin, gateway, operator's commands and ledger](review-of-the-edges.md)
- [Lying replicas and gateways, and tests that were shown to fail](lying-replicas-and-gateways.md)
- [A hostile review of the final code](review-of-the-final-code.md)
- [Tests that changed, and the promises listed again](tests-that-changed.md)
- [The second check after the last fixes](the-second-final-check.md)
- [Mending what was left open](mending-what-was-left-open.md)
- [Tests that fail now and then](unreliable-tests.md)
- [Review of the last changes](review-of-the-last-changes.md)
- [The third check after the last fixes](the-third-final-check.md)
- [Review of the fourth round](review-of-the-fourth-round.md)
- [The fourth check after the last fixes](the-fourth-final-check.md)

## Reading it and trying it

- [Reading the tree as a newcomer](reading-as-a-newcomer.md)
- [Trying it as a new user](trying-it-as-a-new-user.md)
