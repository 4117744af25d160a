# Operators and their keys: what a command believes, and why key files expire

A custodian's approval is the one thing that can hand every coin to strangers, and a signer's key file opens its shares. So for each command
we asked whose word it takes, and for each key what a thief could do with it. We made these choices by argument, and built only the chosen
ones.

## The log or a gateway

| Source | For | Against |
|---|---|---|
| the certified log | trusts nobody | reads history first; says nothing while the log is down |
| a gateway | answers at once, and with its last state when the log is down | one party's word |

The first draft read everything from the log, with its own `status`, margins and "may I leave?". It was thrown away before it was committed,
when the gateway turned out to compute the same things for the dashboard: two answers to "may I switch this off?" would one day disagree.
Now whatever leads to a signature (`custody motion`) reads the log, and whatever only looks asks a gateway, which each operator can run for
themselves (`d74e568`). A deposit address is looked at and then paid to, so `account deposit` takes `--genesis` to check it against the log.

At 43-of-64 on a devnet a minute old, `status` took 0.01 s and `motion show` 0.2 s. The second grows with the log, which is why it can start
from a snapshot.

## What a cold key is shown

People want to see "− dave, + erin". But today's committee is not part of what is signed, and a cold machine cannot look it up. A file that
carried it could list an attacker's card among the "unchanged". So a motion's file holds only what is signed. The difference is shown
online, from the log, with the motion's id; the cold machine prints the whole new committee, and signs only for that id. A card with an old
name and a new key or endpoint is a removal and an addition.

The log has a short `Approve(id)`, but it is ignored until somebody's `Propose` is there. Approvals come back from cold machines days apart,
so each file is a `Propose`, which counts as an approval if the motion is open. There is no first voter, and no order. The price is 20 kB on
the log for each vote at 64 members: handing in 42 at once took 2.7 s.

Before a vote, custodians need to know that a newcomer is ready. But a signer in no committee may not write on the log, and signers' links
turn it away. We could have put its metrics address on the card, but that port is private, and an answer there says nothing about the port
that the ceremony will use. So the link port answers one question from anyone, signed with the identity key over a challenge (`c7765dd`). It
costs the signer one signature for each connection, and tells strangers its log position and chain height. No node acts on the answer.

## Who may leave

With every founder replaced, `may-leave` told two of them "Yes, for good". They ran replicas, and the log stopped. Nothing that an operator
looks at knew of replicas at all. These were the possible sources of news about them.

| Source | Against |
|---|---|
| the signers of recent certificates | a certificate needs only a quorum, so the farthest healthy replica may never be in one. There are none when the log stands still |
| heartbeats on the log | the same silence when it matters most, and a new kind of entry |
| the heads that the gateway's reader already asks for | it ties the dashboard to how the reader chooses its sources |
| **a signed head from each replica, once a second** (`ecc9dcf`) | it is one gateway's view, and the replica's own word: a liar can claim to vote |

The gateway asks on a timer and not for each call, or anyone could make it flood the replicas.

The genesis file does not say whose a replica is. A field for the operator would be stale after the first handover of a replica's key, since
genesis never changes. So a replica counts as a member's if it has a name or a host that any card with the member's identity or custodian
key has had. A wrong match only keeps someone running. A replica under another name on another host is missed, so every "Yes, for good" also
lists the replicas that must keep running, and `may-leave` takes a replica's name. A signer that is no longer needed can still go, with
`--signer-only`.

## Key files expire

Rotating did not heal a theft. Dealings are public for ever, and a member kept its encryption key from epoch to epoch, so copies of four
founders' key files, made at epoch 0, gave the signing key of epoch 2. A patient thief could collect a threshold over years. The documented
set-up also wrote each passphrase to a file beside its key, so that one copied disk was one stolen member.

| Option | Why not |
|---|---|
| a new encryption key at each rotation, which was already possible | nobody had to, and a threshold of old identity keys can still report a false deposit and withdraw it |
| signers renew their own keys | they outrun their backups, so a lost machine loses its share. A thief on the machine gets the new key too |
| keys that ratchet forward | the thief's copy ratchets as well |
| expired keys stop signing | a late operator would freeze coins |
| **a rotation may not use a key that was first activated `max_key_age_days` ago** | chosen (`662f148`) |

The default, 400 days, lets an operator renew once a year among quarterly rotations. The age is worked out from the epochs that the state
keeps anyway, so the rule adds no state. A key is known by its value, so another name, the other role or a spell outside the committee does
not make it young.

**Renewing takes a second signer,** because a signer has one identity, and the old one is needed until its epoch retires. A process with two
identities would have spared operators a port, but would have put a choice of identity into every duty, and kept the old key online for
good. `custody keys renew` writes the second signer's key file, configuration and draft card. The custodian's signature and the vote stay
separate steps, since their point is that another machine and other people are involved. It opens the old key file only to check that the
card is that file's: with an older card, `may-leave` would have been asked about the wrong signer, and said yes.

A key file is `age` with a passphrase, so that it can be recovered without this program. By default `age` fits its work factor to the
machine that writes the file, and refuses a file that would take the reader too long, which on a loaded host could make a good key
unreadable. We fix both numbers instead. Opening a file took 1.8 s and 269 MiB at a factor of 18, and under 0.01 s at 4. At 18, a devnet of
128 signers would need 34 GiB at once.

The passphrase comes from a systemd credential that is sealed to the TPM. The unit passes `systemd-analyze`, but we have had neither a
running systemd nor a TPM to try it on.

## Failing or waiting at start-up

"An unreachable ledger gives a non-zero exit" and "nodes start in any order" contradict each other, if both are asked of the node. We split
by whether waiting can help. A wrong password, network, passphrase or genesis file ends the node. A ledger that is down is waited for, and
`custody config check` is the command that fails on it.

The wrong genesis file was the hard case. With an empty data folder nothing on disk contradicts it, and the node would have waited for ever
for a log that nobody keeps. A first start now asks the replicas, and gives up if more than f of them say that they serve another
(`1a6360b`). Their word is not signed, so a node whose folder is already marked never asks: nothing on the network can stop it from coming
back.

## The documents are tested

Each `sh` block in the operator's guide and the runbook has a name, and a test runs it as written (`f20e85c`). A block that no test names
fails the build, and so does an alert with no runbook entry. That test cannot read the prose between the blocks, and a newcomer who followed
the runbook by hand [found most of its faults there](verification.md#findings).

## Does it still stand?

Yes. The expiry of keys has these limits.

- The bound holds only if the custodians rotate. The alarm `keys_expiring` stays up until they do.
- Thefts within one lifetime still add up, and a spare card does not age until it is activated.
- Custodians' keys are cold and do not expire. Nor do replicas'.
- An old key file still opens its own epochs, and so any late deposit to their addresses.
