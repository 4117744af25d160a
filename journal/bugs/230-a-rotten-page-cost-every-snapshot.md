# 230. A rotten page cost a node every snapshot

**Status:** fixed

**Found by:** a second reader of the pages. No release had it.

**How it showed.** A node's snapshots share their pages. If one had rotted, and no source answered at the next start, as after a power cut, the node deleted them all. With the log pruned, it then needed a bookmark or the archive.

**Fix.** Only a snapshot whose own file is damaged is deleted. One that lacks a page is passed over, and hides no bookmark. A replay writes the page again, or the next start fetches it.

**Left.** If the log before is pruned, the node does not ask its sources again by itself. It logs that it needs a restart.

**Test.** `a_snapshot_whose_page_nobody_gives_is_kept_for_a_later_start_and_hides_no_bookmark`.
