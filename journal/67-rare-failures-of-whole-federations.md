# Rare failures in the tests of whole federations

Two runs of CI had each failed by one rare test. We looked for more in `cluster`, `gateway`, `ledger`, `operating`, the upgrades and the quick tests.

| Method | Found |
|---|---|
| Logging how much of its 180 s each wait takes, and repeating the test with an outlier | [Bug 220](bugs/220-replicas-took-turns-to-rest.md). No plain run had failed by it |
| Repeating short tests | [Bug 221](bugs/221-an-answered-request-counted-twice.md) |
| Reading every test | Two races, which we never saw and did not stage. Scenarios compared an audit's epochs with the gateway's, although a bequest could end between the two reads. A sponsor's gauge could show a trouble just before its log did |
| Freezing each process for 0.1 to 0.9 s, about every 8 s | No fault. `cluster` passed. In `gateway` one plain read got `503 catching_up`. Two tests of `operating` lost a node when our own shell ended, one by SIGHUP and the other most likely so |
| Pausing single threads for up to 0.1 s | Nothing, in 30 tests of cuts, restarts and volumes |

Without such pauses, on several commits and a shared host, all of these passed before the two fixes:

| Suite | Whole runs |
|---|---|
| `cluster` | 2, and 54 of its tests once more |
| `gateway` | 3 |
| `operating`, with the lab's binary | 4 |
| `ledger` | 13 |
| the upgrade from the last release; to the next | 12; 4 |
| the quick tests of the crates that use clocks or sockets | 7 |

So few runs cannot rule out a test that fails once in fifty. We gave up a first run, with 14 devnets on about three processors, after one test had timed out.

## Thin margins that we left

- **Many tests read a gateway once, and fail on a 503.** A gateway gives that if it cannot show the present within 3 s. With ten devnets on eight shared processors the slowest such read took 1.3 s.
- **A stream of openings slows settlement.** Each step of the watched addresses has members read the unsettled blocks again. With steps of 4 and four blocks a second, one wait in
  `numbered_addresses_pass_the_checker…` took 101 s on that host, and 25 s in a later run.
- Two tests of cuts wait until a log has grown, by three volumes or to another branch's height. They took up to 51 and 40 s, and the first took 104 s with frozen processes.

## Wrong guesses

We first put the slow rest down to load, since six runs on a quieter host were quick. Two of the ten copies were then still running, and we read their failures only a quarter of an hour later.
We also suspected the patience of 1 s in the tests of lying gateways, and the committee that parallel commands remember. By reading, neither is a race.
