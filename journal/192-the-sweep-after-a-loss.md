# 192. The sweep after a loss

## The problem

In [the hard case on real machines](131-tables/sweep-east.md) the sweep took 33.7 s, where the ledger allows 28.2. The five seconds around the provider's loss swept 7,700 coins a second. All later ones swept about 15,200, of the ledger's 17,400, while signers were 58% idle.
We had blamed the dip on lost coordinators' sweeps. But those are a fifth, and are taken over within about two seconds. The causes below are read from that table and the code.

**With both changes, three runs of 500,000 coins on 122 machines swept in 27.3, 28.9 and 29.1 s,** where two without them took 31.5 and 33.8. Their options differed, and so did other code, and we did not separate the two changes. Key generation took 1.14 to 1.19 s.
**The dip is still there:** the five seconds around the loss swept 7,700 to 11,800 coins a second. The next five now make some of it up, at 18,600 to 19,900. So the pause of the log and the time to call a member gone are most of it.

## Every coordinator began again from eight signatures

Every team has members at every provider, so a loss stalls every open session. After a stall, a coordinator's stake fell to 8, and a sweep of 165 inputs took five round trips, and the next one two. That is 1.5 s more, on top of the 1.5 s that it takes to call a member gone.

**Now each three whole sessions pay for one failure,** up to three, which is as many as can be open. A failure that is not paid for costs the stake, as before. So liars can still at most double the work.
A coordinator also ran its trial of one signature again whenever it had had nothing to do, which at 100 members is after most blocks. That is one cause of the table's 179 ms of "earlier parts". A rest now counts only after 2 s.

In virtual time, 15 members at five providers lost one with 73 transactions left. The rest took **116 sessions and 4.6 s, against 150 and 5.3 s** where no failure is paid for. So few members have three sessions open each, which hides most of the slow start. A hundred have one.

| Option | Why not |
|---|---|
| No fall of the stake for members that are silent | A liar can fall silent, and come back. |
| Call a member gone sooner | It would save 0.7 s at most, and sign twice wherever a machine's time is stolen. The wider window hides the pause. |

## The window was one block too small

Unsettled sweeps could fill `confirmation_depth` + 2 = 8 blocks, and new ones are planned only as old ones settle. So the pace is the window over the time from planning to settling.
By the table that is 2.0 s to the ledger, half a second for the next block, 5 s to be buried, and 1 s for the two rounds of the log that agree on a block and fetch it. With blocks on whole seconds that makes 9 s, and 8 ÷ 9 of 17,400 is 15,500.

**The window now has one more block if blocks come within 2 s, and two within 1 s.** Bitcoin's stays, since every block more is a block of sweeps at an old fee rate. [Entry 150](150-slow-members-in-a-sweep.md) saw no gain from this in virtual time, where the log is quick.
Two later runs with the standing leader, still without this, took 31.5 and 33.8 s, and swept about 15,900 a second after the loss. `sweep_s` ends when the ledger has *taken* the coins, so up to 2 s of any gain in it is only a fuller mempool.
The cost is two more blocks of sweeps in mempools, and in each node's state.

## Small committees over distance

Seven signers at five providers swept only 6,000 coins a second. A coordinator has one order of nonces out at a time, for one transaction, so a committee signs at most n × 165 inputs in a round trip: 7 × 165 ÷ 0.19 s. From about 20 members on, that is more than this ledger takes, and Bitcoin takes 29 a second. We left it.
