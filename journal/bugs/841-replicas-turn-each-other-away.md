# 841. Two replicas can turn each other away for some seconds

**Status:** open. The released code dials in the same way.

**Found** in CI, once: 3.7 s after an amendment had brought a replica in, it still had no link to one of the others. A third was then killed, and `motion check` rightly refused. The cause is by reading.

**Cause.** After each call that it makes, the library takes no call from that peer for a view's timeout. So a call that fails, since the peer has yet to listen, makes the peer's call fail too, and that one the next. Each round takes about a second across regions, and ends the chain about half of the time. It happens whenever links are new: at a start, and at an amendment of the replicas.

**A fix.** Let one side of each pair dial, often, and the other only once that has failed for some seconds. The library's *secondary* peers are accepted and never dialled, which would do. It changes every start, so it needs all suites, and was not built.

**Meanwhile.** Nothing is lost, and the log grows once a leader has links to a quorum. Ask `motion check` again. The tests of operating now do so for this one complaint, and fail at once for any other.

**Test.** None fails for sure.
