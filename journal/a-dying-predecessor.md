# A node waits for its dying predecessor

**Problem.** Full chaos seed 407 failed on four vCPUs that builds were also using. s41 was killed and started again, and stopped with
"it is in use by another running node". Its predecessor still held the folder's lock after the devnet's 20 s and its own 5. A process
keeps its files and sockets until its last thread has ended, and a thread in the idle class must get a processor to end.

We had [seen this coming](chaos.md#a-killed-replica-that-would-not-end), and had only made the waits longer. It is no artefact of
the test. Whoever kills a signer on a busy host and starts it again is left with no signer, unless something tries once more.

| Option | |
|---|---|
| *Weighed:* a longer wait again | No length is enough, and an operator who starts a second node by mistake would wait as long to be told |
| *Weighed:* no idle class | It is what lets a payout take the processor from the sweep at once |
| *Weighed:* a file table of their own for the idle threads | The ports would go with the other threads. But workers wake the runtime through a file descriptor, and it takes `unsafe` |
| *Weighed:* the holder's pid in the lock file | A wipe deletes that file, and the ports are still taken |
| **Built:** wait while any process of this program is dying | Linux shows one as a zombie that still has threads. It serves the lock and the ports alike, and a live holder is reported as soon as no node on the host is dying |

The successor looks only every 2 s, since reading every process's status takes the time that the dying one lacks. Where it cannot
see its predecessor, as from another container, nothing has changed.

**Tried by hand,** on a devnet of four. We pinned s1 to a vCPU with eight busy loops, killed it, and started it again at once
on the other vCPUs, three times for each cell.

| Its folder | Before | After (`af8bff1`) |
|---|---|---|
| kept | gave up after 5.4 s, all three times | ready after 7.9 s |
| wiped | gave up at once, on its port, all three times | ready after 11.5 to 13.0 s |

The unit tests cover the decision and the reading of a status. No test has a real dying process, as that takes an overloaded host.
The signer is still away for as long as its predecessor takes.
