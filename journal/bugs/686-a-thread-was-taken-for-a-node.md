# 686. The harness could take a thread for a node

**Status:** fixed

**Found** by [one run in 140](509-four-checks-failed-by-their-own-fault.md) of `rot_in_a_table_does_not_end_the_gateway`, in which the harness gave two process ids for one gateway.

**Cause.** The harness lists `/proc`, and then looks at each id. If a listed process ends meanwhile, its id can pass to a node's new thread, which shows that node's command and folder. The test asks just as the gateway starts its threads. That the failed run met this is inferred: we found no other way, since a gateway starts no child and keeps its id when it starts anew.

**Fix.** After the match, an id counts only if it is its own thread group's. That also holds for an id from `devnet.json`.

**Test.** `a_listed_id_that_has_passed_to_a_nodes_thread_is_not_taken_for_the_node` hands the scan a thread's id.

**Cost.** Nothing.
