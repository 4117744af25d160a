# 310. A second reading of the last changes

A model that wrote none of the code read the changes since `b4f9be67`, and the tests that lost lines since `3cf1f59e` with no reader on record. **It only read: it built nothing and ran no test.** It found no loss, no wrong final answer and no weakening of P1 to P5.

## Findings

| Finding | Outcome |
|---|---|
| Once a lagging gateway passed requests on, it could say `paused` or `overloaded` from a view of any age | Fixed in `f5174061` |
| CI copied a build folder while another step could write to it, which would have failed every step with liars | Fixed in `4a6444c2` |
| Forged calls can make an account pass for a flood, and repeats can hide one. Either steers the pace | Left, and listed in SECURITY.md. The state's bound on the queue still holds |
| A forgery that is turned away can now cost a signature's check | Left. Junk could always get one by naming an idle account |
| A sweep might count a known liar toward a flawless quorum | Our mistake: `last_fault` lasts as long as `has_lied` |

## Production code

| Change | Verdict |
|---|---|
| Sweeps without a poll, slower ticks of far stand-bys, the gate's first savings | Sound. They change when a member asks, not who may sign, and touch no nonce |
| Readers' polls and choice of source | Sound. A liar cannot overstate its height, which is certified. Saying that it is live can get it chosen, until patience ends |
| A gap of blocks in one round trip | Sound. Ancestors count against the asker's allowance. Each peer can now have 64 outlines kept, and not 32 |
| The pace | No overflow, and its `clamp` cannot panic. See the findings |
| Maturing coins count toward a snapshot | Sound. They are counted before a block's end, so they cannot undo a snapshot that is due |
| Later refusals written as `not_available` | Sound. That reason has no price of its own, and one place reads a page's fates |
| Waits, the forecast, last words, the sponsor's survey, `init`, a cancellation's proof, opening balances, moved modules | No fault found |
| `replica/peer_port.rs` | No fault found. A ring's signature has a domain of its own, and a stranger's link ends with its seat or its handshake. It relies on the library reading a length byte by byte |

## Tests and checkers

| File | Verdict |
|---|---|
| `.ci/run`, `.ci/plan`, `.ci/steps`, `plant-bugs` | No step is lost. `cluster` skips what `five_providers` runs. A privileged host may no longer say NOT TESTED |
| `promises/transactions.py` | Its batches moved to `conformance/batches.py`, which still fails a run, and follows the new planner's rules |
| `storm/judge.py`, `conformance/deferrals.py` | Moved, and now stricter about a long queue. F3 is milder by the documented price of an eviction, which it computes |
| `check/openings.rs` | It follows the rule that replaced stamps. As [entry 120](120-naming-early-payments.md) says, it cannot tell that a tip is too low |
| `play/judge.rs` | Milder than at `3cf1f59e`, for the pins that P4 excepts ([bug 94](bugs/94-spends-that-a-reorganisation-returns.md)). We found no wider excuse |
| `lost_votes.rs` | Stricter: one known bug must now pass. Its stand-in leader waits 300 ms before it proposes, since it sends no beat that would have a lost vote repeated. No assertion moved, and [we see no fault that this hides](#the-stand-ins-wait) |
| both `resupply.rs` | As strict. Half a journal is lost in place of files that are gone |
| both tests' `addresses.rs` | Stricter: two known bugs must now pass |
| `planted-bugs.patch` | All earlier bugs remain, and seven are new |
| `replicas.py` | One bug was dropped as uncaught ([entry 177](177-tests-of-the-logs-liars.md)), and one may be caught by either of two assertions |
| `full_backlog_2.py` | Stricter: it probes during the flood, and judges the worst of three kinds |
| `shedding.rs`, `pace.rs`, `line.rs`, `rush.rs` | They assert the new rules as exactly. No bound of `rush.rs` was loosened, also when its model began to report a payout's whole time, as a coordinator does |
| `waits/tests.rs`, `slow.py`, `prices.py`, `tamper.py`, `proof.py` | As strict, or stricter |
| `bench/vault/forecasts.rs` | **Milder, with the promise:** the forecast's 99% and their measure both leave out unsettled deposits. Retirement and cost still count them |
| Outside scripts | G2 is stricter. **G8 no longer tests its first fault,** since the script adds the opening balance itself. M1 waits for 16,000 moves, and not 40,000, since the rules keep no more pending |

## The stand-in's wait

A replica repeats its open votes when a peer first echoes its beat, and after each pause of over 80 ms. An echo shows that the link carries both ways, so the repeat cannot fall into the moment that lost the vote. The stand-in echoes nothing, so the test lacked what the product relies on. A planted bug shows in virtual time that the repeat is needed.

The dropped vote is [inferred from one trace](276-a-needed-voter-that-is-behind.md#a-staging-that-hung). A link that breaks and returns within 80 ms could still lose a vote unrepeated, which costs at most a change of leader.

## Ignored tests that CI never runs

- `figures`, in `bulletin/src/replica/tests/figures.rs` and `signer/tests/duties/providers.rs`, which print.
- The three `a_stopwatch_cannot_tell_secrets_apart…` in `threshold/src/signing/timing.rs`, which need a quiet machine.

`lab/gateway-checks/storm.py` needs one too, and has no step.

## Stale texts

The help of `custody pause` left out openings, and that of `--fault kill-replica` had replicas lead in turn. Both are mended. A search for rotating leaders, rests, `TURN_WAIT` and places by forecast found no other.
