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

## The other places

These were read, and not attacked anew. None decodes a state before its proof.

| Bytes | What proves them | What is decoded before that |
|---|---|---|
| A peer's snapshot | Its length and hash, which t members of the then active committee have signed on the certified log. `Succession` reads that log from a trusted state. | A list of names, of at most 1 kB. |
| A page | Its hash, in a proven snapshot. | Nothing. It has at most 512 kB. |
| A node's own snapshot | Its checksum, and a signer's own signature. Other nodes trust their folders, and all trust `bookmarks`. | Nothing. |
| Blocks from a replica, an archive, an export or a cut's file | A certificate under the segment's namespace, for the block or a descendant (`bulletin::chain`). The replicas' keys come from a trusted state. | Frames. At most 64 MiB wait for a certificate. |
| A cut | t custodians' signatures on its id, and a quorum's stops, both judged by the state that the node has replayed itself. | At most 1 MiB, in its one canonical encoding, and the exports' headers. |
| A card | Three signatures on its name, endpoint and keys. They are checked in a card's file, in the genesis file, and before a motion is carried. | Its fields. |
| An entry | Its author's signature, which covers the federation's id. A statement must also be canonical, and have the basis that the state works out. | At most 128 kB. |
| A motion | t sitting custodians' statements on its id. Its checks run again as it is carried. | As for an entry. |
| A dealing, escrow or complaint | Its exact length and its proofs, under a context that the state has built. | As for an entry. |
| A depositor's proof | Votes from the genesis file on, a threshold's reports on a sheet, and hashes from there. | Votes and reports, each with a bound. |

Our reading of the last row missed that a threshold of *any* committee in the chain was enough. An outside tester found that (TG1).

## Hashed and signed encodings

- `Digest::of` hashes postcard, which gives every list its length, under a tag for each type.
- Statements, requests, polls, namespaces, share proofs and a ceremony's context join fixed fields and at most one of variable length. A basis is followed only by a fixed field. A request with `max_fee` has its own tag.
- A dealing's proofs and an escrow's subject hash one dealing after the context, which fixes its shape.
- Only the transcript joined several parts of variable length. It now refuses all shapes but one.

## What is left

- The command still calls the replicas' addresses that unproven credentials name: at most 31, with a bulletin's greeting. A lying source can so waste its time, and make it open connections.
- A resharing's context names the old key only by its transcript's hash. That is sound where the state builds the context, and no other context is used.
- A card names no ceremony. If members have signed cards with one encryption key and several identities, any of those identities can endorse. A thief of t former identity keys of sitting members could so vouch for a snapshot.
- Nobody but its author has read the argument above.

## The second reading

A reader who wrote none of this found the encodings unambiguous, and made 261 false offers in the new one. All were refused. Three forgeries that the release had saved failed `config check`. Keys that were made under rules 2 were not tried there. It left these leads, all only read:

- The check of a stored state looks only at the active epoch. A state that follows from a forgery may pass after its next activation.
- A member endorses a snapshot whether or not its block is confirmed. In a handover, that block might later be lost.
