# 624. A hanging archive that was put right was never read again

**Status:** fixed for a file that hangs

**Found by:** a tester of the fixes (XG3).

**How it showed.** The opening of an archive file hung, and the replicas had pruned its segment. The folder was replaced by a sound one, and nodes waited until they were restarted.

**Cause.** The one thread that looked at the file stayed in the hung call.

**Fix.** Each try has its own thread, and is given up when the file at that path is another. If even `stat` hangs and never returns, the node still needs a restart.

**Test.** `a_reader_goes_on_once_a_hanging_last_copy_is_replaced`.

**Cost.** One more thread while a file is read, and one for each file that hangs.
