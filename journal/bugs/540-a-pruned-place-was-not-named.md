# 540. A node whose place was pruned blamed the replicas

**Status:** fixed.

**Found** by outside testers (G10 and W15), at `3033b191`.

**How it showed.** A gateway that had lost its snapshots took connections and answered none. It, and a signer that had been down, logged that the log stood still, and called four healthy replicas silent.

**Cause.** A reader took a replica's "I do not have that log" for silence. A gateway served nothing until it had a state.

**Fix.** When more than f replicas say that, and no file delivers, the node names the segment and the file in its log and in `/readyz`. It goes on as soon as the file is there. A gateway whose start takes over 5 s serves its probes and 503 meanwhile, and can be stopped.

**Tests.** `a_gateway_whose_start_needs_a_pruned_volume_says_so_and_goes_on_once_it_has_the_file`, `wiped_and_anchored_nodes_rejoin_once_the_first_volumes_are_gone`.

**Since rules 5,** replicas serve their archives, so the node waits only if none of them has the file. See [entry 156](../156-rereading-and-serving-history.md) and `a_node_without_an_archive_reads_pruned_volumes_from_a_replicas`. A signer cannot skip the segment by a trusted snapshot, since only its blocks show that the signer's own branch leads there.

**Cost.** Readers of history use replicas' links and archives, within their rations.
