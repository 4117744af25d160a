# What a statement is bound to: a hash of what its author was looking at

## The problem

A statement's signature covered the federation's id, which is the hash of the genesis file. But one genesis file can have several logs: a
rehearsal and the real start, a restore from backups, or a fork. A review of `7ebe2eb` copied statements from one to another, with no key.

- A verdict said "dealer 0 gave me a good share", and not of which dealing. Copied to a log on which that dealer had cheated its author, it
  spared the dealer an escrow. Three liars so froze an 11-of-16 key for good, and the audit passed.
- Reports from a first start attested another state than the second had. Every replica and gateway found itself outvoted and stopped, and
  again at each restart.

Any cure had to meet three more needs. Custodians sign offline, days before their vote counts. Replicas check signatures before they queue
an entry, with a state that may lag. And when the log is later cut into volumes with other replicas, the format must not change again.

## Options

We built only the last.

| A statement is bound to | Why not |
|---|---|
| a nonce in the genesis file | The file is what gets used twice. |
| the hash of block 1, in place of the federation's id | It costs no bytes, and stops a second start. But a fork or a restore shares block 1, and a verdict would still not name its dealings. |
| a recent block, for every kind | An approval would expire in minutes, and a dealing that waits on a thin link would have to be signed and sent again. |
| what it is about, signed but not sent | Only an up-to-date state could check the signature. A replica that lags by one block would turn true reports away, or queue forged ones in their author's name. Followers could no longer check signatures in batches, ahead of the state. |
| **what it is about, sent as its last bytes** | Chosen (`2de7685`), and called its *basis*. |

## The choice

One function, `State::basis`, says what a statement's basis must be. An author calls it to sign, and every node calls it before it looks at the
statement. [docs/protocol.md](../docs/protocol.md#what-each-entry-is-bound-to) has the table. Each kind names the oldest thing that is enough,
so that it stays good for as long as it is true. A vote or a dealing names the block that started the ceremony, and a report names the block at its own position.

- **A block's hash covers the whole log before it.** A later volume will carry the hash chain on, so a basis needs no volume's number, and a statement
  that was on its way when a volume ended can be sent again as it is.
- **A verdict's basis has all 32 bytes,** because a lying dealer chooses both dealings and could search for a collision. A report's has 16,
  because there an attacker must match a block that exists already.
- **Escrows and proofs are bound too,** although a copy of those could freeze nothing. It would have been found invalid, and its honest author blamed.
- **The state keeps each dealing's digest,** or a verdict of 140 bytes would make every node hash 320 kB. A snapshot whose digests are not those
  of its dealings is refused.

We first hashed the ceremony's context afresh for each statement. At 64 members that took 11 µs, on a loaded host, which made a junk dealing 150 times as dear as
before. It is now kept. We also forgot that the second checker took a motion's id from the rest of the entry, and it failed until it left the basis out.

## The bytes of reports

At rest, with 64 members and a ledger block each second, reports were 39% of the log, and we wanted the log a third smaller. **We did not get
there.** The basis added 16 bytes to a report. We took 24 off by attesting only the first 8 bytes of the fingerprint, which is there to show faults and not to stop
liars. A report with one block so went from about 255 bytes to 247. The rest is arithmetic, and we built none of it.

| Option | Bytes a second for each member | Off the log | Its price |
|---|---|---|---|
| vote for a block by its digest, and let the lead post the summary | 179 | 12% | A lead that withholds it delays settlement, so it needs stand-bys of its own. |
| and only 48 of 64 vote on each block | 134 | 19% | Six absent members delay every block. |
| one report for every three blocks | 150 | 16% | Settlement and fee bumps come up to two blocks later. |
| no body at all: the signature, the author and the framing | 109 | 22% | This is the floor for a report each second. |

So a third needs reports that are both smaller and slower. And the first three help only on our stand-in ledger. On Bitcoin a block comes every ten
minutes, and nearly every report is one without a vote, sent to say which payouts were relayed. Those cannot be much rarer, since the backlog is measured by them.

## Does it still stand?

Yes. A depositor's request is still bound only to the federation's id, because its format is public. A report that takes more than 4,096 blocks to reach the log is
skipped, and its author sends a newer one.
