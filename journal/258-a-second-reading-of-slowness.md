# 258. A second reading of the verdicts on slowness

We read the changes of [journal 250](250-why-it-is-slow.md), and compared each changed test with what it replaced. We ran none of them, and saw only a healthy devnet's dashboard. No changed test is milder.

| Files | Verdict |
|---|---|
| `service`'s `probes.rs` | Each call of `/metrics` took a blocking thread, so strangers could hold up other reads. Mended: they take turns |
| `operator`'s `status.rs` | Asking a gateway of rules 4, it showed no problem beside a dead node. Mended |
| The gateway's `http/requests.rs` | An arrival is noted before the signature is checked, so junk can raise the wait or erase an arrival. Left, and listed in 250 |
| The gateway's `answers/replicas.rs` | While too few vote, a slow replica that can be reached counts as voting, however long the log has stood. So `voting` can be too high. Left |
| `apply.rs`, `timing` | It believes a member that copies signatures which the log has kept. Left |
| `State::able` | It counts a member with a slow Bitcoin node as unable, so `vote` and the forecast can be gloomier than `status`. That is the safe side |
| `waits.rs`, `slow.rs`, `lateness.rs`, `roll_call.rs`, `alarms.rs`, `health.rs`, `stamps.rs`, `troubles.rs`, the sponsor, the dashboard, most of `signers.rs` | No fault found |
| `format.rs`, `turns.rs`, `login.rs`, the tests of `health`, `http` and `index`, `on_call.py`, `blame.py`, `slow_syncs.c` | As strict as before, or stricter |
| `slow.py` | New. Untimed, as CI plays it, it does not demand that no sound node is named. Listed in 250 |

## The mend of seed 84413

We also read `55f34c23` ([journal 230](230-fewer-sessions.md)), and ran nothing. The seed's test is unchanged.

| File | Verdict |
|---|---|
| `peers.rs` | Sound, since a session orders the nonces that it lacks. But holders of a retired key who share no key with the coordinator are never stocked, so each urgent session with them takes another round trip |
| `roles.rs` | Sound. A payout that the new key signs at the moment of activation may take another round trip. Neither cost was measured, and only that seed guards the change |
