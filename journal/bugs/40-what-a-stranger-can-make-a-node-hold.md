# 40. What a stranger can make a node hold

**Status:** fixed

**Found by:** independent testers of the gateway and of the log, at `d894cfd`. Our own list of known weaknesses already had the long sheet.

**How it showed.** There are four faults.
- With 64 idle connections from one address, a stranger has a replica's peer port turn the other replicas away. After two restarts a withdrawal then waited 10 to 25 s.
- 1,500 connections that never read their answers took a gateway from 52 to 534 MiB.
- A false proof took 870 MiB of a depositor's client.
- 1.53 million transfers with one time make an honest request's proof longer than the client will read.

**Cause.** The engine has room for 64 handshakes, whoever calls. The gateway, the client and a sheet each lack a bound.

**Fix.** The peer port now keeps room for known addresses, and the busiest address gives way, as on the client port (`replica/peer_port.rs`). A replica that calls from an unlisted address is safe from one stranger, and from a crowd only once it is in `known_clients`.
The tests are `idle_connections_from_one_stranger_leave_room_for_the_replicas`, which was an expected failure, and `a_crowd_of_strangers_ends_no_handshake_from_a_known_address`. In the original case none of 40 calls was turned away.

A gateway's long answers now share 64 MiB until they are read, and those whose clients have been idle longest give way (`gateway/src/http/unread.rs`, with its test).
In two runs of the original case the gateway then reached 217 and 271 MiB, and each of the last 750 connections cost 3 and 76 KiB, where it had cost 339. Each connection still has its own buffers, up to `max_connections`.

The client now decodes no proof with more votes or reports, or longer ones, than a log can hold (`Proof::from_bytes`).

A sheet is now cut into pages of 1,024 marks, and a proof holds one page and the list of them, which takes 53 kB for a million marks. That changes the sheets' format, and the gateway builds its index anew.
We did not spread the expiries over many blocks, as first planned, since their proofs would then come late.

**Tests.** `paid_requests_cannot_be_saved_up_to_swell_one_sheet` failed before the pages, and `no_page_but_its_own_proves_anything_of_a_request` covers the lie that they make possible. `a_proof_with_more_than_a_log_can_hold_is_turned_down_before_it_fills_the_memory`, which we did not run on the old code. In the original case the two false proofs now cost 0.3 s each, where one took 14 s,
and the command peaked at 275 and 404 MiB, since it still reads an answer of up to 64 MiB in hex.

**Cost.** While others hold that budget, a client that stalls in the middle of a long answer loses it, and must ask again.

**Review.** (The gateway's part, by reading.) The budget counts the answers' lengths, and not the spare room of their buffers, so they can take up to twice as much. A stranger who has 64 MiB of answers made between two reads of a slow client
can cut that client off, again and again. That is the cost above: it gets an error, and never a short answer that looks whole.
No false fate or address passed in 20,000 mutants of proofs with pages, or in all 729 mixtures of nine proofs' paths, outlines and pages. The three original scripts pass again, at 229 MiB for the gateway and 403 MiB for the client.
At the peer ports, a crowd of addresses made 3,500 calls a second, and rang or half rang on each. None of 40 calls from a replica's address was turned away, and two replicas restarted in 5 s.
