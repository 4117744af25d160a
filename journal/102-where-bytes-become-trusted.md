# 102. Where bytes become trusted

## The problem

`log bookmark` decoded a stranger's whole state, and then asked that state who might vouch for it. An outside tester forged the answer in two ways ([400](bugs/400-a-false-resharing-is-trusted.md), [401](bugs/401-regrouped-dealings-give-any-key.md)), and crashed the decoding ([402](bugs/402-a-false-snapshot-crashes-the-command.md)). All three have one cause: types such as `Dealing` and `Context` stand for something that has been checked, and their serde forms skip the check.

## The options

| Option | Verdict |
|---|---|
| Keep decoding the state, forbid `reshares`, and check the dealings' shapes | It leaves every sum and index of the state open to a stranger, now and after each later change. |
| Decode only the state's first fields, up to the ceremonies | No new format. But the list of past rotations comes first and has no bound, and the reader would have to follow each change to motions and parameters. |
| Put lengths into the transcript's hash | Every existing key would change. |
| **End each snapshot with bounded credentials** | Chosen. They hold cards, a number and dealings as the log has them. The reader builds the context itself, so a resharing cannot even be written down. |

Only the last was built. It repeats the active key's dealings in every snapshot: n × (64 t + 32 n + 192) bytes and the cards, which is 0.8 MB at 67-of-100.

## Why a key proves its committee

The internal key is `S + H(H(context, dealings))·G`, and the output key is its taproot tweak. The context's hash fixes t and n, and so the length of every dealing. So the hashed bytes fix `S`. A second context or list of dealings with the same key would take a hash that equals a value which was fixed before it. The context lists the encryption keys, and each has signed a card with the identity whose signature then counts.

## Snapshots that were trusted before

The old rule accepted a snapshot only if its recorded ceremony derived the operator's key, and t of that ceremony's members had signed. So if the same record passes the strict derivation, it is the true ceremony, and the signatures were the true holders'. The check therefore needs neither the log nor the operator's key. It runs whenever a snapshot is opened, since a node copies its bookmark into its own folder and goes on from there. It stops the node, and does not pass over the file, because a gateway's index was built on the same state.
