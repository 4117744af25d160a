# 35. A handover starved beside ordinary work

**Status:** fixed

**Found by:** our own list of known weaknesses. An independent tester of the signer reproduced it at `d894cfd`, and so did another who repeated the tests.

**How it showed.** Four signers shared one processor with 48 busy loops. Their ceremony took 0.9 s, but after 572 s they had swept only 400 of 4,000 coins.
Tests with a handover failed on busy hosts for the same reason, and a killed signer could outlive its signal by 30 s.

**Cause.** Sweeps were signed on threads of the idle class (`SCHED_IDLE`), whose weight is 3 against an ordinary thread's 1,024. The stand-in ledger verified them
on such threads too. Snapshots ran at nice 19, whose weight is 15, and a sweep's links and all handshakes at nice 10, whose weight is 110.

**Fix.** There is one low priority, five nice levels below the process, and no thread of any node runs lower (`service::lower_thread_priority`). Its weight is 335,
so background work takes at most three times as long as it would at ordinary priority. The idle class, the three separate nice values and the `thread-priority` crate are gone.

**Tests.** `no_thread_of_any_node_can_be_starved_by_ordinary_work` reads the policy and nice value of every thread of every node in a running federation.
It fails without the fix. In the original case the epoch now retires 17 s after the activation.

**Cost.** A payout no longer takes the processor from a sweep at once, so on a host that the sweep fills, payouts wait longer. With all the fixes up to `41728f2`, the worst p99 of the default benchmark went from 127–153 to 177–202 ms ([the runs](README.md#what-the-fixes-cost-together)); we did not isolate this fix's part.
[Going from nice 19 to the idle class](../21-nonces-and-priorities.md#nice-19-or-the-idle-class) had cut the worst p99 from about 290 to 200 ms.

**What failed.** A trial kept the idle class, and moved sweeps to the urgent threads once a job had taken 5 s. It left the ledger starving, put sweeps in the
payouts' queue, and could not help a job that was already running.

**Review.** The original case passed when another tester ran it again at `1dc3b061`. The change was also read: the unit test now expects five levels in the place of nice 19, still exactly, and also that lowering twice does not add up. So it is as strict.
