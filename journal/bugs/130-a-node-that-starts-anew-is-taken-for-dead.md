# 130. A devnet took a node that starts anew for dead

**Fixed.** Five of nine runs of `chaos --profile cut` failed on a busy host, with "has stopped by itself". One such node's log went on.

**Cause.** A devnet knows a node's process by its command line, and a process has none while it executes itself anew. `devnet down` could so have missed a node, and `devnet up` started it twice.

**Fix.** If the scan misses a node whose recorded process still exists, we wait until that shows a command line or is gone. Four of nine runs still failed then, since chaos erased the recorded processes when it added its twin.

**Test.** `a_node_is_found_while_it_executes_itself_anew_and_not_once_it_is_dead`. The scan alone missed its process 6 to 11 times in 50.
