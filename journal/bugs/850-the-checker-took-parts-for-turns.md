# 850. The outside checker took a part's timing for a turn's

**Status:** fixed. The fault was the checker's.

**How it showed.** In one run of the profile `priced`, one batch of 556 seemed to close at the wrong time.

**Cause.** The planner ignores the timing that comes with a part's signatures. The checker knew only a withdrawal's last part as one. That run had one such withdrawal. Its record was lost, so we found this by reading, and have not shown that it was the only cause.

**Fix.** The checker asks each plan whether it is a part.
