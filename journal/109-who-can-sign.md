# 109. Who can sign

**Problem.** Margins came from the log alone, and each reader drew its own conclusions. `may-leave` counted dead signers and cut links, and the dashboard blamed the survivors (bugs [565](bugs/565-may-leave-counted-a-dead-signer.md) and [568](bugs/568-margins-ignored-cut-pairs.md)). Only the chosen options were built. The others were argued, and nothing was timed.

**The rule.** A member is blamed only on evidence against it, and another may leave only on evidence for it. Between the two lie about four seconds, in which nobody is named and nobody is let go. One module applies that for every reader.

| Question | Chosen | Not chosen |
|---|---|---|
| Who runs | A roll call of its own, over the polls that exist. | The follower's poller stops checking signatures at a quorum, and is on every read's path. A call to each signer's endpoint needs paths that a gateway may lack. |
| When is a member silent | After four polls that others answered, or during which the log grew. | By a clock, a pause of the gateway or an outage of the replicas would blame everyone. |
| How links are told | As notes in a report's `unable`, which readers by the released documents pass over. | A new field would break those readers. If one end of each cut called itself unable, a liar that refuses all links could make everyone unable. |
| When they are told | With the next heartbeat, or at once if reports are rare. | As news, links that flap would add reports to a log that is already short of room. |
| The margin | k, if more than k members each have k links to spare. | The exact figure needs a search through sets of failures. A group in which all are linked, as for replicas, is more than signing needs. |

**Who can steer it.** A lying member can deny the links to itself, or stay silent, and so costs only its own place. It can also claim to be sound, as before. A lying replica can withhold answers, but all are asked once one is missing. Callers can raise the rate to five polls a second.

**What failed.** At first a member listed only those that had no open link to it. The tester's firewall drops packets, TCP had not given up after 25 s, and `may-leave` still said yes. Unanswered pings now count too.

**Left.** A cut shows only after the next ping and the next report, which is up to about 20 s. `motion check`, and `unattended` in the books, still go by the log alone.
