# 220. Replicas took turns to rest, for ever

**Fixed.** `a_resting_log_takes_requests_bears_a_dead_replica_and_is_seen_to_stall` once took 71 s to see the log rest. Of ten copies that then began on a starved host, two never saw it, also after the load had gone.

**Cause.** Replicas that are awake give up on a resting leader. If the others are no quorum, its block stays short of final, and those that saw the block wake for five seconds. Those that had given up did not wake anew,
so they began to rest while the others were awake. An idle log then raced for five seconds and stood still for two or three, again and again. No answer was wrong.

**Fix.** A replica that is awake stays so if the log does not grow for longer than a rest and a view. Both groups then wake at the same moment.

**Staged.** A temporary hook woke some replicas of a resting devnet. Each digit is the number of blocks in one second, up to nine.

| Woken | Before | After |
|---|---|---|
| one of three, with the fourth dead | `149999010999970139999310699990` | `069999941111111111111111111111` |
| two of those three | `149999030799960409999142299970` | `069999941111111111111111111111` |
| two of four | `239999040599960109999502599990` | `239999971111111111111111111111` |
| one of four | `211211211111111111111111111111` | the same |

**Not built.** To wake at every failed view would let one dead replica end all rest. To go by the last block seen, and not by the final log, would keep a replica awake for ever that had woken alone.

**Tests.** Two in `replica/rest.rs`, in virtual time.
