# 751. A replica that waits for a block gives no reason

**Status:** open, with no test

**Found** on real machines, by [a mistake in driving them](../131-the-first-redesigns-at-full-size.md#what-went-wrong-in-the-measuring), with a trial build of the new log. By reading, today's does the same.

**How it showed.** Starting replicas were shown a certificate whose block nobody then had. They waited for it, as they must. But for five minutes `/readyz` said only "not ready".

**Fix to try.** Name the height that is awaited, and who showed it.
