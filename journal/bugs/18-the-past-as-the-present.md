# 18. A gateway gave the past as the present

**Status:** fixed

**Found by:** the independent check of promises, and an independent tester of the gateway, client and audit, at `d894cfd`.

**How it showed.** A gateway that was cut off from the replicas said 404 of a withdrawal that another had confirmed. It gave an old balance and list, and for two seconds a replaced deposit address with `caught_up: true`. Our client and the example bridge kept to it, so the bridge failed a funded order. One block of lag did the same on a small scale.

**Cause.** A read asked only whether the gateway had ever caught up, and "caught up" itself allows two seconds of lag.

**Fix.** A read waits until `n − f` replicas have said, after it came, that they have voted for no block that the gateway lacks ([the rule](../../docs/protocol.md#the-present)). Reads share those questions, and final facts do not wait.
Without the proof a read is 503, but operators' views say `caught_up: false` and name no deposit address ([the table](../../docs/api.md#the-present)). The client and the bridge then ask another gateway, and the bridge withdraws its address if none has one.

**Tests.** `a_gateway_that_lacks_blocks_never_gives_the_past_as_the_present` and `reads_share_their_questions_to_the_replicas_and_need_no_answer_from_a_dead_one`, in `lab/custody/tests/cluster/present.rs`, fail on the old binary. Both original cases now pass.
The scenarios again demand at once that a second gateway knows what the first has accepted, which `6ec4335` had eased.

Two checks changed, and reviewers found them as strict. `a_lost_replica_returns_at_another_address` pays through a gateway that reaches two replicas of four, demands that it gives no quote, and then restarts it with the new address. The outside clause `address` demands a null address of a status that is not caught up.

**Cost.** The replicas' client port has a new question. A read takes a round trip to the third nearest of four replicas, and waits for any block that is being voted on. On a busy host's loopback, with an idle log, the median of 300 reads went from 1.7 to 3.0 ms and the 99th percentile from 12 to 19 ms (one run each). Across regions it is unmeasured.
Reads need `n − f` replicas within reach, where requests need `f + 1`. For the first five seconds of an outage a read takes 3 s.

**What failed.** The first trial waited to pass the newest head that `f + 1` replicas named. That is no proof: one liar and one replica that lags can name an old head, and even honest replicas learn of a certificate late. It also took 100 to 430 ms a read, and left operators without their lists while the log stood still.

**Review.** Readers found three faults, all mended.

- A replica with an old disk named its own proposal in a view that was over, which may be below its earlier votes. Two such replicas could do harm. It now names none: `a_wiped_replica_does_not_name_its_own_proposal_in_a_view_that_is_over`.
- A `settled` withdrawal counted as final, so a gateway could deny that it had become an orphan. It now waits too, as the first test shows.
- The changed test of a lost replica at first paid nothing before the restart.

They found no way to keep reads at 503 while the log grows and `n − f` honest replicas vote and are in reach. One gap remains, by reading: a proposal that is begun just before an operator's override, and sent after it, is not counted.
