# 42. A node that could not start did not say why

**Status:** fixed

**Found by:** our own table of findings, for the hang, which independent testers reproduced at `d894cfd`. An independent tester of disks and operating found the rest.

**How it showed.** There were three faults.
- A node that was started twice hung in silence, for as long as any process of the same name on the host was dying. That also failed a test on busy hosts.
- Of 175 damaged files in a replica's folder, 28 made it panic at every start, in words that name no folder.
- The shipped unit sets `data_dir` in its environment, so `log prune` and `config check` look in another folder than the node, and fail.

**Cause.** The wait for [a dying predecessor](../16-anchor-and-restarts.md#a-dying-predecessor) took any dying namesake for the holder of the folder or the port, had no bound, and was logged only for debugging.
The panic comes from the consensus library, which unwraps the errors of its own storage.

**Fix.** A node now waits only for a dying process that has that very lock file or socket open. It says so, names the process, and gives up after two minutes with an error that the runbook lists.
The unit no longer sets `data_dir`. It makes the default one a link to its state folder, so commands find what the node finds. A configuration that names another folder must be changed back.
When the engine fails or panics, a replica names the engine's folder and exits with 1, and the runbook has the remedy. It does not empty that folder by itself, since its votes may be the last trace of a final block.

**Tests.** `only_a_dying_process_that_holds_the_folder_or_the_port_is_waited_for` uses real processes that have lost their main thread, and fails without the fix.
In both original cases the second node now refuses after 5 s.
`commands_find_the_data_of_a_node_that_the_shipped_unit_runs` starts a replica by the unit's own lines, though not under systemd, and runs both commands beside it.
`a_replica_with_a_damaged_file_recovers_or_names_its_folder` was an expected failure, and now checks the exit code and the remedy too. We also damaged a lone replica's engine files in 150 ways: it recovered 71 times, and otherwise named the folder and exited with 1.

**Cost.** A refusal takes 0.2 s longer. A predecessor that needs over two minutes to die now fails the start, which the unit repeats.

**What failed.** We weighed deleting the wait, since [no thread starves any more](35-starved-handover.md). But a thread that is flushing a busy disk cannot be killed, and a starting replica flushes its whole file system.
The new test replaces three that fed made-up statuses to the old code. It checks on real processes what they did: a dying holder is waited for, and a stranger is not.

**Review.** The new test had dropped two checks of the old ones: a refusal beside a dying stranger logs nothing, and no other error is waited out. Both are back.
The wait needs to read the dying process's open files. If another user owns it, or its last thread is already ending, the start fails as "in use", and the unit repeats it.
All the original cases pass again, with the unit's link made by hand. The unit has never run under systemd.
An engine's panic no longer says "panicked". The check of promises and chaos still see the exit, and the former now searches the logs for the new words too.
