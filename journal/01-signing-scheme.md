# Signing: our own FROST3, with nonces that belong to a link

## The problem

A handover moves 40,000 coins, and each needs a signature from 43 of 64 signers, who must go on paying withdrawals meanwhile. Whatever one
signature costs, summed over all signers, the sweep costs 40,000 times.

## Options

This is the CPU time for one verified signature at 43-of-64, over all signers and the coordinator, encoding included. The host had 32 vCPUs
(Xeon at 2.3 GHz), shared with builds (load average 19). The last three rows are one run of
`cargo run --release --manifest-path lab/peers/Cargo.toml`.

| | ms | Ours ÷ theirs | A sweep, in core-seconds |
|---|---|---|---|
| `wsts` 14.0.2 (measured once, beside our prototype) | 459 | | 18,400 |
| `frost-secp256k1-tr` 3.0.0 | 124.9 | 0.02 | 5,000 |
| `schnorr_fun` 0.13.0 | 9.17 | 0.31 | 367 |
| ours, in requests of 200 (`c1fe2f8`) | **2.86** | | **114** |

Before we wrote the code, we had compared the three libraries with a prototype of our own, at three sizes. The gap grows with the committee.

| ms for each signature | 11-of-16 | 17-of-25 | 43-of-64 |
|---|---|---|---|
| `wsts` | 13.6 | 39 | 459 |
| `frost-secp256k1-tr` | 12.2 | 24 | 125 |
| `schnorr_fun` | 2.4 | 3.6 | 9.2 |
| our prototype | 0.8 | 1.2 | 3.0 |

`frost-secp256k1-tr` is the best known, and we would rather have used it. But it gives each signer its own binding factor, so every signer
decodes and multiplies all 43 nonces: the total grows with t². In FROST3 the coordinator adds the nonces up, and a signer does one
multiplication. `schnorr_fun` works that way too, but does not follow BIP 445, works out the Lagrange coefficient for every signature, and
sends compressed points. We gave it its fastest path, which skips checking partial signatures, and did not charge it for encoding the set of
signers.

## The choice

The protocol layer is ours (`7ae4f37`). It follows BIP 445, and is held to its vectors. The cost is that nobody has audited it. This is
where its time went, in ms for each signature, by `custody bench signing --batch N`.

| Messages in a request | Nonces | Answers | Coordinator | Total | Bytes |
|---|---|---|---|---|---|
| 1 | 1.75 | 1.78 | 0.11 | 3.64 | 14,749 |
| 3 | 1.74 | 1.51 | 0.11 | 3.35 | 13,373 |
| 47 | 1.74 | 1.40 | 0.11 | 3.25 | 12,728 |
| 100 | 1.74 | 1.07 | 0.11 | 2.91 | 15,500 |
| 200 | 1.73 | 0.90 | 0.11 | 2.74 | 15,491 |
| 1,000 | 1.73 | 0.69 | 0.11 | 2.54 | 15,482 |

In requests of 200, a signature cost 0.76 ms at 11-of-16, 1.14 at 17-of-25 and 9.8 at 86-of-128.
[The entry on arithmetic](02-curve-arithmetic.md) explains the fall from 48 messages on, and how a signature later came to cost 0.5 ms.

- **Lagrange coefficients are not cached.** Our prototype had cached them for each signer set. But sets change from one request to the next,
  and a signer needs only its own coefficient, once for each request. All that a signer does once for each request comes to 9 µs (the first
  row against the third). A cache would need a bound and an eviction rule, to save part of that.
- **Points go uncompressed on the wire.** In our prototype, compressed points make a signature cost 3.54 ms against 2.80, because each needs
  a square root to read. They would save 40% of the bytes.
- **The coordinator verifies the sum, and looks for a culprit only if that fails.** Checking 43 partial signatures takes 3.8 ms, more than
  the whole signature. Blame looks only at the first message that fails, so a liar costs the coordinator that once for each request.
- **Nonces know neither key nor message**, so they can be stocked before a payout exists, and a payout takes one round trip, in which a
  signer spends 41 µs.
- **The nonce's type is the rule.** `SecretNonce` has no constructor but the random one, no `Clone` and no serde, and its one reader takes
  it by value. Two compile-fail tests keep it so.

## Nonces belong to a link

A payout should take one round trip, so the coordinator must hold nonces in advance. Then either side can restart, a signer can run twice by
mistake, and messages can be lost. Each of these can leave a coordinator naming a nonce that the signer no longer has, or has under another
meaning. That cannot leak a share, since a secret nonce is consumed by value. But the answer is wrong, and an honest signer gets blamed for
it.

We built only the last of these options (`78aef43`).

- **Stocks by identity, with a random boot id in every message.** It handles restarts. With two copies of one identity the boot id flips
  back and forth, and every flip empties the stock. Lost orders need timeouts of their own.
- **Name a nonce by its public value.** No state can get out of step, but each signer then needs a request of its own, with 32 or more extra
  bytes for each input, and the coordinator still learns of a restart only by failing a session.
- **Stocks by connection.** TCP already tells both sides when they may have lost something. A link is dialled by the coordinator, never
  drops a message (a full queue closes it), and takes its nonces with it. Restarts, copies and losses are then one case, `Input::Closed`,
  and nonces can simply be counted from 0.

The price is four connections for each pair of signers, or 252 sockets in a member of 64. A signer's memory peaked at 137 to 142 MiB, of
which the accounts take about 80 MB.

Each direction has two connections, or *lanes*, and not one with a priority queue. An order for a sweep's nonces brings 26 kB. Once that is
in the kernel's buffer, no queue of ours can move a payout ahead of it, and one lost packet holds the payout for a retransmission. A second
socket costs less code than a scheduler.

A link's handshake is Noise NN, followed by a signature. Identity keys are BIP 340 keys, and Noise's static keys are X25519. A second key on
every card would be one more thing to prove and rotate. So the handshake is anonymous, and each side signs its hash, as the Noise
specification describes under channel binding. The bulletin's engine has authenticated links too, but they want its own key type and
runtime, and offer one connection for each identity, which is the first option above.

## What we got wrong

**Nonces at first rested on the system's generator alone.** BIP 445 mixes in the share to soften a weak generator, but our nonces are made
before their key is known. The member's encryption key opens all its shares, so it is as secret as any of them, and since `15a2bf1` it goes
in instead. A secret alone does nothing against a generator that is stuck, so a counter, the log's position and the clock go in as well. A
restored memory image would still repeat the nonces that it holds, so the runbook forbids restoring one.

## Timing

We looked for leaks with Welch's t, in one run on AMD EPYC under heavy load. A t above 10 is a leak.

| | Runs | Largest t |
|---|---|---|
| partial signature | 3,000,000 | 0.3 |
| secret times the generator | 200,000 | 1.8 |
| secret times a point | 100,000 | 2.4 |
| a multiplication in variable time, as a control | 20,000 | 2,301 |

A busy host hides small leaks, so Valgrind's answer is worth more: no branch or address in `sign` depends on the share or a nonce.
[docs/testing.md](../docs/testing.md) has the commands.

## Does it still stand?

Yes. BIP 445 is still a draft, and it caps a committee at 128 members.
