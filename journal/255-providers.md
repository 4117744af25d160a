# 255. Providers on cards

**Problem.** One provider can host more than n − t members, and nothing knew. But every stored card is signed, and motions' ids, proofs and namespaces hash the cards' bytes, which have no room for a field.

| Where to keep it | Verdict |
|---|---|
| A new field, and a conversion of the state | Old votes must keep their bytes for ever, since each proof starts with them. So there would be two kinds of card |
| In each node's reports | It needs no new card. But a vote could not judge newcomers, and a hot key could change it unseen |
| After the name | Events and the API use the name as a key |
| **After the address, as `host:port@provider`, in bytes only** | No sound address has an `@`, so old cards keep their bytes, and nothing is converted. Signatures and the fingerprint cover it |

Only the last was built. TOML and JSON have a field, so a program that dials a card's address from the genesis file goes on working. One that hashes cards from such text must join the two, as `lab/outside/bulletin.py` now does.

**Names.** A provider is a type with one spelling: small letters, digits, dots and dashes. Commands fold case, spaces and underscores, and refuse the rest. Files must have that spelling.

**The answer has three values.** For each key that holds coins, and for the log, we count the working nodes at other named providers, and then add those that name none. If the second count is too small, the loss is not outlasted. If the first is enough everywhere, it is. Otherwise we do not know.

**Who can steer it.** A card's author can lie, and only the custodians who vote for it can check. No rule reads it.

**Left.** Cut links between the survivors do not count. `acme` and `acme-cloud` are two providers. Gateways, sponsors and Bitcoin nodes have no cards.

## The old key's margin

A vote counted only the active key's signers. It now gives each key's margin, and warns at 0. On real processes, with two of seven dead and fees raised from 1 to 40 sat/vB, it warned, and all coins were swept at once, by the rule of [entry 121](121-coins-that-were-left-behind.md).
