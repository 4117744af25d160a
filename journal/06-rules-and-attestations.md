# The rules have a version, and members attest their state

## The problem

We changed `+ 2` to `+ 3` in the payouts' fee rate, and upgraded a 4-of-5 federation one signer at a time. Payouts stopped at the second
signer, while `status` showed every member healthy. The new build's `audit` printed "Passed" for books that were wrong by 230 BTC. With
`HEADROOM` at 7, every test of `federation` still passed.

Nothing said which rules a log was written under. Only checkpoints compared states, and too seldom: one counts when t members sign it, which
is just what no longer happens. And the audit checked its replay only against itself.

## The choice: three defences

1. **A version,** for changes that are meant. Genesis and snapshots name it, and a build refuses any but its own (`8100774`).
2. **A recorded log,** for changes that are not (`a2cc236`). The first held 87 kB, replayed in 0.1 s, and pinned the hash of the whole state after
   every block. It failed at block 12 for the fee change, and at block 14 for `HEADROOM`. We kept the entries and not only the script,
   because a script answers the state that it finds, and changes whenever a test helper does. [That choice has since been reversed](34-pinning-the-rules.md).
3. **Attestations,** for what the recording does not reach, and for bad memory. Each member's report carries a *fingerprint* of its state
   (`8100774`).

## What to attest

These were weighed by argument. Only the last was built.

| Option | Against |
|---|---|
| the hash of the whole state, more often | its cost grows with the accounts and coins |
| a Merkle tree over the state | every collection changes, and every withdrawal pays for a path |
| a running hash of all events | events are the API's: rewording one would be a change of rules, and no document could give the bytes |
| **a running hash of nine kinds of decision, and two sums** | a difference shows only once it changes a decision. Checkpoints still find the rest |

It touches no account, so 2 million cost the same as one. A block with one decision takes 1.1 µs more (the median of 200, timed around
`extend_fingerprint` in a test build; 32 vCPUs of AMD EPYC, shared with builds and other tests). A report grew by 33 bytes, and a snapshot
by at most 37 kB. A new fingerprint makes a report due within 1.2 s, which under load is already so. Without that, a quiet ledger would hide
a difference for a third of `presence_ms`.

The state machine does the comparing. So gateways, auditors and signers share one answer, and a member that differs counts as absent in
every margin with no further code.

## When to stop

The obvious rule is to stop a node once more than n − t members differ, since one of them is honest. It is a trap. Two honest operators of
five who run a bad build for a minute would leave reports on the log that stop every *sound* node, at every replay, for ever. So there are
two levels. Above n − t the state is disputed: the signer does not sign, which costs nothing as t cannot agree with it anyway, and the
dispute ends when they report again. Only t members, who could spend the coins anyway, make a node exit or an audit fail at once.

A signer that exits at once would be shown as merely absent, 15 s later. So it first waits until its own attestation is on the log.

We first counted only the active committee. A build that never sees the first key activate has none, and would have passed its audit. The
founders' attestations now count before the first key (`543b54f`).

## The same upgrade now

We repeated it once at `ecc9dcf`, with 4-of-5 and 10 withdrawals a second. The upgraded signer was named 0.1 s after it started, and exited
with the position of the difference. `may-leave --briefly` then refused the second operator. The faulty build's audit failed at the first
payout, and the sound one's passed with a warning that named the member. The alarm cleared when the old build was back, and every withdrawal
was paid. The runbook now starts an upgrade with that audit, which would have stopped this one before any node ran it.

## Does it still stand?

Yes. The rules are now at version 2, with a recorded log of their own, and two things have changed.

- **Attestations could be turned against us.** Reports that anyone copied from an earlier start of the same genesis file outvoted every
  sound node of the later one. A report now counts only [on the log that its author read](29-what-a-statement-is-bound-to.md) (`2de7685`).
- A report attests only the first 8 bytes of the fingerprint (`9e99a62`), which is enough to show a fault.

These limits remain.

- A signer that is far behind may meet a signed checkpoint before it has caught up and reported. It then exits, and is shown as absent.
- Gateways and replicas attest nothing. They stop when they are outvoted, and report their rules only as a metric and in `/v1/status`.
- A build that cannot decode reports hears no attestations. The recorded log is what catches that.

The rules of a running federation can now be changed, by [handing over to the next release](37-upgrades-and-the-decade.md).
