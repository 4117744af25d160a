# 18. A gateway gave the past as the present

**Status:** fixed

**Found by:** the independent check of promises, and an independent tester of the gateway, client and audit, at `d894cfd`.

**How it showed.** A gateway that was cut off from the replicas said 404 of a withdrawal that another had confirmed. It gave an old balance and an old list with a 200, and for two seconds a
replaced deposit address with `caught_up: true`. Our client and the example bridge kept to it, so the bridge failed a funded order. A healthy gateway that was one block behind did the same on a small scale.

**Cause.** A read asked only whether the gateway had ever caught up, and "caught up" itself allows two seconds of lag.

**Fix.** A read waits until `n − f` replicas have said, after it came, that they have voted for no block that the gateway lacks ([the rule](../../docs/bulletin.md#the-present)). Reads share those questions.
Final facts do not wait. Without the proof a read is 503, but operators' views say `caught_up: false` and name no deposit address ([the table](../../docs/api.md#the-present)).
The client and the bridge then ask another gateway, and the bridge withdraws its address if none has one.

**Tests.** `a_gateway_that_lacks_blocks_never_gives_the_past_as_the_present` and `reads_share_their_questions_to_the_replicas_and_need_no_answer_from_a_dead_one`, in `lab/custody/tests/cluster/present.rs`.
The scenarios again demand at once that a second gateway knows what the first has accepted; `6ec4335` had eased that. Both tests fail on the old binary. Both original cases, one with a rotation and one with the bridge, now show no wrong answer.

**Cost.** A new question and answer on the replicas' client port. A read takes a round trip to the third nearest of four replicas, and waits for any block that is being voted on. On a busy host, over loopback and with an idle log, the median of 300 reads went from 1.7 to 3.0 ms and the 99th percentile from 12 to 19 ms (one run each). Across regions it is unmeasured.
Reads need `n − f` replicas within the gateway's reach, where requests need `f + 1`. For the first five seconds of an outage a read takes 3 s.

**What failed.** The first trial waited to pass the newest head that `f + 1` replicas named. That is no proof: one liar and one replica that lags can name an old head, and even honest replicas learn of a certificate late.
It also took 100 to 430 ms a read, and left operators without their lists while the log stood still. `a_lost_replica_returns_at_another_address` left its gateway with two replicas of four in reach, which cannot prove the present.
It now restarts the gateway with the new address, as the runbook says. The outside checker's clause `address` now demands a null address of a status that is not caught up, and the same as before of any other.

**Review of the proof.** It was attacked by reading, with a liar, restarts and the end of a volume. It held but for one gap: a replica with an old disk named the height of its own proposal in a view that was over, which may be below its earlier votes. It now names none. That took two such replicas to do harm. `a_wiped_replica_does_not_name_its_own_proposal_in_a_view_that_is_over` stages one, and fails without that change. No way was found to keep reads at 503 while the log grows and `n − f` honest replicas vote and are in reach.

**Review.** (The gateway's side.) A `settled` withdrawal counted as a final fact, so a gateway that was cut off could deny that it had become an orphan. It now waits for the present too, and the first test above fails without that.
`a_lost_replica_returns_at_another_address` had become weaker, since nothing was paid before the gateway's restart. It again has a withdrawal accepted and settled through the gateway that reaches only two replicas, and then demands that this one gives no quote.
The restart for the reads is right: of two replicas one may lie and the other lag. The clause `address` is as strict as before.
A second reader, by reading only, finds that this test keeps every old assertion, though the last payment now follows a restart of the gateway, as the new rule requires. The wait for the present and the change to the highest vote held, except that a proposal which is begun just before an operator's override and sent after it is not counted.
