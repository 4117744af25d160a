# 945. A thief could use up the id of a freeze, a cancellation or a change

**Status:** fixed before any release.

**Found** by reading. [Entry 200](../200-an-account-that-a-bridge-can-trust.md) stated it as a limit.

**Cause.** All keys of a policy shared the account's ids. A thief who saw a freeze on its way, as any gateway does, could sign a payment of 1 sat with that id. If that came first, even as a free refusal, the freeze was never decided. That could be repeated for ever, while the thief took the limit each day. A change was exposed too, unless its id lay in the future.

**Fix.** An id that ends with the first 6 bytes of a policy's key is kept for that key, and a control must have such an id. A key that was ground to share those bytes with another can use its ids, as before, and blocks nothing more.

Giving each key ids of its own would have changed marks, proofs, the index and every path that names an account and an id.

**Test.** `a_thief_who_sees_a_control_on_its_way_cannot_use_up_its_id`; the gateway's test of a thief; the simulator's thief, with the planted bug `any-key-uses-any-id`.
