# 841. Two replicas can turn each other away for some seconds

**Status:** fixed. The released code has it.

**Found** in CI, once: 3.7 s after an amendment had brought a replica in, it still had no link to one of the others. A third was then killed, and `motion check` rightly refused. The cause is by reading.

**Cause.** After each call that it makes, the library takes no call from that peer for a view's timeout. So a call that fails, since the peer has yet to listen, makes the peer's call fail too, and that one the next. Each round takes about a second across regions, and ends the chain about half of the time. It happens whenever links are new: at a start, and at an amendment of the replicas.

**Fix.** The replica that is listed first calls, every 100 ms. The other is only called, but tries once in 2.5 s, and the first rests for 5 s in 16, in case calls get through in one direction alone. The library's *secondary* peers are accepted and never dialled, so `links.rs` moves each peer between its two sets. See [entry 226](../226-false-verdicts-and-who-calls.md).

**Test.** `each_of_two_replicas_soon_has_the_line_to_itself` plays the rule for every offset between two starts. `distant_replicas_that_start_together_all_get_a_link_to_each_other` runs it. The tests of operating no longer ask `motion check` again.

**Cost.** Where only the later of two replicas can call the other, their link takes 2 s, or up to 16 s if the other's calls hang.
