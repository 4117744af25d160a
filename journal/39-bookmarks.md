# Bookmarks: a new node starts from a file that its operator has fetched, and a gateway says what it lacks

## The problem

A wiped signer read the whole log to learn whose snapshot to believe, and a wiped gateway and every operator's command replayed it. A year's log takes hours. Once volume 0 is pruned and the founders' replicas
are gone, the genesis file does not even say where the log is. Someone must name something recent, as in every system whose validators change. The question was who, and where.

## Options

| The recent thing is | Why not |
|---|---|
| a checkpoint and a key in each node's configuration (`trust.recent`, until `3f5f419`) | commands have no configuration. Sources delete that snapshot within minutes, so the setting worked once. It was one of four kinds of trust |
| only the active key, in the configuration | it would work unattended, until the key retired. Then its old holders and one lying source could give a wiped node any state, and nobody would have touched the file |
| what `f + 1` of today's replicas say | the node must know today's replicas first, and they would become the judges of balances |
| **a verified snapshot, in a folder beside the genesis file** | chosen |

The operator names the key once, at the moment when it is known to be active, and [the same proof as before](17-trusting-a-snapshot.md#what-failed-a-name-is-not-a-signature) is checked then. What is kept is a true state, and that never becomes false.
A node treats it as it treats genesis, and works out the committees from there. So an old bookmark costs time and never safety, and the setting `trust` is gone.

## A gateway without the past

The dangerous answer is `expired`, [said of a request that was paid](22-gateway-index.md). No request is decided while its id is more than 2 s ahead of the log's clock. So a gateway has every decision on an id that is later than its bookmark's
time plus 2 s, and answers those as before. For an earlier id that it does not find, it says 503 `archived`, unless the state shows that the request can still be decided. `custody log find` gives the true answer from the log.

A wiped gateway does not fetch a snapshot by itself, although a signer does. It would silently trade its history for a few seconds, and all gateways could do so at once. That is for the operator to choose.

Two things were not obvious. Deposits were numbered from 1, which a late gateway cannot know, so a cursor from another gateway would have skipped some. They are now numbered by their place in the log. And a held deposit can be released
years later, so a new index starts with those that the state holds.

## How long a start takes

A devnet with 2 million depositors, 40,000 coins and 960,000 withdrawals on its log, at `ccf9f50`. All its nodes shared four cores of an AMD EPYC, on a host with a load average of 75. The time runs from the start of a wiped node until `/readyz` says so.

| | Without a bookmark, one run | With a fresh one, three runs |
|---|---|---|
| gateway | 14.9 s | 1.7, 1.5, 1.9 s |
| signer | 2.1 s | 1.6, 1.2, 1.9 s |

`custody log bookmark` took 0.6 s, for 32 MB over loopback. With it, a node reads only the blocks since that snapshot, which is a few `snapshot_interval`s at most. We have not run an older federation than this.

## Does it still stand?

Yes. A new node is quick only if its operator runs the command first. For some minutes after an activation, the new key has signed no snapshot, and the command says so. `log find` replays from the last bookmark before the request, or
from genesis, so it is slow for those who keep no old bookmarks.
