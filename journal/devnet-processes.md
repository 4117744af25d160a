# How a devnet keeps track of its processes

Outside programs kill nodes, start them again by hand, and leave folders lying for days. Tests die without running
their destructors. Neither may cost a stranger's process, or leave one of ours behind.

**Which process is a node?** A recorded pid may have been recycled. A pid with its start time is safe, but misses a node
that someone else restarted, and `up` would then start a second copy. So a node is whichever process runs its command in
the devnet's folder. That costs a scan of the process table, so the benchmark finds its victims before it strikes.

**No orphans.** Linux can signal a child when its parent dies, but that needs `unsafe`, and it fires when the parent
*thread* ends, which in a test may be at once. Instead a temporary devnet starts a shell that waits on a pipe, and runs
`devnet down` when the pipe closes. The system closes it however the owner ends. A test kills the demo with SIGKILL.

**A process group each, but one session.** With a session each, Linux's automatic grouping shares the processors equally
between nodes, and one signer's low-priority sweep would compete at full weight with another's payouts.

**Funding once.** The faucet's transactions are saved before any is sent, so an interrupted `up` sends the same ones
again. Funding mines its own blocks, but only once the ledger has the planner's splits: blocks mined past an unsigned
transaction make it look stuck, and earn it a fee-paying child.

**Two million depositors.** A key costs a multiplication, 16 µs in the preliminary study, so 32 s in all. Consecutive
secrets cost an addition each. The whole of `devnet init` at full size measured 6.3 s of CPU (Xeon at 2.3 GHz), and the
additions run in parallel. Any of these depositors could compute the others' keys, which does not matter for test money.

## A new process first shows its parent's command line

We had made `start` wait until a new node's command line was not empty. The test for that still failed once, in a full CI run: the
node was started, and not found. Our reading is that a new process shows its parent's command line, then none, and only then its
own, so the wait could end too early; we did not catch it in the act. `start` now waits for the node's own arguments (`911887c`).
The test is unchanged, and has passed in both runs since.
