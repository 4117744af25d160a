# 33. A clock that was put right muted its replica

**Status:** fixed

**Found by:** an independent tester of the log, at `d894cfd`.

**How it showed.** One replica's clock was ten minutes fast for 4 s, and later another's. With all four clocks right again, no withdrawal was accepted in 60 s, until the first replica was restarted.

**Cause.** The consensus library measures its rate limits and timers with the system's clock. After a step back they stood still until the clock had caught up with its old reading.
Only the voter had a clock of its own.

**Fix.** Every part of the engine now runs on `replica/runtime.rs`, whose clock never goes back. The system's clock is used only for blocks' timestamps.

**Tests.** `replicas_vote_again_once_their_clocks_are_put_right` steps each replica's clock inside the C library, so that the step reaches every crate. Our older way to set a clock wrong
reached only our own code, which is why no test saw this. It fails without the fix. In the original case a withdrawal is now accepted within 0.1 s after each step.

**Cost.** Two engines' clocks now have nothing in common, so the handshake between replicas ignores its timestamp, and a replica cannot link to one of an older build. That check allowed a day, and only
kept out replays, which cannot finish a handshake anyway. It also locked out a replica whose clock was wrong by more than a day.

**What failed.** A trial gave the steady clock only to the links and to the resolver of blocks. That mended this case, but left the library's other users of the clock to be found one by one.

**Review.** We read the runtime for a way back to the system's clock, and the handshake for what its time kept out, and found nothing. The test passed twice on two busy cores.
