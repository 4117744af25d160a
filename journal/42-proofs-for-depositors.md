# Proofs for depositors and auditors

## The problem

A gateway's answer was only its word, and the adversary may hold every gateway. A liar could answer 422 and pass the request on, so that its user signed another and paid twice.
It could say 200 of a request that it had kept, or name its own deposit address, or an old one. The only check was `account deposit --genesis`, which replayed the whole log. That
needs the opening balances and a way to the replicas, which should be private, and it stops working once old volumes are pruned.

We wanted a check that needs only the genesis file, that adds nothing to the path of a payout or to the log's steady bytes, and that nobody can make the federation work for.
Two things make it hard. The log holds requests and not their outcomes, so a certified block proves no decision. And "expired" is a claim that something is *not* in ten minutes of log.

## Options

Only the last was built. The others lost on argument.

| Option | Verdict |
|---|---|
| Ask several gateways | It is what the client already does, and the adversary may hold them all |
| Ask replicas or members to sign an answer | Each question costs them work, so anyone steers their load. Their state also forgets a request once it has expired |
| Replicas sign a summary with their heads | It costs nothing, since gateways ask for heads every second. But five replicas could then take a deposit, where today it takes t members, and the client must follow every amendment |
| A checkpoint, with its snapshot or a Merkle path into it | One comes every 100,000 entries, which is many minutes, and a snapshot holds no outcomes |
| The fingerprint that reports already attest | It had 8 bytes, and 2^64 hashes are cheap beside the vault. To show an expiry takes every decision of ten minutes |
| The group key signs a summary, and each key its successor | The smallest proof by far. But it is a new thing to sign, with a coordinator and stand-bys, and a new entry every few seconds |
| **Built:** sheets that members name in their reports | See below |

## The choice

Every 5 s the state closes a sheet with its decisions and the active key. Members name it in the reports that they post anyway, until t have. So the signatures exist already, and a
depositor who asks costs only the gateway something. [protocol.md](../docs/protocol.md#receipts-and-proofs) has the bytes.

- **Expiry comes almost free.** The state already forgets requests in the order of their ids' times. A sheet lists the accepted ones that it forgot, and the span of time that they came from. A request in that span and not in that list was never accepted, and never will be.
  At first the list had refused requests too (`14e9a79`). Those are free, and an account chooses the time in its ids, so a reviewer made a whole lifetime's expire on one sheet, at 18 bytes each. With the four hours of a real ledger
  that is, by arithmetic, from 20 to 300 MB, which every gateway would serve for ever. For the same reason a block forgets at most 10,000 refusals: four million at once took 0.8 s.
- **Sheets link back in strides of 1, 16, 256 and so on.** A Merkle mountain range has shorter paths, but the gateway would have to store its inner nodes. Here the check is one line, and ten years take under 150 headers.
- **The chain of trust is the custodians' votes,** whose signatures the state now keeps. It names no replica and no block, so amendments and pruning do not touch it.
- **The client need not know which committee is in charge.** An honest member names only true sheets, also after it has left. So any committee that was voted for may vouch, and the time on the sheet shows whether an address is stale.
  That needs the depositor's clock, as a request's id already does.
- **It takes t members,** although n − t + 1 would include an honest one. A false address is theft, and nothing else can be stolen by fewer than t.

We nearly missed one attack. The state keeps a statement and its signature, and not its bytes, and the decoder accepted a number padded with zeros. One custodian who approved in that way
would have been counted, and its signature would not have verified afterwards. With exactly t kept, every proof would have failed from then on. So a statement must now be in its shortest encoding.

A second verifier, in Python and from the document alone, found that we had encoded a seal's basis as hex text. It stays in `lab/gateway-checks`.

## What it costs

These are single runs of a devnet of 16 signers on four busy cores, at 50 withdrawals a second.

| | |
|---|---|
| From acceptance to a proof | 0.7 to 6.1 s in 32 samples, a sweep included, and up to 5 s on an idle log. Idle members report every 5 s, so it can take 10 |
| The log | 3.4 of 16.4 reports a second name a sheet. We cut the fingerprint to 4 bytes to pay for that, since it only has to show a fault. Together that is 5 bytes a second more, of 22,000 |
| A proof of the address | 3 kB, and 6.4 kB more for each rotation. By arithmetic, 64 members make that 12 kB and 26 kB, so 1 MB after forty rotations |
| A proof of a request | 12 to 15 kB more, which is its whole sheet |
| A gateway's disk | By arithmetic, 70 bytes a request and 350 a sheet |

## Proof of reserves

`audit --ledger` looks up every coin that the books had after the last settled block. The difficulty is that the ledger moves on meanwhile, so a coin that is gone may be stolen or just spent.
Looking only at the unspent outputs gives false alarms: 5,445 of 39,654 coins were gone in the middle of a sweep. So the audit notes the ledger's height *before* it reads the log. The log decides before anyone signs,
so it knows every honest spend up to that height. A coin that is gone must then have been spent by a planned transaction, or in a later block. For 40,000 coins the look-ups took 2 s, and 4.5 s during a sweep.

## The example bridge

We wrote [a bridge](../lab/example-bridge) on a generated client, to meet the API as an integrator would.

| What got in the way | What we did |
|---|---|
| `openapi-python-client` dropped `Event` and parts of `Purpose` from a schema that is valid | Each variant now has a name, and the example's check fails on any warning |
| A released deposit keeps its place in the list, behind the reader's cursor. A generated client cannot read the stream of events that tells of it | The bridge remembers held deposits, and asks for them by `txid` |
| A first page from a gateway that started at a bookmark leaves out older deposits, and is a 200 | The bridge checks `history_after` |
| The signed message needs the address's script, and so a Bitcoin library | Left so. A script from the gateway would let it choose who is paid |

## Does it still stand?

Yes, with these limits. Whoever gathers t identity or custodian keys of any past committee can forge proofs, and nothing lets a client say that it no longer trusts that committee.
No proof covers a balance or a credited deposit, so a bridge still needs its own gateway. There is no proof of anything new while fewer than t members report.
Every proof repeats all the votes, so after many rotations it is the largest answer that a gateway gives.
