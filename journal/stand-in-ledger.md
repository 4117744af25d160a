# The stand-in ledger: never laxer than Core, except for one faucet

**Problem.** Every test of the federation is only as honest as the ledger under it, and we had no `bitcoind`. Nor would
one have been enough: a checker needs the transactions that were *rejected*, and the simulator needs a ledger without a
clock.

## Refuse what we do not model

A ledger that is laxer than Core hides a bug until real money meets it. One that is stricter can only fail a test. So
script-path and legacy spends, version 3, ephemeral dust and package replacement are refused, not approximated. What the
federation can run into is modelled in full: cluster limits (a recipient can pin a payout), packages (the remedy), and
replacement (what a double spend would look like). [docs/ledger.md](../docs/ledger.md) lists the differences.

## The faucet mints

Our first plan, which we had already announced, was a wallet: mine 101 blocks and pay from the rewards. We dropped it before
writing it. Regtest's rewards add up to less than 15,000 bitcoin, and a faucet must not run short whatever coins a test asks
for. A wallet's change also chains its payments together: they hit the cluster limit (two funding transactions of 100 kvB
do), and one eviction, reorganisation or payment that a test holds back breaks all that follow.

So an outpoint of a special form *is* a confirmed coin, of the amount written in it. The faucet has no state, and none of
those cases needs code. The price is that Core would refuse a block that holds such a payment, so the differential test
takes its money from block rewards. The federation never looks at a deposit's inputs.

## Two files, and an empty mempool

A block is synced before anyone sees it. A verdict is only *written* before its answer: that survives `kill -9`, which is
what a checker of double spends needs, and keeps a sync out of every payout's wait. We did not take an embedded database,
because we wanted just that middle level, and nothing but appends. The order (record synced, block written, block synced,
answer) was checked once with `strace`; a real power cut was not tried.

We lose the mempool in a crash on purpose. Core does, so the federation has to cope. Only the faucet sends again.

## What the checks found

Nothing, at first run: Core's engine agreed on all 6,000 mutated spends. To see whether the checks *can* fail, we broke the
ledger four times:

| Fault put in | Caught by |
|---|---|
| a 65-byte signature that ends in `00` is accepted (the preliminary study's trap) | the differential test |
| lock times off by one block | the differential test |
| the version read as signed, for BIP 68 | the differential test |
| answering before the record is written | the test that kills the ledger under load |

Two faults were found by rereading, not by a test. A chunked request was charged the largest size that it might have, so a
seventh long poll from such a client got 503. And a batch of errors was not counted against the memory for unread answers.

The engine has no mempool. Our relay rules and RPC shapes rest on reading alone, and the conformance test is there for
someone with a regtest node to prove us wrong.
