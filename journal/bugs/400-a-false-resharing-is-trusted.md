# 400. A snapshot that claims to reshare the key is trusted

**Status:** fixed

**Found by:** an outside tester (S1).

**How it showed.** A source with no key offered a snapshot whose active ceremony had one member, the source itself. `log bookmark` saved it, although the operator had named the true key. A gateway that started from such a snapshot gave the liar's deposit address.

**Cause.** The key was derived under the context that the snapshot gave. If that says that it reshares a key, the result is copied from the context, and no hash commits to it.

**Fix.** A snapshot ends with [credentials](../102-where-bytes-become-trusted.md), which have no context. The reader builds one from its own federation's id and the cards. Every stored snapshot is checked when it is opened, so a forgery that was trusted earlier stops its node.

**Tests.** `a_ceremony_that_claims_to_reshare_the_key_proves_nothing`, `no_bit_of_a_keys_credentials_can_change` and `no_node_starts_from_a_forgery_that_was_trusted_before`, in `follower/false_snapshots.rs`.

**Cost.** A snapshot repeats its key's dealings: 0.8 MB at 67-of-100. Opening one checks them.
