# Tests that fail now and then

## The equivocating leader that did not equivocate

`liars::an_equivocating_leader_forks_nothing` failed once in CI. It runs two processes under replica 0's key, and waits
until honest replica 3 reports that the key has signed two blocks for one view. After 120 s it had reported nothing, and
the second process, the twin, had been nearly silent since the tenth second.

**Wrong guesses.** That the twin or replica 3 had stalled or lost its links, which would have been our bug. And that a
busy machine was to blame: 60 runs, 20 at a time on 12 cores, all passed in under 18 s. It is the quiet machine that fails.

**What happens.** With the engine's debug log on and 6 runs at a time, the test took between 5 and 103 s. In the twelve
runs that we took apart, all five processes kept within two views of each other throughout, at 33 views a second. But the
twin signed a block in only 28 of the key's 2,888 turns, and replica 3 got it in time in 14. One turn, in ms:

| | |
|---|---|
| 0 | replica 3 proposes in the view before. The twin sees that block, and starts to count its pause from it |
| 18 | the other process proposes. It has no link to replica 3, so it counts from the block before, and it has entries waiting |
| 23 | replicas 0, 1 and 2 have a certificate |
| 29 | the twin gets that through replica 3, and has nothing more to propose |
| 100 | no client writes to the twin, so only now would it have proposed |

So the key equivocated only when the other process was held up for some 75 ms, by a slow disk write for instance. Nothing
promises that. The system was right, and the test was wrong: its liar rarely lied.

**The replacement** changes only the two processes that hold the faulty key. The twin proposes after 10 ms, and the other
process after 90 ms. The honest replicas, the clients, the time limit and the final check are as they were. It asks for
more than before: replica 3 must catch the leader again once the load flows, which is usually when its 10 s ban has ended.
The report still proves both halves, as the engine makes it only when it holds the leader's signed proposal of one block
and a quorum's certificate for another.

We did not take the other ways out. Accepting the twin's own warning would pass without any honest replica having seen
the second block. Sending the clients to the twin would leave the winning blocks empty.
