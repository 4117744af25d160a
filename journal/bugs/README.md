# Bugs

Each file says how a bug showed, what caused it, how it was fixed, which tests show it, and what the fix cost. Some have [longer notes](notes.md). Bugs 1 to 52 were known at `d894cfd`, and later ones were found since.
Where a bug is not wholly fixed, its file gives the argument for that. [The known issues](../../docs/known-issues.md) say what is left, the worst first.
The costs here are summaries, and most have not been measured. [The list of outcomes](outcomes.md) says what became of each smaller weakness and each eased test.

| | Bug | Status | What the fix cost |
|---|---|---|---|
| 1 | [Replicas with old or empty disks fork the log](01-old-disks-fork-the-log.md) | fixed | Signers sync every block and keep two volumes, and nothing is acknowledged while fewer than t run. At a founding, and once fewer than f + 1 replicas have kept running, the log still waits for the last one or for an override. |
| 2 | [One liar forks a growing log with the votes of replicas that are wiped one at a time](02-a-liar-collects-wiped-replicas-votes.md) | fixed | Nothing beyond bug 1's. |
| 3 | [Two replicas that run twice fork the log](03-replicas-that-run-twice.md) | fixed | As for bug 1. If the signers split between the branches, service waits for operators. |
| 4 | [Following the runbook lost finished volumes for good](04-last-copy-of-a-volume.md) | fixed | A rebuilt replica is ready only once it has copied the finished volumes. A replica's health is signed. |
| 5 | [`log archive` and `log export` reported a success that was false](05-false-success-of-the-archive.md) | fixed | `archive` reads the whole archive at each run, and fails while the log stands still. |
| 6 | [The log carries amendments that it should refuse](06-amendments-that-the-log-should-refuse.md) | fixed | Three new refusals in the rules. A new replica must run, and sign, before the motion is made. |
| 7 | [One failed write made a gateway delete its index](07-a-full-disk-deleted-the-index.md) | fixed | A lasting I/O error stops the node. A damaged index uses disk until its operator deletes it. |
| 8 | [`log export --out` overwrote a key file](08-export-overwrites-a-key.md) | fixed | An export replaces an earlier one only if it holds all of its blocks. |
| 9 | [The grace window ended before the new key was active](09-grace-window.md) | fixed | The last grace height can rise after an activation. On a public network a handover takes about three hours longer. New fields in reports, and a new event. |
| 10 | [Small rises in fees send depositors' money to miners](10-rises-in-fees-overdraw-the-reserve.md) | partly fixed, and open for a thin reserve | The recommended reserve is 35 BTC, and not 10. With too little, users prepay the highest rate, and a handover can wait for a top-up. A lone withdrawal's first child is two and a half times as dear. |
| 11 | [A gift of dust drains the reserve](11-a-gift-of-dust-drains-the-reserve.md) | fixed | A payment of less than 29,915 sat to the reserve is lost. |
| 12 | [An epoch retired while a reorganisation could still undo its work](12-retirement-before-seasoning.md) | fixed | A handover takes `seasoning_blocks` longer, about 11 hours on Bitcoin. A lost deposit takes a vote before its epoch retires. |
| 13 | [Held deposits became impossible to release](13-held-deposits-that-could-not-be-released.md) | fixed | Anyone can keep the old operators for longer with a small late deposit. A move can cost the reserve all that was paid in. |
| 14 | [An epoch never retires](14-an-epoch-never-retires.md) | fixed | It takes a funded sponsor, and a handover can wait a week for cheap fees. |
| 15 | [An accepted withdrawal is never mined](15-an-accepted-withdrawal-is-never-mined.md) | fixed | A payout ties up at least 0.008 BTC, and the vault's last coins cost 150,000 sat or more. A new deferral, `fees_too_high`. |
| 16 | [Crumbs of credited deposits are left under a retired key](16-crumbs-under-a-retired-key.md) | fixed | Nothing beyond bug 10's. |
| 17 | [A withdrawal that a deep reorganisation strands is never paid](17-a-stranded-withdrawal-is-never-paid.md) | fixed, but for the delay of bug 94 | Deposits must season for as long as custodians can rewind. Each transaction has a hook of 240 sat. |
| 18 | [A gateway gave the past as the present](18-the-past-as-the-present.md) | fixed | A read takes a round trip to the replicas, and needs n − f of them. On loopback its median went from 1.7 to 3.0 ms. |
| 19 | [Cursors skipped deposits, and the example bridge lost them](19-cursors-that-skip.md) | fixed | New cursors, and the index is rebuilt once. |
| 20 | [One lying gateway makes `account follow` call a paid request refused](20-follow-calls-a-paid-request-refused.md) | fixed | A silent gateway adds 5 to 10 s to a command, and withholds a payout's progress from `follow`. |
| 21 | [One lying quote makes a withdrawal of 1.3 BTC cost 0.45 BTC](21-a-lying-quote-lifts-the-bound.md) | fixed | A price above the client's ceiling needs `--max-fee`. |
| 22 | [Without the genesis file, one liar beats an honest gateway](22-one-liar-beats-an-honest-gateway.md) | fixed | A balance needs every named gateway, and without `--genesis` so does an address. |
| 23 | [Margins count nodes that cannot sign or vote](23-margins-count-nodes-that-cannot-sign-or-vote.md) | fixed | A new field in reports. A signer is ready later. |
| 24 | [The audit failed an honest log](24-audit-fails-an-honest-log.md) | fixed | New fields in the audit's report and progress. |
| 25 | [The proof of reserves passed after a theft, and with a shortfall](25-audit-passes-after-a-theft.md) | fixed | An audit of an export may need `--as-of`. |
| 26 | [The keys of a past or aborted committee forge proofs](26-old-keys-forge-proofs.md) | partly fixed, and the rest in the threat model | A new format of sheets, and a file at the client. A silent gateway adds 5 s, and a forger can withhold an answer. |
| 27 | [`motion check` passes what cannot work, and the cold machine signs what it does not show](27-motion-check-passes-what-cannot-work.md) | fixed | A new question on the peer port, and nodes run the next release's `--version`. |
| 28 | [Small wrong answers](28-small-wrong-answers.md) | fixed | A new rule for payees. Checking an `abandon` takes a ledger node. |
| 29 | [A carried amendment was reported as refused, and an eviction was not shown](29-a-carried-amendment-was-reported-as-refused.md) | fixed | A refusal at a change of volume can come 5 s later. An eviction stays shown while most members cannot look. |
| 30 | [Withdrawals waited over two minutes behind other payouts](30-large-withdrawals.md) | fixed | A request that finds no turn is deferred as `awaiting_signatures`. |
| 31 | [Liars held a payout for over two minutes](31-poisoned-sessions.md) | fixed | A member that was late once is asked last for two minutes. |
| 32 | [One replica's dead name server stopped all entries](32-a-dead-name-server.md) | fixed | One thread for each lookup. |
| 33 | [A clock that was put right muted its replica](33-a-clock-that-was-put-right.md) | fixed | Replicas cannot link to those of an older build. |
| 34 | [A change of volume could panic a replica](34-a-change-of-volume-panicked-a-replica.md) | fixed | The next volume waits for the old engine's last task. |
| 35 | [A handover starved beside ordinary work](35-starved-handover.md) | fixed | Payouts wait longer on a host that a sweep fills. |
| 36 | [Fewer than a third could abort a ceremony](36-fewer-than-a-third-abort-a-ceremony.md) | fixed | A key can activate with no margin, until the other members prove their shares. |
| 37 | [The brake and the way back after an upgrade](37-after-an-upgrade.md) | fixed | After the first amendment, one more snapshot in each handover. |
| 38 | [A lower outflow limit locks the vault, and a liar can have a handover end a pause](38-the-brake-across-votes.md) | fixed | After a handover that drops a voter, t members must end a pause. |
| 39 | [What miners had lost was not announced again, and two smaller stalls](39-not-announced-again.md) | fixed | More submissions and reports. |
| 40 | [What a stranger can make a node hold](40-what-a-stranger-can-make-a-node-hold.md) | fixed | Sheets have pages, and the index is rebuilt once. A client that stalls in a long answer can lose it. |
| 41 | [A solvent vault deferred requests when blocks slowed down](41-slow-blocks.md) | fixed | While a payout is stuck, batches close less often. |
| 42 | [A node that could not start did not say why](42-a-node-that-cannot-start-does-not-say-why.md) | fixed | A predecessor that takes over two minutes to die fails the start. |
| 43 | [One lying member has a later payout mined first](43-a-later-payout-first.md) | fixed | Under load a withdrawal waits up to three round trips of a quorum, and every member submits every payout. |
| 44 | [Three copies of a signer's memory give its share away](44-restored-memory.md) | partly fixed, and the rest in the threat model | A sweep makes its nonces as it goes. |
| 45 | [One owner of many accounts keeps larger withdrawals out](45-many-accounts-shut-out-a-larger-withdrawal.md) | given up |  |
| 46 | [Whoever pays can keep requests out of the log, and a lying leader can overspend](46-filling-the-log.md) | partly fixed, and the rest in the threat model | A request can lose its place in a full queue by lot. Accounts with few refusals are sure of a sixteenth of the log, where it was an eighth. |
| 47 | [Former replicas' keys give a false past](47-former-replicas-keys.md) | partly fixed, and the rest in the threat model | A part of a finished volume is not served. |
| 48 | [Our checkers excuse bugs](48-checkers-that-excuse-bugs.md) | partly fixed, and the rest given up | Nothing. |
| 49 | [Tests fail now and then, or by their own fault](49-tests-that-fail-by-their-own-fault.md) | partly fixed, and the rest given up | Nothing. |
| 50 | [A link to the release, and three smaller faults in operating](50-smaller-faults-in-operating.md) | fixed | Without `--ledger`, an audit can pass on a log that it says may be old. |
| 51 | [A deposit to an old address after its operators have left](51-a-deposit-after-the-operators-left.md) | fixed | One ceremony for each old key at every handover. |
| 52 | [Coins freeze, or a history is forged, when an assumption fails](52-when-an-assumption-fails.md) | partly fixed, partly in the threat model, and partly open | When more than f clocks rightly leap ahead, the log waits for a hundredth of the leap, or for a restart. |
| 53 | [A rebuilt replica is never ready once the others have forgotten their pruning](53-a-rebuilt-replica-is-never-ready.md) | fixed | Nothing. |
| 54 | [Founders waited for a dead replica at an early amendment](54-founders-wait-at-an-early-amendment.md) | fixed | Nothing. |
| 55 | [A request that an outage has held up is refused if coins are in flight](55-refused-after-an-outage.md) | fixed | A request for nearly the whole of a busy vault can get 503 until it expires. |
| 56 | [Commands took the past for the present](56-commands-took-the-past-for-the-present.md) | fixed | A command waits for about one more block, and needs n − f replicas within reach. |
| 57 | [With a thin reserve, a prepaid price outruns its quote](57-a-prepaid-price-outruns-its-quote.md) | fixed | A rise in fees needs a funded sponsor. |
| 58 | [A forger that had once been remembered beat an honest gateway](58-a-remembered-forger.md) | fixed | A forger, or a liar that repeats the old address just after a handover, can withhold an answer from any client. A forger can have an invented committee remembered, and true proofs are then refused until that file is deleted. |
| 59 | [Wrong answers about a payout or deposit during and after a deep reorganisation](59-wrong-answers-after-a-deep-reorganisation.md) | fixed | While halted, no payout can be confirmed through the API. `orphaned` has a third value, and there is one more kind of event. |
| 60 | [Margins count a signer whose ledger node has failed](60-margins-count-a-dead-ledger-node.md) | fixed | A signer is ready only once it has read its ledger node's blocks. |
| 61 | [An address in the configuration outlived its card, and an amendment stopped the log](61-an-address-outlives-its-card.md) | fixed | To move a name's second card, its entry must name a volume. |
| 62 | [The trial of a new build passed without running it](62-the-trial-of-a-release.md) | fixed | Nothing. |
| 63 | [After an upgrade, `log find` told nothing and `config check` failed a sound signer](63-commands-after-an-upgrade.md) | fixed | Both commands need the earlier releases installed, as an audit does. |
| 64 | [A motion from before an activation was carried after it](64-a-motion-outlives-an-activation.md) | fixed | A change of the rules: a vote has another basis until its ceremony has activated. |
| 65 | [An old export proved the reserves](65-an-old-export-proves-the-reserves.md) | fixed | Books prove the reserves only as of a height that they have reached. A live audit waits for that, and fails after a minute without settlement. |
| 66 | [On a quiet ledger, a proof waited for heartbeats](66-proofs-wait-for-heartbeats.md) | fixed | An idle member reports about a fifth more often. |
| 67 | [One flipped bit in a gateway's index gave wrong answers for good](67-a-flipped-bit-in-an-index.md) | fixed | A start reads the index's journals once more, and we depend on their format. |
| 68 | [The example bridge paid every order again after losing its database](68-the-example-bridge-pays-twice.md) | fixed | After a start, the example's earlier orders that still need a request wait for `request_lifetime_s`. An order must name its account. |
| 69 | [A paused gateway called a valid request malformed](69-a-late-body-was-called-malformed.md) | fixed | Nothing. |
| 70 | [After a crash, the replicas waited for ever for a block that nobody had](70-a-notarized-block-that-nobody-had.md) | fixed | One more sync of the disk before each vote for a block. |
| 71 | [A lost payment that nobody was credited stopped all withdrawals](71-a-lost-held-deposit-stops-withdrawals.md) | fixed | A change of the rules: such a deposit's debt is taken off `missing`. |
| 72 | [A cut link between two replicas counted toward the margin](72-a-cut-link-between-replicas.md) | fixed | New fields in a replica's health and in `/v1/replicas`. `may-leave` can be more cautious than it need be. |
| 73 | [A damaged list of volumes was believed](73-a-damaged-list-of-volumes.md) | fixed | `volumes.json` and `first-volume` have checksums. |
| 74 | [A replica on a full or failing disk named no file](74-a-failing-disk-names-no-file.md) | fixed | None. |
| 75 | [`motion check` passed new replicas whose clocks were wrong](75-new-replicas-with-wrong-clocks.md) | fixed | A new field in a replica's health. |
| 76 | [The check passed an upgrade at which the nodes could not open their keys](76-an-upgrade-without-the-passphrase.md) | fixed | A node opens its key file once more after each change of it, if the next release is installed. |
| 77 | [Two commands never ended](77-two-commands-never-end.md) | fixed | A change of the rules: the end of a volume closes its other amendments. |
| 78 | [An upgrade beside one dead replica could stop the log](78-an-upgrade-beside-a-dead-replica.md) | fixed | A stop takes one or two more syncs of the disk. |
| 79 | [A gateway whose index had lost its journal called paid withdrawals expired](79-an-index-without-its-journal.md) | fixed | We depend on the format of one more of the store's files. The start after a failed write reads the whole index. |
| 80 | [Margins count a signer whose ledger node is on another network](80-a-ledger-node-on-another-network.md) | fixed | Reports have a new field. One more call after each answer of the node. |
| 81 | [A damaged request file made the client call a paid request unpaid](81-a-damaged-request-file.md) | fixed | Nothing. |
| 82 | [A liar could show the replaced address beside an honest gateway](82-a-replaced-address-beside-an-honest-gateway.md) | fixed | A liar that names another address can delay or withhold the answer of `account deposit`. The rule needs the depositor's clock to be neither behind nor ahead. |
| 83 | [`account withdraw` gave up when its gateway was catching up for a moment](83-a-quote-was-asked-for-only-once.md) | fixed | With a log that stands still, a quote fails only after `--patience`. While a gateway gives no quote, the client signs at least 200,000 sat. One that is catching up delays a request by 10 s or more. |
| 84 | [On very slow disks the log grows, but no node can use it](84-a-slow-log-is-never-live.md) | fixed | On a slow log, a replica that is cut off counts as ready for four of its views. |
| 85 | [`log bookmark` saved a snapshot of a volume that had ended](85-a-bookmark-in-an-ended-volume.md) | fixed | No bookmark can be made from an amendment until a later snapshot is signed. |
| 86 | [`may-leave` could not be asked about a replica that was replaced under the same name](86-a-replica-replaced-under-its-name.md) | fixed | An item of `former` can be `name@address`. |
| 87 | [A gateway that was catching up gave a backlog that was long gone as its reason](87-overloaded-while-catching-up.md) | fixed | Until it has caught up, a gateway checks signatures that it used not to. |
| 88 | [A request that can never be accepted is told to wait for coins](88-deferred-for-cover-in-vain.md) | fixed | A request that cannot pay today's usual price no longer waits for coins, though fees might have fallen meanwhile. |
| 89 | [An undone payment to the next key froze a sweep for good](89-a-payment-to-the-next-key.md) | fixed | Nothing. |
| 90 | [`motion check` priced a sweep with the parameters that its amendment replaced](90-a-sweep-priced-with-old-parameters.md) | fixed | Nothing. |
| 91 | [After a renewal of keys, the old signer hid the new one from the alerts](91-an-old-signer-hid-the-new-one.md) | fixed | Nothing. |
| 92 | [After an outage, an accepted payout waited until every old block was read](92-a-payout-waited-for-old-blocks.md) | fixed | Signers call `gettxout`. |
| 93 | [A block that took over 10 s to come from the ledger node was never read](93-a-slow-block-was-never-read.md) | fixed | A node that takes a request and never answers is given up on later, by a second for each 4 kB of the request. |
| 94 | [After a shallow reorganisation, recipients' spends keep a payout's child out](94-spends-that-a-reorganisation-returns.md) | the delay is given up, and now ends | Nothing. |
| 95 | [If members missed the snapshot after an upgrade, nobody could make a motion for hours](95-no-bookmark-after-an-upgrade.md) | fixed | While too few members sign after an amendment, nodes write a snapshot every few minutes. |
| 96 | [During a halt, a mined payout was shown as evicted](96-a-mined-payout-shown-as-evicted.md) | fixed | After a deep reorganisation, signers also read the blocks that replaced settled ones. |
| 97 | [A garbled block was believed, and kept](97-a-garbled-block-was-believed.md) | fixed | Signers and audits hash every transaction of every block. |
| 98 | [A signer that restarted without its ledger node named no sheets](98-no-reports-without-a-ledger-node.md) | fixed | Such a member counts in the medians with an old tip and fee estimate, as one that kept running always did. |
| 99 | [On a thin log, requests used up what was saved for a ceremony's entries](99-one-queue-spent-anothers-savings.md) | fixed | On a thin log a doubtful request waits a few blocks. |
| 100 | [With flat fees, a recipient can pin an oversized payout](100-a-pinned-oversized-payout.md) | fixed | A recipient of a large withdrawal gets several outputs. |
| 101 | [An amendment that raised `min_fee_rate` passed for a spike in fees](101-a-higher-lowest-rate-was-a-spike.md) | fixed | Nothing. |
| 102 | [A stale or overtaken resume ended a halt](102-a-resume-is-bound-to-no-halt.md) | fixed | A halt lasts one round of reports longer. It voids earlier motions to resume, release, pass or abandon. |
| 103 | [An upgrade during a dispute failed every later audit](103-an-upgrade-during-a-dispute.md) | fixed | Nothing. |
| 104 | [While settlement waited for a member, the reports of the others kept it from catching up](104-reports-kept-a-member-behind.md) | fixed | While settlement is 32 blocks behind, the log's tip can be a third of `presence_ms` old. |
| 105 | [`may-leave` freed a former replica that an open amendment adds again](105-a-replica-that-comes-back.md) | fixed | An open motion withholds that yes until it expires. |
| 106 | [After a power cut, `status` said nothing of the replicas that wait](106-no-status-after-a-power-cut.md) | fixed | One more parameter in the API. |
| 107 | [Raising `max_fee_rate` does nothing for what has made its last bid](107-a-last-bid-before-a-raise.md) | fixed | Sponsors pay for it. |
| 108 | [`custody list withdrawals` and the dashboard passed a part of a list off as the whole](108-a-part-of-a-list-passed-for-the-whole.md) | fixed | A list that reaches back to a bookmark asks every gateway. |
| 109 | [After a restart, a gateway said that no withdrawal waits](109-waits-after-a-restart.md) | fixed | One look in the index for each waiting withdrawal, at a start. |
| 110 | [The audit passed books that lacked a deposit](110-a-deposit-left-out-of-a-block.md) | fixed | An audit with `--ledger` reads every settled block, or with `--progress` each one once. |
| 111 | [A retired key's signers called one another at endpoints that they had given up](111-old-endpoints-of-a-retired-key.md) | fixed | None. |
| 112 | [A `start_height` above the ledger's tip lost deposits](112-a-start-height-in-the-future.md) | fixed | The first key waits until `start_height` lies `reorg_memory_blocks` below the confirmed blocks. |
| 113 | [A replica that was killed just as a volume ended never started again](113-killed-while-forgetting-a-volume.md) | fixed | None. |
| 114 | [The proof of reserves counted one coin as often as the members had reported it](114-one-coin-counted-many-times.md) | fixed | Nothing. |
| 115 | [`may-leave` lost a member's name, and answered for its replica](115-a-name-from-an-aborted-ceremony.md) | fixed | A member whose name another has had may have to ask by identity. |
| 116 | [A full disk could not be pruned](116-a-full-disk-cannot-be-pruned.md) | fixed | None. |
| 117 | [A running signer never opened a mended key file again](117-a-mended-key-file.md) | fixed | Nothing. |
| 118 | [`account deposit` showed a liar's epoch, and the dashboard invited deposits during a halt](118-a-liars-epoch.md) | fixed | The `epoch` of `account deposit --json` can be `null`. |
| 119 | [`list motions` hid a swapped custodian key](119-a-swapped-custodian-key.md) | fixed | Nothing. |
| 120 | [The guide could be read as running one replica's key in two processes](120-one-replica-key-in-two-processes.md) | fixed | Nothing. |
| 121 | [Two scenarios of `bench vault` emptied their vault](121-the-benchmark-emptied-its-vault.md) | fixed | None to the system. |
| 122 | [`may-leave` took an old list of replicas](122-may-leave-took-an-old-list-of-replicas.md) | fixed | The commands wait for the slower gateway. |
| 123 | [A healthy index was called damaged](123-a-healthy-index-called-damaged.md) | fixed | None. |
| 124 | [Unconfirmed health was not marked](124-unconfirmed-health-was-not-marked.md) | fixed | One more field in `members`. |
| 125 | [An upgrade waited for a dead committee](125-an-upgrade-waited-for-a-dead-committee.md) | fixed | None. |
| 126 | [Whoever dripped blocks set the pace of a recovery](126-a-dripping-holder-set-the-pace.md) | fixed | A lone signer gives blocks back a little more slowly. |
| 127 | [A sponsor's wallet could stay locked in a sweep's child](127-a-wallet-locked-in-a-sweeps-child.md) | fixed | Taking the coins back costs that child's fee. |
| 128 | [A sponsor on a stalled ledger node said that it was ready](128-a-sponsor-on-a-stalled-node.md) | fixed | One more call to the node in each step. |
| 129 | [Without estimates, a refused payout gets no child](129-no-estimates-and-a-high-floor.md) | fixed | Without estimates, the rate stays at the highest floor, and each rise restarts the wait of the alert. |
| 130 | [A devnet took a node that starts anew for dead](130-a-node-that-starts-anew-is-taken-for-dead.md) | fixed | None to the system. |
| 133 | [A signer never fetched a rotten record again](133-rotten-records.md) | fixed | A signer reads its records in the background, at 8 MB/s. |
| 136 | [Old images of many disks lost confirmed blocks](136-old-images-of-many-disks.md) | fixed | Once most signers have restarted and the log stands still, one missing node holds everyone up until it is waived. |
| 187 | [Old images of replicas went on beside emptied signers](187-images-of-replicas-beside-emptied-signers.md) | fixed | As for bug 136. |
| 188 | [A restore in place kept a signer's seal intact](188-a-restore-in-place-kept-the-seal.md) | fixed | As for bug 136. |
| 189 | [A late member did not end the wait for a dead replica](189-a-late-member-did-not-end-the-wait.md) | fixed | None. |
| 205 | [`status` failed while the log stood still](205-no-status-while-the-log-stood-still.md) | fixed | None. |
| 206 | [A cut took its blocks from one signer](206-a-cut-takes-its-blocks-from-one-signer.md) | fixed | Each member's check adds the blocks that it holds. |
| 207 | [A last block without its certificate](207-a-last-block-without-its-certificate.md) | fixed | None. |
| 209 | [With long timeouts, one failed call kept two replicas apart](209-a-failed-call-kept-replicas-apart.md) | fixed | None. |
| 210 | [A follower could deadlock](210-a-follower-could-deadlock.md) | fixed | None. |
| 211 | [A repeated entry could wait for a thousand views](211-a-repeated-entry-could-wait-for-minutes.md) | fixed | One more enquiry for an append that is a second late. |
| 154 | [A stopped replica let go of its folder early](154-a-stopped-replica-let-go-of-its-folder-early.md) | fixed | The engine holds the lock until its threads have ended. |
| 145 | [A restarted gateway repeated an unconfirmed decision](145-an-unconfirmed-decision-was-repeated.md) | fixed | One more read of the index for a repeated request. |
| 160 | [A late deposit was released before a retired key's sweep had seasoned](160-released-before-a-sweep-had-seasoned.md) | fixed | Such a deposit waits `seasoning_blocks` longer. |
| 161 | [Dust under a forfeited key failed every audit](161-lost-dust-failed-every-audit.md) | fixed | None. |
| 162 | [Lost deposits counted as on their way](162-lost-deposits-were-on-time.md) | fixed | None. |
| 167 | [A cut could name rules that no release has](167-a-cut-to-rules-that-nobody-has.md) | fixed | Each custodian must install the release before checking the cut. |
| 168 | [Installing a cut again could delete the last copy of blocks](168-a-shorter-cut-file-replaced-a-longer.md) | fixed | None. |
| 169 | [A new replica could not take a cut](169-new-machines-could-not-take-a-cut.md) | fixed | As beside any bookmark, a gateway's new index begins there. |
| 170 | [A draft held a stop that others could not check](170-a-stop-that-only-an-archive-proves.md) | fixed | If the quorum needs such a member, it must use `--join`. |
| 171 | [Old stops could make a cut take hours](171-old-stops-made-a-cut-take-hours.md) | fixed | None. |
| 172 | [A node could keep a snapshot of the dropped branch](172-a-dropped-snapshot-was-kept.md) | fixed | None. |
| 174 | [A forged proof of an address's owner outweighed an honest gateway's denial](174-a-forged-owner-outweighed-a-denial.md) | fixed | A gateway that denies the owner and shows no committee leaves a depositor without that address. |
| 175 | [A replica never wrote a lost file of its archive again](175-a-lost-archive-file-was-never-written-again.md) | fixed | None. |
| 181 | [The archive failed its audit after a cut](181-the-archive-failed-its-audit-after-a-cut.md) | fixed | None. |
| 193 | [Requests that lacked coins had the reserve spent in a spike](193-a-lack-of-coins-spent-the-reserve.md) | fixed | With a thin reserve, a withdrawal that needs many merges waits for lower fees. |
| 200 | [In an idle federation, a vanished committee looked present for five minutes](200-a-vanished-committee-looked-present.md) | fixed | Members report at the usual pace while an old key has free coins. |
| 220 | [Replicas took turns to rest, for ever](220-replicas-took-turns-to-rest.md) | fixed | None. |
| 221 | [An answered request counted twice against the backlog](221-an-answered-request-counted-twice.md) | fixed | An answer waits for one more task. |
| 230 | [A rotten page cost a node every snapshot](230-a-rotten-page-cost-every-snapshot.md) | fixed | They are kept until the page can be had. |
| 231 | [An export did not say which of its blocks were confirmed](231-an-export-did-not-say-what-was-confirmed.md) | fixed | An export takes up to 13 s longer. |
| 232 | [Payouts could spend a retired key's sweep before it had seasoned](232-payouts-spent-an-unseasoned-sweep.md) | fixed | That money waits for `seasoning_blocks`. |
| 233 | [One stolen late deposit froze the others in its move](233-one-theft-froze-a-whole-move.md) | fixed, but for 287 | A lone move costs the reserve about twice an input. A dead move takes a vote. |
| 234 | [Coins burnt at an aborted ceremony's key failed every audit](234-coins-burnt-at-an-aborted-key.md) | fixed | None. |
| 235 | [Each opening made a gateway keep a whole sheet](235-openings-kept-whole-sheets.md) | fixed | A proof can be 7 kB longer. |
| 260 | [The dashboard gave old answers, and answers to other questions](260-the-dashboard-gave-old-and-foreign-answers.md) | fixed | An open look-up makes up to three reads a second. |
| 265 | [The log stood still while a replica asked lost peers for a block](265-the-log-waited-on-lost-peers.md) | fixed | A slow peer's first answer may be fetched twice. |
| 283 | [A storm skipped a rotation, and then mistook the committee](283-a-storm-skipped-a-rotation.md) | fixed | None. |
| 313 | [The last founder's `join` failed once the others had started](313-the-last-founder-cannot-join.md) | fixed | In the first segment, `config check` only warns of a stalled log while a replica is down. |
| 284 | [A fee can take a whole deposit](284-a-fee-takes-a-whole-deposit.md) | fixed | The reserve forgoes a little of the smallest deposits' fees at the highest rate. |
| 280 | [A URL given in place of a file was echoed with its password](280-a-password-in-an-error.md) | fixed | A usage error quotes no value while an argument may hold a password. |
| 287 | [A stolen late deposit freezes the others in a shared move](287-a-theft-freezes-a-shared-move.md) | open; a fix was undone | Nothing. |
| 288 | [Replicas that had all lost their disks founded a rival log](288-emptied-replicas-found-a-rival-log.md) | fixed | A founding waits for every signer, or a waiver. |
| 324 | [Stops from restored folders cut confirmed blocks away](324-a-stop-from-a-restored-folder.md) | fixed, as far as a program can tell | Scripts must give `--not-restored`. |
| 325 | [A signer that had stopped for a cut denied every block](325-a-stopped-signer-denied-every-block.md) | fixed | Nothing, since 450. |
| 326 | [A signer replayed records that a cut had dropped](326-a-signer-replayed-dropped-records.md) | fixed | None. |
| 327 | [`chown -R` changed how a federation restarted](327-chown-changed-how-a-signer-started.md) | fixed | As for bug 136. |
| 328 | [Voting replicas spoke for a silent holder](328-voting-replicas-spoke-for-a-silent-holder.md) | fixed | As for bug 136. |
| 329 | [A fuller copy of a cut broke the nodes that ran on the first](329-a-fuller-cut-file-broke-running-nodes.md) | fixed | One open file for each cut. |
| 330 | [A signer took a cut that dropped its confirmed blocks, and deleted them](330-a-cut-deleted-a-holders-blocks.md) | fixed, as far as a signer can tell | A signer that refuses needs an empty folder. |
| 305 | [A move that is undone after its signers have left never settles](305-leavers-and-an-undone-move.md) | partly fixed | Every node verifies each move's signatures. |
| 317 | [The check asked for the descriptor of a coin that was written off](317-a-descriptor-for-a-coin-written-off.md) | fixed | None. |
| 318 | [The check let a gateway deny an address that had just been opened](318-an-address-denied-unnoticed.md) | fixed | None. |
| 323 | [The simulator counts a wait that P4 excludes](323-a-wait-behind-an-undone-split.md) | open | |
| 340 | [One bad bit makes a signer delete a file of sound records](340-one-bit-deletes-a-signers-records.md) | fixed | A signer reads all its records, and not only two segments, every six hours and at each new segment. |
| 341 | [One bad bit rolls a signer's anchor back](341-one-bit-rolls-a-signer-back.md) | fixed | If a signer's last records rot while the log stands still, it confirms nothing until the log grows. |
| 342 | [A power cut takes all of a node's snapshots](342-a-power-cut-takes-every-snapshot.md) | fixed | A sync for each new page and a few for each snapshot. A node reads a snapshot for each segment that it drops. |
| 343 | [A signer fills its disk while it catches up](343-a-signer-fills-its-disk-catching-up.md) | fixed | Catching up waits for a census of the replicas for each segment. |
| 344 | [Under the units, other nodes cannot read the archive](344-the-umask-hides-the-archive.md) | fixed | Exports and audits' progress can be read by all whom their folder lets in. |
| 345 | [One bad bit in a replica's index stops every start](345-one-bit-in-a-replicas-index.md) | fixed | A start checks one certificate for each segment, and each look-up reads a few more bytes. |
| 360 | [`may-leave` let the last archive go](360-may-leave-lets-the-last-archive-go.md) | fixed | A leaver waits until its archive has been copied. |
| 361 | [Giving a segment up made all signers delete their copies](361-giving-up-deletes-signers-copies.md) | fixed | Signers keep a segment for as long as too few replicas' archives hold it. |
| 362 | [Taking a cut deleted the last copy of confirmed blocks](362-a-cut-deletes-the-last-records.md) | fixed | Such a signer needs room to copy those records, usually under one segment, and keeps them until its operator deletes them. |
| 363 | [`log archive` kept blocks that a cut dropped](363-archive-of-dropped-blocks.md) | fixed | The command fails for the newest segment while too few signers run. |
| 364 | [One missing segment ended a replica's archiving and pruning](364-one-missing-segment-ends-pruning.md) | fixed | A part that too few archives hold stays on the disk, and counts against the limit. |
| 365 | [One bad bit ended a replica's archiving](365-rot-ends-a-replicas-archive.md) | fixed | It waits 20 s for its own copy first, and then uses its ration at the others. |
| 366 | [A rebuilt replica filled its disk from its own archive](366-a-new-disk-copies-its-whole-archive.md) | fixed | Such a replica does not serve older segments, as if it had pruned them. |
| 367 | [An emptied replica did not copy its own archive, and stayed unready](367-an-emptied-replica-ignores-its-archive.md) | fixed | Two old segments can be copied at once, if the stuck one finds a source again. |
| 380 | [Reordered memos gave one depositor another's money](380-memos-in-another-order.md) | fixed | Batches need numbered addresses. |
| 381 | [A motion that was called void was carried later](381-a-void-motion-is-carried.md) | fixed | A proposal that comes too early has no event. |
| 382 | [A vote that a cut had dropped counted again](382-a-vote-outlives-a-cut.md) | fixed | A cut voids the votes that are under way. |
| 383 | [One custodian, or a flood, could stall every node](383-checks-that-cost-a-product.md) | fixed | One custodian can keep 16 motions open that do not apply. |
| 384 | [A deposit paid 6.3% where 0.02% was named](384-a-deposit-pays-six-percent.md) | fixed | A small vault has fewer coins while fees are high, so its payouts are further apart. |
| 385 | [A withdrawal's last part was held as dust](385-a-last-part-is-dust.md) | fixed | Nothing. |
| 386 | [A devnet held a timely deposit as late](386-a-devnet-holds-a-timely-deposit.md) | fixed | In a burst, the devnet's timestamps break Bitcoin's rule. |
| 387 | [The books hid an unpaid withdrawal](387-books-hide-an-unpaid-withdrawal.md) | fixed in the books | Nothing. |
| 388 | [A payment to an unopened address was unseen, or went to a stranger](388-a-payment-before-its-opening.md) | fixed for payments that members have reported as mined | Every federation scans for numbered addresses. |
| 389 | [A key that a slow move had reached could not be forfeited](389-a-key-that-cannot-be-forfeited.md) | fixed | A new field in `forfeited`. |
| 390 | [A coin that is written off is never swept](390-a-written-off-coin-is-never-swept.md) | fixed | A coin that can never pay stays in the state. |
| 391 | [A key renewal drops a vote to pause](391-a-renewal-drops-a-vote-to-pause.md) | fixed | A member whose stolen key has voted must withdraw that vote with its new key. |
| 400 | [A snapshot that claims to reshare the key is trusted](400-a-false-resharing-is-trusted.md) | fixed | A snapshot repeats its key's dealings: 0.8 MB at 67-of-100. Opening one checks them. |
| 401 | [One transcript can be cut into dealings that give any key](401-regrouped-dealings-give-any-key.md) | fixed | Nothing beyond bug 400's. |
| 402 | [A false snapshot crashes `log bookmark`](402-a-false-snapshot-crashes-the-command.md) | fixed | Nothing beyond bug 400's. |
| 420 | [A former committee's threshold proved a decision that was not final](420-a-former-threshold-proved-a-decision.md) | fixed | Under rules 2, one proof after a handover may be refused, until the next sheet. |
| 421 | [Approvals of a motion that never carried chose a committee in a proof](421-approvals-that-carried-nothing.md) | fixed for rotations, open for amendments | Nothing. |
| 403 | [`sponsor drain` left money, and said that none was left](403-a-drain-leaves-money.md) | fixed | One `gettxout` for each coin, dust included. |
| 404 | [`sponsor drain` paid any estimate](404-a-drain-pays-any-estimate.md) | fixed | In a true spike, the operator must name the rate. |
| 405 | [One child was on two statements](405-one-child-on-two-statements.md) | fixed | A fee can be claimed only after 70 confirmations. |
| 406 | [`sponsor statement` gave the figures of a replaced key](406-the-statement-of-a-replaced-key.md) | fixed | The command must be able to read the key file, and needs the passphrase until this release's sponsor has run with it. |
| 407 | [A statement asked for the child of a stranger's transaction](407-a-strangers-child-on-the-statement.md) | fixed | A statement with children needs the log and their blocks, and `--address` needs `--genesis`. |
| 422 | [A false gateway hid a halt of any age](422-a-gateway-hid-a-halt.md) | fixed | After a halt, the address is proven only with the next sheet. |
| 423 | [A stale gateway made the client report a halt that had ended](423-a-stale-gateway-claimed-a-halt.md) | fixed | Beside a gateway that reports a halt, the client waits for a later proof before it refuses. |
| 424 | [`--patience` did not wait for a gateway that was restarting](424-no-patience-for-a-restart.md) | fixed | A wrong port fails only after `--patience`. |
| 425 | [A restored gateway lists held deposits out of order](425-held-deposits-out-of-order.md) | fixed, for an index that begins with this release | A cursor among those deposits does not work at a gateway that an earlier release restored. |
| 430 | [A replica with a slow disk kept a backlog, and the log stood once it was needed](430-a-slow-replica-keeps-a-backlog.md) | fixed | Not measured. A burst of messages now takes the overflow's lock. |
| 431 | [The example bridge paid an order that it had ended as failed](431-the-example-bridge-pays-a-failed-order.md) | fixed | Three syncs for each failed order. The sidechain must keep `failed/`. |
| 432 | [The example bridge's books lacked opening balances, and newcomers' statements](432-the-example-bridges-books-differ.md) | fixed | A database of the earlier version reads its statements once more. |
| 433 | [The log's timeouts go by counts of views, and not by how long those take](433-timeouts-go-by-counts.md) | fixed | While disks are that slow, a faulty leader's turn takes as long, and it can stamp its block that far back. |
| 434 | [A running node never looked in its archive again](434-a-running-reader-ignores-its-archive.md) | fixed | One thread for each reader. |
| 435 | [When members' Bitcoin nodes split, every member counts as sound](435-split-bitcoin-nodes-name-nobody.md) | fixed | In an even split, the sound camp counts as unable too. |
| 436 | [After a cut, `log archive` called an archive whole that lacked segments](436-the-archive-lacks-what-a-cut-holds.md) | fixed | Those segments take room twice. |
| 437 | [Starting replicas wait for signers that run](437-running-signers-count-as-silent.md) | open | Nothing yet. |
| 438 | [A large late deposit fails the audit until its key is inherited](438-a-late-deposit-fails-the-audit.md) | fixed | If holders have left, the shortfall shows only after their first bequest's deadline. |
| 439 | [Some rot goes unnoticed](439-rot-that-goes-unnoticed.md) | partly fixed | One small write for each sync, not measured. A replica rereads its disk with up to a twentieth of a thread. |
| 440 | [Hangs and wrong answers that outside testers showed, and that nobody has worked on yet](440-what-outside-testers-left-open.md) | open | Nothing yet. |
| 441 | [`may-leave` freed a former signer when replicas went silent](441-silent-replicas-free-a-former-signer.md) | fixed | A leaver waits while a needed holder is silent. |
| 442 | [A motion was called void on unconfirmed blocks, so a debt was paid twice](442-void-on-unconfirmed-blocks.md) | fixed | A refusal waits a moment for the members. |
| 443 | [A motion that rules 3 called void can be carried after the upgrade](443-a-void-motion-outlives-the-upgrade.md) | fixed | Motions that are open at an upgrade must be made anew. |
| 444 | [A cut that drops an unconfirmed upgrade stops service](444-a-cut-that-drops-an-upgrade.md) | partly fixed | A node exits if the earlier release is missing, or refuses the approved file. |
| 445 | [Two tests of forks each failed once on a very busy host, and some checks are milder](445-two-fork-tests-failed-on-a-busy-host.md) | open | Nothing yet. |
| 446 | [Steady load kept out a withdrawal in parts](446-steady-load-keeps-parts-out.md) | fixed | A payout can wait behind a full queue and one set of parts. |
| 447 | [Without estimates, the fee rate stayed at the highest floor](447-the-rate-stayed-at-the-highest-floor.md) | fixed | None known. |
| 448 | [After a rotation in a fee spike, the vault waits under the old key](448-the-vault-waits-for-cheap-fees.md) | fixed, but for a thin reserve | A handover in a spike pays the spike's rate for 99% of the vault. |
| 490 | [A child that miners had lost was never sent again](490-a-lost-child-was-never-sent-again.md) | partly fixed | One submission for each waiting child and block. |
| 491 | [Under Core 28 to 30, a small child kept the sponsor's out](491-a-small-child-kept-the-sponsor-out.md) | fixed | Such an eviction costs up to 2.4 times the evicted fee. |
| 492 | [Sponsors idled while the log stood still](492-sponsors-idled-in-an-outage.md) | fixed | In an outage, one node's estimate sets the bid. |
| 704 | [A sponsor idled while members lacked their Bitcoin nodes](704-a-sponsor-idled-while-members-were-blind.md) | fixed | Meanwhile one node's estimate sets the bid, and reshapes get no child. |
| 705 | [In an outage, a sponsor without an estimate ignored its mempool's floor](705-a-sponsor-ignored-its-floor.md) | fixed | None. |
| 493 | [A sponsor hung behind one slow call or sync, and said that it was ready](493-a-stuck-sponsor-said-ready.md) | fixed | A long answer at under 1,000 bytes a second fails. |
| 494 | [A stale cookie ended a starting signer](494-a-stale-cookie-ended-a-signer.md) | fixed | Nothing. |
| 495 | [A forbidden call was blamed on the password, and the guide listed too few](495-a-forbidden-call-blamed-the-password.md) | fixed | Nothing. |
| 449 | [After `address_step` was raised, a payment within it went unseen](449-a-raised-step-was-not-watched.md) | fixed | None known. |
| 510 | [A repeated command ignored a lower `--max-fee`](510-a-rerun-ignored-a-lower-bound.md) | fixed | None known. |
| 512 | [The client and the example bridge can answer wrongly while a gateway is down](512-wrong-answers-of-the-client-and-the-bridge.md) | fixed | See 550. |
| 450 | [Signers that were unsure stopped the log](450-unsure-signers-stopped-the-log.md) | fixed | A new state in polls. If t signers are unsure, it takes a waiver. |
| 513 | [Signers gave back only two segments, and only while the log stood still](513-signers-gave-back-two-segments.md) | fixed | A signer that holds a finished segment asks each replica every 15 s what it has, and every second while the log stands still. |
| 514 | [A spare showed a certificate whose block nobody gave](514-a-spare-showed-and-never-gave.md) | fixed | A spare asks the replicas for their heads four times a second while the log stands still or rests. |
| 515 | [After an upgrade, emptied replicas ran the earlier release, and began a rival log](515-an-earlier-release-began-a-rival-log.md) | fixed | If all replicas are emptied after an upgrade, they need a trusted snapshot. |
| 475 | [A restored gateway gives a part of the held deposits as the whole](475-a-part-of-the-held-list.md) | fixed, but for dust under a forfeited key | One more call. A deposit that is held between the two calls marks a whole list as incomplete. |
| 702 | [One slow answer made a part of the held deposits pass for all](702-a-last-page-made-a-list-whole.md) | fixed | None. |
| 476 | [A search denies a payment to the reserve](476-a-search-denies-a-payment.md) | fixed, but for events that rules 3 indexed | Two keys in the index for each payment. |
| 477 | [Another federation's balance is shown despite `--genesis`](477-another-federations-balance.md) | fixed | One more call. With `--genesis`, a statement asks one gateway at a time. |
| 478 | [The example bridge's books stay wrong, and it fails orders that would be payable](478-the-bridge-keeps-a-cursor-without-the-past.md) | fixed | An order that will fail can wait for an earlier one first. |
| 479 | [A dead gateway hides a quote's refusal, and a deposit's fee](479-a-dead-gateway-hides-a-refusal.md) | fixed | While the honest gateways are down, a liar can end the wait for a quote. Nothing is signed then. |
| 480 | [A restored gateway lists released dust twice](480-released-dust-is-listed-twice.md) | fixed | See 621. |
| 481 | [The descriptors miss counted dust](481-descriptors-miss-counted-dust.md) | partly fixed | One entry of the state for each address with counted dust. |
| 482 | [`account follow` gives advice that cannot help, or waits for ever](482-follow-beside-a-gateway-without-the-past.md) | fixed | Nothing. |
| 483 | [An opening is called a transfer, a long patience panics, and an old event misses the schema](483-three-small-wrong-answers.md) | fixed | Nothing. |
| 508 | [A restarted replica's head can leave out a block that only its engine holds](508-a-head-leaves-out-the-engines-blocks.md) | fixed | A restarted replica tells its head only once its engine has opened its files. |
| 640 | [The last holder of a block can lack its certificate](640-a-voter-without-the-certificate.md) | fixed | One more request at a replica's start, and 400 bytes in the journal for each block. |
| 641 | [Former replicas began a rival log beside a later one that had every block](641-former-replicas-began-a-rival-log.md) | partly fixed | As for bug 728. |
| 509 | [Four checks failed by their own fault, and a run of CI by a full disk](509-four-checks-failed-by-their-own-fault.md) | fixed | Nothing. |
| 550 | [A one-block reorganisation had a sound deposit held](550-a-replaced-block-held-a-deposit.md) | fixed for one block, as far as its timestamp is true | See 620. |
| 620 | [A block that was stamped ahead gave a stranger a reported payment](620-a-stamp-gave-a-stranger-a-payment.md) | fixed | A reorganisation of a block that members have not yet read can have a deposit to a new address held. |
| 621 | [A restored gateway's cursor skipped released dust](621-a-cursor-skipped-released-dust.md) | fixed | Such a gateway's cursors are longer. |
| 670 | [Released dust lost the number of its address](670-released-dust-lost-its-address.md) | fixed | None. |
| 703 | [A statement gave released dust the number of the common address](703-a-statement-gave-dust-the-common-address.md) | fixed | A new kind of motion. |
| 671 | [A gateway's position went back after a start](671-a-position-went-back-after-a-start.md) | fixed | Until it has caught up, its answers do not show how far it is. |
| 622 | [`account deposit --genesis --amount` showed another federation's fee](622-another-federations-deposit-fee.md) | fixed | One more call. |
| 623 | [The example bridge kept a payable order waiting](623-the-bridge-kept-a-payable-order-waiting.md) | fixed | Two calls at each step for a waiting order. |
| 700 | [The example bridge reported a paid order as failed](700-the-bridge-failed-a-paid-order.md) | fixed | Such an order fails `request_lifetime_s` later, and is tried once more. |
| 624 | [A hanging archive that was put right was never read again](624-a-hung-archive-was-never-read-again.md) | fixed for a file that hangs | One more thread while a file is read, and one for each file that hangs. |
| 625 | [A missing cut's file is blamed on the replicas, or on pruning](625-a-missing-cut-is-not-named.md) | fixed | Nothing. |
| 516 | [A machine that had missed a cut and the upgrade exited at every start](516-a-missed-cut-and-upgrade.md) | fixed, unless the node lacks blocks before the cut | Nothing. |
| 517 | [A signer that missed the upgrade's block cannot take a later cut](517-a-cut-beyond-a-missed-upgrade.md) | open | Nothing yet. |
| 710 | [A gateway stayed on a lost branch that had crossed a segment's end](710-a-lost-branch-across-a-segments-end.md) | fixed | Unconfirmed blocks are replayed again during such a stall. |
| 711 | [A node that had missed a cut exited at every start once it had a fresh trusted snapshot](711-a-later-bookmark-and-a-missed-cut.md) | fixed | A signer may only set aside blocks that it cannot compare. |
| 712 | [A spare, or a gateway that has seen an upgrade, stays on a lost branch](712-a-spare-or-an-upgrade-on-a-lost-branch.md) | open | Nothing yet. |
| 535 | [A damaged or hanging archive stopped nodes that did not need it](535-a-bad-archive-stopped-nodes.md) | fixed | While storage hangs, each segment costs half a second and a few idle threads. A replica finds its archive's files a second after its start. |
| 536 | [One bad bit at each replica stopped all readers](536-rot-at-every-replica-stopped-readers.md) | fixed | More signature checks for one batch after a bad block. |
| 537 | [After a cut, an audit with `--progress` called the log forked](537-a-cut-spoilt-an-audits-progress.md) | fixed | The file is twice as large. |
| 538 | [Without a cut's file, an audit passed the dropped branch or reported a theft](538-an-audit-of-a-dropped-branch.md) | fixed | One round of answers for each live audit, or 3 to 15 s if they do not come. It fails while too few members run. |
| 539 | [An audit waited without a word, and crashed under `head`](539-an-audit-waited-in-silence.md) | fixed | Nothing. |
| 540 | [A node whose place was pruned blamed the replicas](540-a-pruned-place-was-not-named.md) | fixed | Readers of history use replicas' links and archives, within their rations. |
| 565 | [`may-leave` counted a dead signer, and the dashboard blamed the living](565-may-leave-counted-a-dead-signer.md) | fixed | A poll a second for each gateway. `may-leave` waits up to 2 s beside a signer that has just died. |
| 566 | [Members were let go too early, or told to destroy a key that was needed](566-advice-to-leave-too-early.md) | fixed | If nobody tries again, those members get no leave for good until the next rotation. |
| 567 | [A former member's useless backup passed its check](567-a-former-members-backup-passed.md) | fixed | Nothing. |
| 568 | [Margins ignored cuts between pairs of signers](568-margins-ignored-cut-pairs.md) | fixed | The rules take up to 64 more numbers in `unable`. A cut adds about 9 bytes to a report, and takes up to about 20 s to show. |
| 569 | [A lie in a bequest raised no alarm](569-a-lie-in-a-bequest-raised-no-alarm.md) | fixed | Nothing. |
| 570 | [A restarted gateway misread an outage](570-a-restarted-gateway-misread-an-outage.md) | fixed | The age runs from the last block that the log shows confirmed, so it can be too high by the time between two reports. |
| 571 | [The dashboard left things out, or used the wrong words](571-the-dashboard-left-things-out.md) | fixed | The look-up reads only an account's first 1,000 deposits, and says so. |
| 511 | [Unconfirmed segments were archived and pruned, and a restore could refuse the right cut](511-unconfirmed-segments-are-archived.md) | fixed | `log archive` replays the log from the newest bookmark, and fails while too few signers run, although it saves what it can. |
| 518 | [A replica that is left on a dead branch can stop the log at the next restart](518-a-replica-on-a-dead-branch.md) | fixed | A replay reads each block twice. |
| 519 | [`may-leave` can say yes too soon, and a damaged cut file is misjudged](519-what-the-tester-of-the-archive-found.md) | fixed | `may-leave` waits for a block, and up to 3.5 s beside a node that has just hung. `config check` reads all of the cuts' files. |
| 520 | [Damage in a cut's file, or in an archive beside it, was handled wrongly](520-damage-in-a-cuts-file.md) | fixed | A cut's steps read up to two more segments. |
| 521 | [A name's second address was never tried if the first was silent](521-a-silent-address-hid-the-next.md) | fixed | A slow link may open a second connection, which is dropped. |
| 522 | [The guide's change of passphrase locked the replica and the sponsor out](522-a-new-passphrase-locked-other-nodes-out.md) | fixed | Nothing. |
| 523 | [After the yearly renewal, the documents' commands failed](523-commands-failed-after-a-renewal.md) | fixed | One more restart of the signer. |
| 524 | [Once anything was archived, step 5 of a cut failed on new replicas](524-a-cuts-bookmark-was-not-named.md) | fixed | Nothing. |
| 600 | [The storm's judge rejected a rightful refusal of an opening](600-the-storm-rejected-a-rightful-refusal.md) | fixed | None to the system. |
| 551 | [A payout took a vanished committee's coins, and each such payout needed a vote](551-a-payout-took-a-vanished-committees-coins.md) | fixed | An idle log is longer until an old key's last deposit is swept. |
| 552 | [A sweep that miners had lost was not announced again](552-a-lost-sweep-was-not-announced-again.md) | fixed | Up to four more submissions a block for each member, when it has nothing else to submit. |
| 585 | [A rerun with a lower `--max-fee` gave advice that paid twice](585-a-reruns-advice-paid-twice.md) | fixed | Such a rerun waits for `--patience` while the request is undecided. |
| 701 | [A rerun under a lower `--max-fee` denied an accepted transfer or opening](701-a-rerun-denied-a-transfer.md) | fixed | None. |
| 586 | [The fee rate flapped while some members had no estimate](586-the-fee-rate-flapped.md) | fixed | A rate that floors have raised takes one more round of reports to fall. |
| 587 | [A sponsor kept offering a coin that a reorganisation had undone](587-a-sponsor-offered-an-undone-coin.md) | fixed | None known. |
| 588 | [A sponsor's own split pinned the payout that had funded it](588-a-sponsors-split-pinned-a-payout.md) | fixed | Such a coin is split `confirmation_depth` blocks later. |
| 706 | [`sponsor drain` pinned the payout that had just repaid the sponsor](706-a-drain-pinned-a-payout.md) | fixed | Such a coin needs a later drain. For a stolen key, the rate must now be `max_fee_rate` or more. |
| 589 | [`sponsor drain` to its own address said that nothing was left](589-a-drain-to-itself.md) | fixed | Nothing. |
| 630 | [Underpaid sweeps stalled handovers that used to end](630-underpaid-sweeps-stalled-handovers.md) | fixed, by undoing their rule | Bugs 10 and 448 stay open for a thin reserve. |
| 685 | [`bench vault` counted deposits that its mempool had evicted](685-the-year-counted-evicted-deposits.md) | fixed | Nothing. |
| 686 | [The harness could take a thread for a node](686-a-thread-was-taken-for-a-node.md) | fixed | Nothing. |
| 720 | [The outside checker counted small coins whole](720-the-checker-counted-small-coins-whole.md) | fixed | Nothing to the system. |
| 725 | [A certificate of a dead branch took the vote from every replica that restarted](725-a-dead-branch-took-the-vote.md) | fixed | 80 bytes for each certificate that is shown. |
| 726 | [After a pause, a replica archived nothing for four times as long](726-a-long-try-stopped-the-archive.md) | fixed | Long tries that fail are repeated sooner. |
| 727 | [Replicas of rules 3 hung up on the new way to show a block](727-an-earlier-release-hung-up.md) | fixed | Nothing. |
| 728 | [A signer that joined after a backup spoke too late](728-a-later-signer-speaks-too-late.md) | fixed | Each holder keeps a link to each replica, and keeps dialling those that are gone. After a restart of most signers, replicas vote no sooner than 2 s after their start. |
| 740 | [Across hosts, waits took in the error of the ledger's clock](740-waits-took-in-another-clocks-error.md) | fixed | Nothing to the system. |
| 750 | [The clocks' error counts the funding](750-the-clocks-error-counted-the-funding.md) | fixed | Nothing to the system. |
| 751 | [A replica that waits for a block gives no reason](751-a-waiting-replica-gave-no-reason.md) | fixed | Nothing. |
| 741 | [Funding a large devnet overflowed the stand-in's mempool](741-a-large-funding-overflowed-the-mempool.md) | fixed | Nothing to the system. |
| 742 | [The checker's test did not wait for its deposit](742-a-test-did-not-wait-for-its-deposit.md) | fixed | Nothing to the system. |
| 770 | [A signer drowned a Bitcoin node that was slow to take payouts](770-a-signer-drowned-its-node.md) | fixed | After connections are lost in silence, calls can wait 15 s for a seat. |
| 771 | [One 503 from its node cost a member two seconds](771-one-refusal-cost-seconds.md) | fixed | Up to three calls in a row to a busy node. |
| 772 | [A Bitcoin node's delay counts three times in a withdrawal's wait](772-a-nodes-delay-counts-three-times.md) | fixed | Signatures reach the log later, by the node's answer. |
| 773 | [A queue of payouts called up every stand-by](773-a-queue-called-up-stand-bys.md) | fixed | A lying lead can take nearly a wave over each payout of a queue. |
| 800 | [A sponsor's own child pinned a payout](800-a-sponsors-own-child-pinned-a-payout.md) | fixed | One block, and a merge's fee. |
| 801 | [A log that nobody read froze a node](801-an-unread-log-froze-a-node.md) | fixed | A thread, and a switch to it for each line. |
| 802 | [With the first name server down, no named host was reached](802-a-slow-name-server-hid-every-host.md) | fixed | While lookups are slow, a host that has moved is tried once more at its old address. |

## What the fixes cost together

We timed `custody bench handover --seed 1` at `d894cfd` and on the final code, `d53ddbd3`, in turn, on an otherwise idle machine with 32 vCPUs. These are all the runs, and each ended with its checks passed.

| | `d894cfd` | `d53ddbd3` |
|---|---|---|
| wait p99 in the worst 5 s (ms) | 152, 136, 128 | 252, 260, 231 |
| key generation (s) | 0.31, 0.31, 0.36 | 0.34, 0.37, 0.38 |
| sweep (s) | 3.4, 3.1, 3.5 | 7.4, 8.0, 8.2 |
| signers' processor time in the handover (s) | 121, 120, 125 | 242, 256, 253 |
| the handover's overhead (thousands of vB) | 33.2, 33.1, 32.7 | 41.1, 41.0, 40.6 |
| whole handover (s) | 18.9, 18.7, 18.6 | 19.8, 19.6, 17.3 |

[The vault's benchmark](../../docs/performance.md#the-reserve) has the prices, the reserve and the length of a handover on Bitcoin.

Earlier we had timed `d894cfd` and `69b302b4` in the same way, on an otherwise idle machine with 32 vCPUs and without AVX-512 IFMA. No run refused a request or broke a promise.
The machine shared its physical host, and the second run of `d894cfd` lost much time to that.

| | `d894cfd` | `69b302b4` |
|---|---|---|
| wait p99 in the worst 5 s (ms) | 145, 348, 140 | 270, 383, 274 |
| longest wait (ms) | 147, 351, 146 | 286, 472, 326 |
| key generation (s) | 0.41, 0.64, 0.35 | 0.35, 0.37, 0.34 |
| sweep (s) | 3.5, 6.3, 3.5 | 8.4, 8.5, 7.7 |
| signers' processor time in the handover (s) | 123, 146, 114 | 250, 251, 245 |
| whole handover (s) | 18.4, 18.5, 16.9 | 18.6, 17.8, 19.5 |

So the worst waits have about doubled, and so has the sweep. We did not time the fixes one by one. At `41728f2`, which still kept a stockpile of nonces ([bug 44](44-restored-memory.md)), the same three runs gave 177, 180 and 202 ms, and sweeps of 3.0 to 3.3 s.
This benchmark has no seasoning. With it, [bug 12](12-retirement-before-seasoning.md) also makes a handover last much longer.

The fixes between `8fc66424` and `c2bf36bd` cost nothing that this benchmark shows. In turn, the waits at p99 in the worst 5 s were 327, 275 and 306 ms before, and 236, 249 and 261 ms after. The sweeps took 7.5, 7.0 and 8.1 s before, and 7.3, 7.3 and 8.1 s after.
| 730 | [A key with no margin waited for cheap fees](730-a-key-with-no-margin-waited.md) | fixed, if the reserve can pay today's rate | n − t silent members can have a handover pay a spike's rate. |
| 731 | [An opening beside the first reports after an outage took a payment](731-an-opening-beside-the-first-reports.md) | fixed before any release | After an outage, openings wait for one more block of the log. |
| 810 | [An opening at the upgrade took an earlier payment](810-an-opening-at-the-upgrade-took-a-payment.md) | fixed before any release | A reorganisation just then can have a sound payment held. |
| 811 | [An opening took a payment while an idle federation's members were dead](811-dead-members-of-an-idle-federation.md) | fixed | An idle federation's first opening usually gets one 503. |
| 812 | [After a short outage, an idle federation deferred openings for a minute](812-openings-waited-for-a-heartbeat.md) | fixed before any release | A funded account can keep an idle log awake for free, as before. |
| 813 | [A sound payment is held if it replaces a block that was unread at its opening](813-a-sound-payment-in-a-rival-block.md) | open | |
| 814 | [A password passed for a port, or was in a key](814-a-password-passed-for-a-port.md) | partly fixed | Some URLs with a path are shown without it. |
| 815 | [A peer stayed at a replica's empty copy, beside a sound archive](815-a-peer-stayed-at-an-empty-copy.md) | fixed before any release, with no test | Readers of a finished segment may have to call again. |
| 900 | [A block that half of the replicas had missed held up reads](900-a-half-voted-block-held-up-reads.md) | fixed | |
| 901 | [After a deep reorganisation, a sponsor's own child kept a sweep unmined](901-a-sponsors-child-kept-an-undone-parent-unmined.md) | fixed | The child's fee is lost. |
| 902 | [A drain left the coins of a split that fees had overtaken](902-a-drain-left-an-overtaken-split.md) | partly fixed | A drain can replace an earlier one that pays less than the estimate. |
| 903 | [The answer about one member could outlast a client's five seconds](903-a-members-answer-outlasted-the-client.md) | fixed, with no test | |
| 840 | [Two releases voted in one segment](840-two-releases-voted-in-one-segment.md) | fixed before any release | An outside verifier must learn the epoch. |
| 841 | [Two replicas can turn each other away for some seconds](841-replicas-turn-each-other-away.md) | fixed | Where only the later of two replicas can call the other, their link takes 2 to 16 s. |
| 850 | [The outside checker took a part's timing for a turn's](850-the-checker-took-parts-for-turns.md) | fixed, in the checker | |
| 945 | [A thief could use up the id of a freeze, a cancellation or a change](945-a-thief-used-up-a-freezes-id.md) | fixed before any release | A control's id has 26 random bits. |
| 946 | [During a pause, a thief could lock an account's owner out](946-a-pause-let-a-thief-lock-the-owner-out.md) | fixed before any release | Nor can the owner set a first policy then. |
| 947 | [A busy account's approvers could sign nothing](947-a-busy-account-could-not-be-guarded.md) | fixed before any release | |
| 948 | [The proof of one request could pass for the closing of an order](948-a-freeze-proved-a-closing.md) | fixed before any release | |
| 920 | [A restart replayed millions of deposits](920-a-restart-replayed-millions-of-deposits.md) | fixed | |
| 921 | [A false length in a snapshot could end the process](921-a-false-length-in-a-snapshot.md) | fixed before any release | |
| 950 | [The verdict missed slow nodes, and the dashboard misled in seven ways](950-the-verdict-missed-slow-nodes.md) | fixed | A member with a slow Bitcoin node counts toward the margin that is shown. |
| 951 | [A hung signer stayed ready, and a Bitcoin node's disk could hang it](951-a-hung-node-stayed-ready.md) | fixed | |
| 965 | [A lying member showed as a broken path](965-a-liar-shows-as-a-broken-path.md) | fixed | Nothing. |
| 960 | [A death just after a restart marked survivors](960-a-death-after-a-restart-marked-survivors.md) | fixed before any release | A cut link shows after 5 s. |
| 1010 | [`init --sponsor` refused after a renewal](1010-init-refused-after-a-renewal.md) | fixed | |
| 1011 | [A waiting sponsor asked about its whole wallet in every step](1011-a-waiting-sponsor-surveyed-its-wallet.md) | fixed | |
| 1012 | [A restored gateway said that a cancellation's proof was yet to come](1012-a-cancellations-proof-was-never-to-come.md) | fixed before any release | |
| 1013 | [A stranger's refusal broke the released client's proofs](1013-a-strangers-refusal-broke-released-clients.md) | fixed before any release | The released client names the wrong reason for a policy's refusal. |
| 990 | [A gateway that lagged by half a second turned requests away](990-a-lagging-gateway-turned-requests-away.md) | fixed | One that has lost the log holds calls for 3 s longer. |
| 991 | [A needed voter fetched one block in each round trip](991-a-voter-fetched-one-block-a-round-trip.md) | fixed before any release | |
| 992 | [A reader tried short logs first](992-a-reader-tried-short-logs-first.md) | fixed | Its first source still costs a replica a second. |
| 993 | [A reader left one lost replica for another](993-a-reader-left-one-lost-replica-for-another.md) | fixed | A reader whose source is lost still loses about a second. |
