# What an operator's commands believe, and what a cold key is shown

A custodian's approval is the one thing that can hand every coin to strangers. So for each command we asked whose word it
takes, and what a liar in that place could do. The choices were made by argument; the timings below came afterwards.

## The log or a gateway

| Source | For | Against |
|---|---|---|
| the certified log | trusts nobody | reads history first; says nothing while the log is down |
| a gateway | answers at once, and with its last state when the log is down | one party's word |

The first draft read everything from the log, with its own `status`, margins and "may I leave?". It was thrown away before
it was committed, when the gateway turned out to compute the same things for the dashboard: two answers to "may I switch
this off?" would one day disagree. Now whatever leads to a signature (`custody motion`) reads the log, and whatever only
looks asks a gateway, which each operator can run for themselves. A deposit address is looked at and then paid to, so
`account deposit` takes `--genesis` to check it against the log.

At 43-of-64 on a devnet a minute old, `status` took 0.01 s and `motion show` 0.2 s (32 vCPUs, Xeon at 2.3 GHz, load average
about 250 from other work). The second grows with the log, which is why it can start from a snapshot. We have not measured
it on a long one.

## The cold machine shows no difference

People want to see "− dave, + erin". But today's committee is not part of what is signed, and a cold machine cannot look it
up. A file that carried it could list an attacker's card among the "unchanged". So a motion's file holds only what is
signed. The difference is shown online, from the log, with the motion's id; the cold machine prints the whole new committee,
and signs only for that id. A card with an old name and a new key or endpoint is a removal and an addition.

## An approval carries the whole motion

The log has a short `Approve(id)`, but it is ignored until somebody's `Propose` is there. Approvals come back from cold
machines days apart, so each file is a `Propose`, which counts as an approval if the motion is open. There is no first
voter, and no order. The price is 20 kB on the log for each vote at 64 members: handing in 42 at once took 2.7 s.

## Asking a newcomer whether it is ready

A signer in no committee may not write on the log, and signers' links turn it away. We could have put its metrics address
on the card, but that port is private, and an answer there says nothing about the port that the ceremony will use. So the
link port answers one question from anyone, signed with the identity key over a challenge. It costs the signer one
signature for each connection, and tells strangers its log position and chain height. No node acts on the answer.

## Failing against waiting

"An unreachable ledger gives a non-zero exit" and "nodes start in any order" contradict each other, if both are asked of the
node. We split by whether waiting can help. A wrong password, network, passphrase or genesis file ends the node. A ledger
that is down is waited for, and `custody config check` is the command that fails on it.

The wrong genesis file was the hard case. With an empty data folder nothing on disk contradicts it, and the node would have
waited for ever for a log that nobody keeps. A first start now asks the replicas, and gives up if more than f of them say
that they serve another. Their word is not signed, so a node whose folder is already marked never asks: nothing on the
network can stop it from coming back.

## Key files

`age` with a passphrase, so that a key can be recovered without this program. Its default calibrates scrypt to a second of
the machine that *writes* the file, and refuses files that would take the reader too long; on a loaded host that could make
a good key file unreadable. We fix the work factor and the limit instead. Opening a file took 1.8 s and 269 MiB at 18 (under
the same load), and under 0.01 s and 15 MiB for the whole process at 4. At 18, a devnet of 128 signers would need 34 GiB at once.

## The documents are the test

Each `sh` block in the operator's guide and the runbook has a name, and `lab/custody/tests/operating` runs it, as written,
in one folder for each machine. A block that no test names fails the build, and so does an alert with no runbook entry.
