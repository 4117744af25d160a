# 117. Both redesigns together, at full size

*Measured from outside, at `3cf1f59e`, by testers who wrote none of the code. This is their report. Its tracer, scripts and raw results are not in this repository.*

**Together they miss the wait's target:** 1.5 to 2.4 s against 0.8, with a median no better than today's. The sweep just meets its 50 s. **2,000 requests a second overload a handover.**

**Signing rule 4 builds a standing queue.** Without it, one run with a quiet ledger waited 1.3 s.

Before borrowing machines we asked what both give in the hard case, under load, with grey failures and on real links. One host lacks the processors to say.

The prototype of the log had one standing leader that proposes ahead, and gave it up by heartbeats. That of signing had four rules: (1) a request to sign stands until its turn; (2) the furthest 2t − n − 1 members do not wait for the turn; (3) a team is asked without each other site, and whoever is late goes to the back; (4) batches close by the clock.

## The runs

Each figure is one run, on 117 machines laid out [as before](117-the-hard-case-traced.md), for 190 core-hours. All 15 kept every promise and refused nothing. Other tenants took up to 1.3 of a signer's 2 vCPUs. Times are ms.

| Hard case| Wait| Median| Sweep, s|
|---|---|---|---|
| limit| 440–470| 275–470| 28|
| today, earlier machines| 1,454–3,281| 757–899| 63–68|
| all off, west lost| 3,308| 777| 78|
| **all on, west**| **2,278**| 831| 46|
| **east**| **2,360**| 858| 48|
| **west again**| **1,549**| 896| 48|
| without signing rule 4, west| 1,263| 716| 50|
| all on, 2,000 a second, east| **65,277**| 16,567| 58|

At 2,000 a second the median was 611 before the handover. During the sweep only 1,100 to 1,600 were paid, **even before the loss.**

| 60,000 coins| Wait / median, on| Off|
|---|---|---|
| leading replica 300 late| 1,675 / 822| 2,251 / 872|
| 12 near signers 300 late| **1,442 / 932**| 1,123 / 668|
| 100 Mbit/s, 0.5% loss, 1,000 a second| 2,367 / 1,009| not run|

On those links, with a budget to suit, no gap exceeded 222. Replicas filled 71% of theirs, and key generation took 7.2 s.

| No handover| Paid a second| Today| Limit| Wait / median|
|---|---|---|---|---|
| 3,000 for 20 s| **2,830**| 2,000| 8,570| 6,271 / 1,266|
| 6,000 for 12 s| 2,780||| 23,278 / 8,396|

## Hops

Means of the three hard runs: typical / slowest 1%.

|| Today| All on| Share| Without rule 4|
|---|---|---|---|---|
| to the leader| 53 / 78| 30 / 31| 3% / 2%| 23 / 31|
| awaits a proposal| 172 / 1,067| 47 / 120| 5% / 6%| 33 / 27|
| awaits its batch| 48 / 294| 61 / 134| 7% / 7%| 112 / 470|
| two votes| 300 / 294| 313 / 549| **36% / 29%**| 309 / 409|
| delivered, synced| 21 / 99| 38 / 31| 4% / 2%| 14 / 15|
| earlier payouts| 30 / 219| 217 / 783| **25% / 41%**| 10 / 0|
| own turn| 177 / 157| 157 / 239| 18% / 13%| 205 / 257|
| all| 801 / 2,208| 863 / 1,888|| 707 / 1,211|

## What limits it next

1. **The turn: 43% of a typical wait, 54% of the slowest, and the whole rate.** It takes 157 to 188 in a handover and 100 outside, not 60 to 85. So 96% of payouts queued, with about five withdrawals each. The last member hears the previous signature after 37 to 65, **waits 22 to 59 for its ledger,** and answers 49 to 87 later. All shared one ledger, which inflates that.
2. **Replicas' votes: 36% and 29%.** Against the control, they use 1.2 vCPUs for 0.8, and write three times as often. A block queues 62 beyond its round trip.
3. **The sweep's slowest members.** The ledger explains 60% of its time, and the loss about 6%. Three members answered last in 55 to 61% of sweeps.
4. **At 3,000 a second,** gateways and replicas are two-thirds busy.

## Bugs and failed runs

1. **Key generation's burst can depose three leaders running.** In three runs the log stopped for 800 to 875. In the two examined, each successor proposed about 500 kB at once, and failed too.
2. **Beside a lost provider, one voter's giving up deposed a live leader.** That gap of 1,183 made the first run's wait.
3. **Stand-ins keep resigning to a slow first leader,** who fails again. Each round left gaps of about 400 and 730.
4. **Rule 2 decays.** After a loss, every team held a southern member that must wait. We infer that rule 3's lasting strikes outrank distance.
5. **Overload is still unfair:** one request waited 95 s.
6. **Two runs were spoilt,** as the ledger's machine lost 5 of its 8 vCPUs. All on (east) gave **8,843** and 102 s; all off (west), 3,074 and 81 s. We replaced it and repeated both. The new one lost over 2 in the east's run and the west's second.

## Switches

The prototypes' patch applies to `3cf1f59e`. It was built only with the tracer. Set these for every process:

    LOG_TRIAL=term=1048576,serve=3000,watch=75,demand,ahead=8,pace=25,adapt
    TRIAL_ASK=1 TRIAL_COVER=1 TRIAL_BACK=1 CUSTODY_TRIAL=rest=0
    TRIAL_EARLY=s4,s9,…,s5,s10,…   # Asia, then the south
    TRIAL_PACE=4 TRIAL_GAP=85      # signing rule 4

Stand-ins serve 3 s, as in the prototype's runs, not the design's 10.
