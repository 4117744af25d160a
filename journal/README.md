# Journal

Each numbered file records one decision: the problem, the options with their figures, what failed, and what we guessed wrong. Entries keep the words and figures of their time, so the tables say which still stand. [docs/](../docs) describes the system as it is now, and [the glossary](../docs/architecture.md#glossary) its words.

[bugs/](bugs/README.md) has a file for each numbered bug. [verification.md](verification.md) has what our own reviews and fault tests found, and every run. Nobody outside the project has audited this code. The longer diaries behind the early entries are in this folder at commit `7ebe2eb`.

## Keys and signatures

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 1 | [Signing](01-signing-scheme.md) | We wrote our own FROST3, because the libraries cost 3 to 160 times as much. | Yes |
| 2 | [Curve arithmetic](02-curve-arithmetic.md) | We multiply eight points at a time where the processor can, and check in batches where it cannot. | Yes; 65 adds other processors |
| 65 | [Arithmetic without IFMA](65-affine-arithmetic.md) | Nonces and hints share one affine addition on four words, and a signature costs a third. | Yes; 92 adds AVX2 |
| 92 | [Four additions at a time](92-four-additions-at-a-time.md) | Additions by AVX2 and our own inversion take a quarter off a signature without IFMA. | Yes |
| 3 | [Key generation](03-key-generation.md) | Dealings go on the log, anyone can judge a complaint, and absent members' shares are escrowed. | Yes |
| 210 | [Escrows checked with tables](210-escrows-checked-with-tables.md) | Each absent member's key gets a table on every processor, which halves a check. | Yes |
| 4 | [Operators and their keys](04-operators-and-keys.md) | Whatever leads to a signature reads the certified log, and signers' key files expire. | Yes |
| 58 | [Bequests](58-bequests.md) | A retired key is reshared in an ordinary ceremony with other dealers, combined a little in each block, and kept as one sum for each heir. | Yes |
| 167 | [What the proofs cover](167-what-the-proofs-cover.md) | Order with fixed early members needs only the standard proof. That a signature confirms its block has none that we found. | Yes |

## The rules and their upgrades

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 5 | [The state machine](05-state-machine.md) | One pure function of the log fixes every transaction, so signers have nothing to validate. | Yes |
| 6 | [Rules and attestations](06-rules-and-attestations.md) | The rules have a version and a recording, and members attest their state in every report. | Yes |
| 29 | [What a statement is bound to](29-what-a-statement-is-bound-to.md) | Every statement ends with a hash of what its author was looking at, so no copy counts on another log. | Yes |
| 34 | [Pinning the rules](34-pinning-the-rules.md) | The recording has a digest of every history that the state machine's tests play, and mutants show what it misses. | Yes |
| 36 | [Volumes](36-volumes.md) | A vote ends the log's bulletin and opens another, with other replicas, parameters or rules, so consensus never has to change its members. | Yes; 55 adds the cut |
| 37 | [Upgrades, and ten years in one run](37-upgrades-and-the-decade.md) | A process that needs rules that it lacks replaces itself with the release that has them, and custodians rehearse that before they vote. | Yes |
| 43 | [From rules 2 to rules 3](43-rules-3.md) | The upgrade is tested from the real release, one struct reads the old bytes and writes the new, and an owner is never guessed from memos. | Yes |

## Coins and fees

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 7 | [The planner](07-planner.md) | The vault is kept in even pieces, a sweep leaves 45% of its value free, and batches follow the ledger's pace. | Partly; 48 replaced sweeps and splits |
| 8 | [Raising a fee](08-raising-a-fee.md) | No transaction is ever replaced, so each payout carries the money for two children: a cheap one at once, and a dear one late. | No; 47 and 50 replaced it |
| 31 | [Prices](31-prices.md) | Each user pays for the vbytes that it adds, and whoever makes a coin pays for spending it. | Partly; 47 changed the prices |
| 47 | [Hooks, turns and parts](47-hooks-and-payouts.md) | Every transaction has an output from which anyone can raise its fee, so the reserve insures nothing. Payouts are signed in turn, and large withdrawals are paid in parts. | Yes |
| 48 | [Reshaping](48-reshaping.md) | Sweeps, splits and merges are one operation, which waits for cheap fees unless its coins are valuable, and leaves the pieces free for payouts. | Yes |
| 50 | [Sponsors](50-sponsors.md) | A sponsor finds its wallet and even its waiting children again from its key and the ledger, and splits its coins both ahead and on demand. | Yes |

## Deposits and accounts

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 9 | [Reorganisations](09-deep-reorganisations.md) | The grace window ends at a height, and a deep reorganisation takes no credit back. | Yes |
| 10 | [Seasoning](10-seasoning.md) | A deposit is credited at once, but is neither spent nor withdrawn until no rewind can take it away. | Yes |
| 11 | [Dust](11-dust.md) | A deposit that cannot pay for its input is held, a held one is moved once, and one function says what the reserve may pay for. | Partly; 47 changed the reserve, and 63 floods of dust |
| 40 | [Transfers](40-transfers.md) | A transfer is a request that pays an account's memo, and costs no less than a withdrawal, or than a deposit if it opens an account. | Yes |
| 41 | [The brake](41-the-brake.md) | A withdrawal must leave as much of the outflow limit as its account has lately taken, and n − t + 1 signers' votes pause all acceptance. | Yes |
| 59 | [Numbered addresses](59-numbered-addresses.md) | Address n is K + n·G, one table of half the numbers finds it under every key, and an agreed block remembers what was watched. | Yes |
| 63 | [Dust, late deposits and short proofs](63-dust-late-deposits-and-short-proofs.md) | The state only counts a flood of dust, one height releases late deposits, and a proof starts at the committee that its client knows. | Yes |
| 83 | [Restarts, dust and full blocks](83-restarts-dust-and-full-blocks.md) | Several threads build the index and the table, and nodes give free memory back. | yes |
| 91 | [Growth and addresses, line by line](91-growth-line-by-line.md) | A block's outputs stay in their chunks. Each target for growth and addresses is traced to a run or a test. | Yes |
| 200 | [An account that a bridge can trust](200-an-account-that-a-bridge-can-trust.md) | A request signs its terms: signers, an order number or a control. Policies are checked first, and credits join the receipt batches. | Yes |
| 245 | [A second reading of accounts](245-a-second-reading-of-accounts.md) | A control's id is kept for its signer, a pause holds sudden changes, and a message has one reading. | Yes |

## The log

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 12 | [The log's engine](12-log-engine.md) | The log runs on `commonware` simplex, with a flat file for its history. | Yes |
| 13 | [The log's clients](13-log-clients.md) | Writers, readers and returning replicas believe no single replica. | Partly; 57 replaced restarts |
| 14 | [Flow control on the log](14-log-flow-control.md) | The log has a fixed budget of bytes, shared fairly among leaders, members and requests. A window that adapted lost, since anyone could steer it. | Yes |
| 15 | [Who leads the log](15-leading-the-log.md) | The `f + 1` replicas nearest to the writers lead in rotation, and propose early. A standing leader was quicker, but lost to a censor. | No; 135 replaced it |
| 33 | [Free places](33-free-places.md) | Queues serve first the account with the fewest refusals since it last paid, because no foresight can tell which requests will pay. | Yes |
| 70 | [A lost leader](70-a-lost-leader.md) | Heartbeats, stand-ins and a third turn reach about 1,050 ms, and are patches. | No; 135 replaced it |
| 78 | [Lost peers and hopeless views](78-lost-peers-and-hopeless-views.md) | A replica no longer waits on lost peers for a block. Heartbeats that end a hopeless view showed no gain, and are a patch. | No; 135 replaced it |
| 135 | [One standing leader](135-one-standing-leader.md) | The leader owes echoes, blocks and demanded entries, and loses its term once f + 1 find it late. | Yes |
| 136 | [One journal for consensus](136-one-journal-for-consensus.md) | The engine waits for no sync, and what it sends does. A block costs 3 syncs, not 19. | Yes |
| 137 | [Proposals name their entries](137-proposals-name-their-entries.md) | Voters build blocks from their own queues, and demand what the leader leaves out. | Yes |
| 138 | [Replicas in virtual time](138-replicas-in-virtual-time.md) | Real replicas run on simulated links, disks and processors, and a seed replays exactly. | Yes |
| 170 | [The pace of the log](170-the-pace-of-the-log.md) | Blocks and polls are as far apart as the members' answers need, and empty blocks come only for a deadline. | Yes |
| 171 | [Object early, and give up late](171-object-early-give-up-late.md) | Objections travel during the second half of the patience, so twice as much costs 30 ms. | Yes |
| 172 | [Reads wait for final votes](172-reads-wait-for-final-votes.md) | A replica names only heights that it was ready to finalize, which saves a read one round. | Yes |

## Confirmation and recovery

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 16 | [The anchor and restarts](16-anchor-and-restarts.md) | A signer syncs one hash before it signs, and syncs no snapshot. | Partly; 45 syncs whole blocks |
| 17 | [Trusting a snapshot](17-trusting-a-snapshot.md) | A wiped node believes only a snapshot that the committee in charge signed on the log, and a signer signs its own. | Yes |
| 39 | [Bookmarks](39-bookmarks.md) | A new node starts from a verified snapshot beside the genesis file, and a gateway that does so says what it lacks. | Yes |
| 45 | [Members confirm](45-members-confirm.md) | A signer syncs each block and says so unasked, replicas relay that and polls, and a gateway holds a block until t members have it. | Yes |
| 46 | [Acting on what is confirmed](46-acting-on-what-is-confirmed.md) | Both committees confirm until the old one has reported the activation, and a member signs early only where its signature confirms the block. | Yes |
| 55 | [The cut](55-the-cut.md) | The cut block is named by what custodians sign, no count of members spans two terms, and the operator with the highest anchor makes the draft. | Yes |
| 56 | [The cut in a node](56-the-cut-in-a-node.md) | Each reader makes the cut block from a file that also holds the blocks before it, and a node takes it by starting anew. | Yes |
| 57 | [The plain restart](57-the-plain-restart.md) | A starting replica asks the members how far the log went, and waits for the last replica only if their folders and its own are empty or copies. | The poll does. Entry 98 replaces the rest |
| 98 | [Silence is no answer](98-silence-is-no-answer.md) | Unless enough members have caught up, a starting replica waits for every node that its operator has not waived. | Yes |
| 110 | [A replica speaks for its whole disk](110-a-replica-speaks-for-its-whole-disk.md) | It tells no head before its log has what its engine's files prove final, and its follower takes that log's side at a fork. | Yes |
| 111 | [A later replica speaks up](111-a-later-replica-speaks-up.md) | It shows each finished segment's confirmed end to that segment's replicas, if they do not know today's. | Replaced by 155 |
| 104 | [An unsure answer](104-an-unsure-answer.md) | A stopped or rotted signer counts for a start only beside every other node. | Yes |
| 155 | [Whoever holds blocks offers them](155-whoever-holds-offers.md) | Every holder keeps a link to every replica, and a replica that nobody vouches for listens for 2 s. | Yes |

## Disks and growth

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 38 | [Archives and pruning](38-archives-and-pruning.md) | Finished volumes go to a folder that every reader prefers, and only a replica's own operator prunes, with that folder in reach. | Partly; 62 prunes automatically |
| 61 | [Accounts in pages](61-pages.md) | Accounts are numbered as they come, so keys, balances and owners are arrays in pages that snapshots share. | Yes |
| 62 | [An idle log, and bounded disks](62-bounded-disks.md) | An idle log stops the engine's clock, volumes end by their bytes, and no node deletes one before it is archived. | Yes |
| 99 | [One module touches the disk](99-one-module-touches-the-disk.md) | All that it does is durable on return, nothing is deleted before its replacement is, and a test drops unsynced writes. | Yes |
| 100 | [Proof of a copy](100-proof-of-a-copy.md) | Replicas say what their archives hold today, and nothing else counts as a copy. | Yes |
| 101 | [Rules 4](101-rules-4.md) | No owner is inferred from order, and a motion reads the vault only at its last approval. | Yes |
| 102 | [Where bytes become trusted](102-where-bytes-become-trusted.md) | A stranger's snapshot is judged by bounded credentials, before its state is decoded. | Yes |
| 103 | [Whose signatures a proof needs](103-whose-signatures-a-proof-needs.md) | A sheet needs a threshold of the committee that it names. | Yes |
| 156 | [Rereading and serving history](156-rereading-and-serving-history.md) | A replica mends rot in place, from the last block back, and serves what it has pruned from its archive. | Yes |
| 191 | [Coins in pages](191-coins-in-pages.md) | With four million coins a snapshot writes 7 to 21 MB, where it wrote 165, and a signer restarts in 3.3 s. | Yes |

## Signers

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 18 | [What a peer may ask](18-what-a-peer-may-ask.md) | A peer may ask a signer for only as much work as the log has planned. | Yes |
| 19 | [Coordinating payouts](19-coordinating-payouts.md) | Each key's committee has a lead in each region, and stand-bys step in by waves. | Partly; 49 signs in turn |
| 20 | [Scheduling sweeps](20-scheduling-sweeps.md) | Every member coordinates part of a sweep, and takes over another's once all but a few have finished theirs. | Yes |
| 21 | [Nonces and priorities](21-nonces-and-priorities.md) | A sweep's threads yield to a payout at once. Its nonces were made ahead, until bug 44. | Partly; bug 44 and 64 changed it |
| 49 | [Signing in turn](49-signing-in-turn.md) | A member signs a payout once its own node has the one before, every member submits each at once, and an unspent input shows what must be sent again. | Yes |
| 142 | [Slow Bitcoin nodes, and long queues](142-slow-bitcoin-nodes-and-long-queues.md) | A call that has timed out keeps its seat, a busy node is asked again at once, and a queue calls up no stand-by. | Yes |
| 143 | [One hop a turn](143-one-hop-a-turn.md) | Far members sign early, near ones hold their answers, and batches close by measured turns. A turn takes 74 ms for 177. | Yes |
| 185 | [A list of early members for each loss](185-a-list-for-each-loss.md) | A key has up to 17 lists, and the log names one for each payout. | Yes |
| 186 | [Payouts that share a turn](186-payouts-that-share-a-turn.md) | Custodians can trade order among liars for twice the rate. | Yes, off by default |
| 187 | [A rest after parts](187-a-rest-after-parts.md) | Large withdrawals get a third of the signers' time while small ones wait. | Yes |
| 188 | [Closing batches, and racing teams](188-closing-and-racing.md) | A batch closes by its list's round trip. Teams that leave a few out gain a seventh of the rate. | The teams are a patch; 230 changes the rule |
| 230 | [Fewer sessions, and turns while members leave](230-fewer-sessions.md) | Far leads stand by, a spare team counts on leavers, and nobody asks from blocks that are not final. | Yes |
| 231 | [A gate on an idle machine](231-a-gate-on-an-idle-machine.md) | A sweep does not stop for payouts while its machine is far from busy. | Yes |
| 280 | [The start of a sweep on a full host](280-the-start-of-a-sweep.md) | A sweep waits up to 1.5 s at its start while its machine is full, and asks for no poll that it can do without. Maturing coins count toward a snapshot. | Yes |
| 284 | [The last series on one host](284-the-last-series-on-one-host.md) | The rows of one host, in turn with the last release. | |
| 149 | [One rule for the sweep's threads](149-one-rule-for-the-sweep.md) | They stop for a payout only as far as they have waited for processors. That halves a sweep on real machines, and costs a hundred signers on one host. | Yes |
| 150 | [Slow members in a sweep](150-slow-members-in-a-sweep.md) | A member that is late is the last choice for n times its delay, and the next nonces are ordered ahead. | Yes |
| 151 | [Where a signer's time goes](151-where-a-signers-time-goes.md) | Three fifths go on following the log, and key generation waits for the log too. Neither was cut. | Yes |
| 190 | [Scarce until shown otherwise](190-scarce-until-shown-otherwise.md) | A sweep begins with one thread and full savings, so a hundred signers on one host wait 200 ms again. | Yes |
| 192 | [The sweep after a loss](192-the-sweep-after-a-loss.md) | Long runs of sessions pay for failures, and a fast ledger has a wider window. | Yes |
| 193 | [A quarter less was not found](193-a-quarter-less-was-not-found.md) | A signer's time comes with each block of the log, and no part is large. Bug 813 stays. | Yes |

## Gateways and clients

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 22 | [The gateway's index](22-gateway-index.md) | The index is a prefix of the log that never syncs, and the API refuses what it does not understand. | Yes |
| 23 | [The client and overload](23-client-and-overload.md) | A client sends each request to all its gateways and keeps a fixed window, and a gateway shares its room fairly among accounts. | Yes |
| 42 | [Proofs for depositors and auditors](42-proofs-for-depositors.md) | Members name a chain of sheets in the reports that they post anyway, so a depositor needs only the genesis file to check a gateway. | Yes |
| 51 | [Wrong answers at the surface](51-wrong-answers.md) | Quotes, reports of cover, motions, help and `expired` each ask the one place that knows, or say that they cannot tell. | Yes |
| 60 | [Statements, search, and addresses in the client](60-books.md) | Lines are worked out backwards from the state, so they reach past an upgrade, and a statement checks its own sums. | Yes |

## Operating

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 74 | [Installing, TLS, and fewer steps](74-installing-and-fewer-steps.md) | `init`, `join` and `vote` keep no state but the old files, and a proxy's answer decides nothing. | Yes |
| 75 | [A dashboard for a custodian on call](75-the-dashboard-on-call.md) | The gateway gives one verdict, and the page shows one confirmed state, marked when it is old. | Yes |
| 76 | [Faults from the field](76-faults-from-the-field.md) | Ordinary files, passphrases and addresses are read as they were meant, and a ledger node is tried before it is used. | Yes |
| 250 | [Why it is slow](250-why-it-is-slow.md) | The gateway times each wait by stage, and names a node only by its own polls or that node's word. | Yes |

## Speed

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 24 | [The cost of a request](24-cost-of-a-request.md) | Every node checks every request, in batches, and blocks grow under a heavy load. | Yes; 73 has later figures |
| 26 | [Measuring waits](26-measuring-waits.md) | A wait runs from a request's scheduled time to the ledger's timestamp, and a refusal waits for ever. | Yes |
| 27 | [Real machines and regions](27-real-machines.md) | We measure with a machine for each node, and imitate that network on one host. | The method does; 86 has later figures |
| 35 | [Four regions](35-four-regions.md) | We measure on the budget that founders get, trace each miss to its cause, and tune nothing for the benchmark's one ledger. | The method does; 77 has later figures |
| 52 | [Five providers](52-five-providers.md) | The benchmark loses a provider by cutting its links, and times acknowledgements and reads on a schedule. | Yes |
| 54 | [What rules 3 cost](54-what-rules-3-cost.md) | The main job's wait has doubled, untuned. This is the baseline for the work on speed. | No; 77 has later figures |
| 64 | [Where a payout waits](64-waits.md) | A sweep gets one thread that rests on a busy host, and a payout waits for a poll and not for a silent member. Two long stalls are unexplained. | Partly; 72 changed the sweep's pace |
| 69 | [A queue of full batches](69-a-queue-of-full-batches.md) | A burst waits for its turns and is not deferred. With a leader lost, the log cannot meet 800 ms. | Yes |
| 71 | [The hard case](71-the-hard-case.md) | It is correct. A sweep that advances is not stuck, and a long backlog is reviewed seldom. On one host the arithmetic alone rules out 50 s. | Yes |
| 72 | [A hundred signers on one host](72-a-hundred-on-one-host.md) | Long waits are queues of turns. Sweeps that stop together for a payout formed none in three runs. | With 97's limit |
| 73 | [A steady load](73-steady-load.md) | Gateways keep off the log what the state would only defer, and send no more than its turns have room for. The chain of turns ends near 9,300 a second. | Yes |
| 77 | [Rules 3, measured against the release](77-rules-3-measured.md) | The default wait and sweep have halved, and every target for them is missed. [Earlier rules' series](77-earlier-series.md) are beside it. | Yes |
| 86 | [The hard case on real machines](86-the-hard-case-on-real-machines.md) | One host cannot show what limits the hard case, so each node gets a machine. | Yes |
| 90 | [A third turn, and steady quorums](90-a-third-turn.md) | Batches wait for turns while signers stand idle, but the log's own stall sets the worst wait. Two cures are a patch. | Yes |
| [88](88-built-and-left-out.md) | Built, and left out | Early signers, a quicker restart and fewer pings, as patches | Not in |
| 97 | [Sweeps that really give way, and the last series](97-the-last-series.md) | A sweep earns its stops by working, which takes the wait of 100 signers to about 220 ms. It has today's runs. | Yes |
| 117 | [The hard case, traced](117-the-hard-case-traced.md), [two prototypes together](117-two-prototypes-together.md), [thin margins and overload](117-thin-margins-and-overload.md), [cliffs](117-cliffs.md) | Where the time goes under rules 4, measured from outside on 117 machines: split views, the chain of turns, and one slow member's rests. | Yes |
| 119 | [A harder benchmark](119-a-harder-benchmark.md) | Grey faults, a lasting run and a storm of bots, each with evidence that it struck. | Yes |
| 130 | [The product times itself](130-the-product-times-itself.md) | One kind of stamp gives every node's histograms and the benchmark's table, for under 0.7% of a node's time. | Yes |
| 131 | [The first redesigns at full size](131-the-first-redesigns-at-full-size.md) | On 122 machines each keeps its gain, and none meets a target for the wait. The tables are the benchmark's own. | Measured; three mends are a patch |
| 205 | [The run at full size](205-the-run-at-full-size.md) | On 122 machines the hard case waits 0.7 to 1.1 s, and 2,000 a second bear a loss. The run went through once, unjudged. | Yes |
| 89 | [A shorter sweep](89-a-shorter-sweep.md) | A slower block plans more reshapes, and busy signers ping less and pass through their duties less often. | Yes |

## Testing

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 25 | [The stand-in ledger](25-stand-in-ledger.md) | Our ledger refuses what it does not model, so that it hides no bug. | Yes |
| 28 | [Fault tests](28-fault-tests.md) | A simulator, chaos, fuzzers and two checkers test the promises, and each check is shown to fail. | Yes |
| 30 | [Greedy parties](30-greedy-parties.md) | The harness plays one greedy party of each kind, all at once, because their harms multiply. | Yes |
| 44 | [Lanes in CI](44-lanes.md) | Small federations run side by side on processors of their own, and large ones get the whole machine. | Partly; 118 replaced the lanes |
| 118 | [One queue for CI](118-one-queue-for-ci.md) | All is built first, and each timed step then gets processors of its own. | Yes |
| 82 | [One outside checker](82-one-outside-checker.md) | Two Python checkers share one command, one devnet and one reader of the record. | Yes |
| 95 | [A second reading](95-a-second-reading.md) | The late changes were read by a model that wrote none. A looser fault test was refused. | Yes |
| 94 | [The check from outside](94-the-check-from-outside.md) | CI keeps the time limits of the calm profile, since a version without them is less strict. New seeds found two faults of the checker. | Yes |
| 53 | [Checking the new fees](53-checking-the-new-fees.md) | Both checkers know hooks, parts and sponsors, and turning prices on everywhere excuses no new refusal. | Yes |
| 66 | [Rare failures of the log](66-rare-failures-of-the-log.md) | Random pauses of single threads found a deadlock that plain repeats had missed. | Yes |
| 67 | [Rare failures of whole federations](67-rare-failures-of-whole-federations.md) | Timing every wait found a fault that no plain run had shown. | Yes |
| 68 | [Mending the known faults](68-mending-known-faults.md) | Each member's check adds blocks to a cut, a valuable late deposit moves alone, and an opening has its own page of a sheet. | Yes |
| 125 | [A ledger node at each provider](125-a-ledger-node-at-each-provider.md) | Each has its own mempool, and Core's threads, queue and relay. Only the way to the miner has no delay. | Yes |
| 126 | [One record from six clocks](126-one-record-from-six-clocks.md) | Times cross machines by round trips, with a bound, and the checker demands proof of the payouts' order. | Yes |
| 127 | [The stand-in at four million coins](127-the-stand-in-at-four-million-coins.md) | The funding pays in instalments, and the record is read without its repeats. The full size is not yet run. | Yes |
| 166 | [A second reading of rules 5](166-a-second-reading-of-rules-5.md) | A model that wrote none of the changes found a wrong credit at the upgrade, and missed four bugs beside it. It names each test that became milder. | Yes |
| 194 | [A second reading of admission](194-a-second-reading-of-admission.md) | It found no wrong answer, two tests without a successor, and tickets that can age for free. | Yes |
| 165 | [An outside check of rules 5](165-an-outside-check-of-rules-5.md) | Real processes under load showed six bugs, two of them wrong credits. It ended before the last fixes and the sweep's new scheduling. | Yes |
| 215 | [An outside check of the redesigns](215-an-outside-check-of-the-redesigns.md) | Half an hour of real processes under load and faults showed no loss and no wrong answer, and four slow returns. It had no liars. | Yes |
| 265 | [An outside check of accounts, prices and the pace](265-an-outside-check-of-accounts-and-prices.md) | No loss, wrong answer or lasting stall, under faults and liars, in upgrades and at 67-of-100. | Yes |
| 211 | [What failed as the log and signing landed](211-landing-the-log-and-signing.md) | Eleven failures of CI, each with its cause. One test is milder, and one cause is not proven. | Yes |

## The project

| | Entry | The decision | Does it stand? |
|---|---|---|---|
| 32 | [Production and the lab](32-production-and-the-lab.md) | `crates/` holds only what runs where real coins are held, and CI checks that its binary has no lab code and no test hook. | Yes |
| 81 | [Three more crates](81-three-crates.md) | The client, the replica and the audit have a crate each. Production code stays 10,000 lines over its target. | Yes |
| 96 | [Cycles and copies](96-cycles-and-copies.md) | Twelve import cycles are broken by moving items. The two fair queues stay, since they differ. | Yes |
| 84 | [What the manual left out](84-what-the-manual-left-out.md) | Three pages specify the system. This keeps the inner detail for which they have no room. | Yes |
| 85 | [The shorter guides](85-the-shorter-guides.md) | Each page serves one reader, and leaves out what the program itself says. | Yes |
| 93 | [A newcomer's reading](93-a-newcomers-reading.md) | The documents sufficed to found, rotate, recover and upgrade, with guesses that they now spare the reader. | Yes |
| 305 | [The guides for rules 5](305-the-guides-for-rules-5.md) | The guides are rewritten, and the lab's reference lies beside its code. | Yes |
| 105 | [What counts as confirmed, and as synced](105-what-counts-as-confirmed.md) | Nothing is archived on a new committee's word alone, and a signer notes how far it has synced. | Yes |
| 106 | [Readers try every source](106-readers-try-every-source.md) | The archive is read on a thread of its own, beside the replicas, and a node names what it lacks. | Yes |
| 107 | [Sponsors that go on](107-sponsors-that-go-on.md) | A sponsor repeats its children, and goes by its own node while the log stands still. | Yes |
| 109 | [Who can sign](109-who-can-sign.md) | Margins go by a roll call and by the links between signers, in one place for all readers. | Yes |
| 112 | [Answers after the question](112-answers-after-the-question.md) | A signer counts for `may-leave` once it takes a block, a cut's file must fit an approval, and an unconfirmed live audit fails. | Yes |
| 113 | [What a gateway does not know](113-what-a-gateway-does-not-know.md) | Descriptors give the total of the dust that they may miss, and a gateway that has not caught up names no position. | Yes |
| 114 | [Rounds of faults](114-rounds.md) | After each round of faults on a pruned log, every node must return unaided. | Yes; since 118, CI plays it |
| 115 | [What this round's fixes cost](115-what-the-fixes-cost.md) | A handover takes as long as before, with 5% more memory. Sponsors pay half as much again in a spike on a fast ledger. | Yes |
| 116 | [The last check of rules 4](116-the-last-check.md) | Of 22 runs, 21 held and one failed by its script. Of the outside testers' 84 scripts, 8 still show their bugs. | Yes |
| 160 | [Where counted dust lies](160-where-counted-dust-lies.md) | The state notes its addresses, a release names its number, and a cursor says what its reader lacks. | Yes |
| 120 | [Naming early payments](120-naming-early-payments.md) | Members name mined payments to unopened addresses by their txids, and no opening claims those. | Yes |
| 121 | [Coins that were left behind](121-coins-that-were-left-behind.md) | A key with no margin does not wait for cheap fees, and heirs recover coins that were written off. | Yes |
| 122 | [Floods of held deposits](122-floods-of-held-deposits.md) | Each key has a bounded room for moves, and sums and indexes spare passes over the deposits. | Yes |
| 161 | [A sponsor out of its own way](161-a-sponsor-out-of-its-own-way.md) | An eviction pays all that Bitcoin asks, by the smallest transaction that can make it. | Yes |
| 175 | [A leader's share and quota](175-a-leaders-share-and-quota.md) | Junk comes out of its leader's one share, and a leader must serve voters' queues with most of the budget. | Yes |
| 176 | [Notarized blocks at a start](176-notarized-blocks-at-a-start.md) | Witnesses hand over the blocks that they have voted to finalize, and a starting engine goes on from the last. | Yes |
| 180 | [A release votes only under its own rules](180-a-release-votes-only-under-its-rules.md) | Each upgrade raises the votes' epoch, and the new release reads the old engine's last blocks. | Yes |
| 181 | [Links that outlast a segment](181-links-that-outlast-a-segment.md) | Each message names its segment, and a replica keeps those that come early. | Yes |
| 182 | [Offers from the archive](182-offers-from-the-archive.md) | A later replica also offers the segments that it has pruned. | Yes |
| 183 | [The log's suites under the standing leader](183-the-suites-under-the-new-log.md) | Each rare failure on real processes, and its cause. | Yes |
| 177 | [Do the log's tests stage their faults?](177-tests-of-the-logs-liars.md) | Each fails without its guard, once four were staged anew. CI plays 200 seeds and 13 planted bugs. | Yes |
| 195 | [One line at the gateway](195-one-line-at-the-gateway.md) | The oldest ticket goes first, a served account steps back, and places follow the turns. | Yes; not finished |
| 196 | [Half of the blocks for a handover](196-half-of-the-blocks.md) | Payouts leave a sweep half of each block, and busy accounts leave others an eighth. | Yes |
| 197 | [Reads apart from requests](197-reads-apart.md) | Streams share their pages, and a quote waits for no list. | Yes |
| 198 | [Prices and deadlines](198-prices-and-deadlines.md) | Three designs against a crowd, and a second reading of turns. | No: see 240 and 241 |
| 235 | [A pace for the gateways](235-a-pace-for-the-gateways.md) | Light accounts may run ahead of it, busy ones repay, and the state bounds the queue by its time. | In part: see 270 |
| 240 | [A price for the last of the room](240-a-price-for-the-last-room.md) | Shares stay, and a signed priority fee passes a crowd. A posted price let one account set everyone's. | Yes |
| 241 | [Above the maximum, deadlines, and what blocks pass over](241-the-maximum-deadlines-and-sponsors.md) | Withdrawals pay a dear market themselves, a deadline is an id dated back, and sponsors double what waits. | Yes |
| 220 | [The run, measured](220-the-run-measured.md) | The run keeps every promise, and waits 1.4 to 13.6 s. Every row on real machines, with the founders' parameters. | Yes |
| 225 | [A lost leader's last blocks](225-a-lost-leaders-last-blocks.md) | Voters pass them on while they doubt it, so that all give up the same view. | Yes |
| 226 | [False verdicts, and who calls whom](226-false-verdicts-and-who-calls.md) | Probation follows lateness, patience learns from queues, and one of two replicas calls. | Yes |
| 227 | [The pace stays](227-the-pace-stays.md) | Rarer blocks cost real machines more than they spare one host. | Yes |
| 228 | [Each encoding once](228-each-encoding-once.md) | What the log's crate has merged and deleted. | Yes |
| 229 | [A second reading of signing](229-a-second-reading-of-signing.md) | No fault, and two remarks on speed. | |
| 221 | [Restarts and snapshots at four million coins](221-restarts-and-snapshots.md) | Bytes count toward a snapshot, and held deposits lie in pages. | Yes |
| 255 | [Providers on cards](255-providers.md) | A provider follows a card's address, so nothing stored changes. Each loss is outlasted, not outlasted or unknown. | Yes |
| 256 | [Forecasting a handover](256-forecasting-a-handover.md) | The planner runs ahead on a copy of the state, against an imagined ledger. | Yes |
| 257 | [Sizes of machines, and of the commands' code](257-sizes.md) | Counts for 16, 64 and 100 signers, and the operators' small faults. | Yes |
| 258 | [A second reading of the verdicts on slowness](258-a-second-reading-of-slowness.md) | No test is milder. Two faults are mended, and the rest are listed. | Yes |
| 260 | [Landing accounts, prices and the pace](260-landing-accounts-prices-and-the-pace.md) | CI compiles less, and what failed in it. | Yes |
| 307 | [What the protocol page left out](307-what-the-protocol-page-left-out.md) | Only internals went, so it misses its budget. The fingerprint had lacked a decision. | Yes |
| 308 | [What the architecture left out](308-what-the-architecture-left-out.md) | The page gives each idea, and this the finer points. | Yes |
| 309 | [What SECURITY.md left out](309-what-security-left-out.md) | Open bugs have one list, and U2 and U3 name their exceptions. | Yes |
| 311 | [The manual, followed](311-the-manual-followed.md) | Every step that was tried worked. Little was said twice, so it misses its budget. | Yes |
| 285 | [The last series](285-the-last-series.md) | Every row on real machines, and what stands in the way. | |
| 275 | [A gateway that only lags](275-a-gateway-that-only-lags.md) | It passes requests on. Why `catching_up` came, and how readers choose a source. | Yes |
| 276 | [A needed voter that is behind](276-a-needed-voter-that-is-behind.md) | It fetches 40 blocks a round trip. Lost packets, and the log's figures against its targets. | Yes |
| 295 | [Waits that nobody steers](295-waits-that-nobody-steers.md) | Only valid requests wait, and accounts that flood are timed apart. | Yes |
| 296 | [The forecast's two misses](296-the-forecasts-two-misses.md) | Its payouts take coins, and its 99% are of what the books hold. | Yes |
| 270 | [A pace that confirmed itself](270-a-pace-that-confirmed-itself.md) | Gateways keep to ten unsigned payouts, and to six beside a flood. | Yes |
| 310 | [A second reading of the last changes](310-a-second-reading-of-the-last-changes.md) | Two faults are mended and two are left. Few checks are milder, each with its reason. | |
| 297 | [What operators were shown](297-what-operators-were-shown.md) | Each slow case is named and cleared within 11 s, and a calm hour raised nothing. | |
| 290 | [The last outside check of rules 5](290-the-last-outside-check.md) | No loss or wrong answer on the last code, four bugs fixed before it, and a verdict for all 93 earlier scripts. | Yes |
| 312 | [One build of each library](312-one-build-of-each-library.md) | CI's builds share their dependencies, and take it under 30 minutes. | Yes |
| 313 | [Figures of older code](313-figures-of-older-code.md) | What the performance page no longer has. | |
