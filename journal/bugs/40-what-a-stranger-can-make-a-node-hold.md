# 40. What a stranger can make a node hold

**Status:** open

**How it showed.** There are four faults.
- With 64 idle connections from one address, a stranger has a replica's peer port turn the other replicas away. After two restarts a withdrawal then waited 10 to 25 s.
- 1,500 connections that never read their answers took a gateway from 52 to 534 MiB.
- A false proof took 870 MiB of a depositor's client.
- 1.53 million transfers with one time make an honest request's proof longer than the client will read.

**Cause.** The engine has room for 64 handshakes, whoever calls. The gateway, the client and a sheet each lack a bound.

**Fix.** For the peer port, it is left to give the engine a listener that keeps room for known addresses, as the client port does. `replica/runtime.rs` is the place.

**Tests.** See below.

**Cost.** None so far.

**Still open.** A stranger who can reach the replicas' peer ports can keep them from linking up again after a restart, so keep those ports private
(`known_bug_40_idle_connections_from_one_stranger_leave_room_for_the_replicas`).
