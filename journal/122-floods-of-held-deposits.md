# 122. Floods of held deposits

**Problem.** Anyone can make held deposits. With 400,000 of 5,000 sat, an outside measurement had a handover take 110 to 125 s in place of 14 to 16. About 2,400 moves were pending at once, and sweeps are signed and mined after what was planned before them. One overview took 320 ms, since the books passed over all deposits several times.

## How many moves may be pending

| Option | Verdict |
|---|---|
| Small moves start once the old key has retired | Not built. A handover can wait a week for cheap fees, and one held deposit would wait with it. |
| Moves share the sweep's window | Not built. They would still take the ledger from it, and moves that nobody can sign would close the window for good. |
| One room for all keys | Not built. A key whose holders have left would fill it. |
| A room for each key: a block, or an eighth of one during a handover | Chosen. Valuable coins may fill two blocks, so that no flood of small ones holds them up. |

The same script then gave 16 s against 14 s, with at most 166 pending transactions, and a wait of 299 ms against 116. That is one run of a development build, on three processors of a busy host. Moving them all now takes longer: a block of moves for each settlement, or about 17,000 deposits.

**Cost.** A key's small moves wait while a block of earlier ones is stuck. A flood to each of many old keys gets a room for each.

## No pass over them all

The set of coins to move was one for all keys, was part of the snapshot, and was rebuilt at each activation. With a bounded room, a dead key's coins would have stayed at its top and hidden all others. It is now an index by key, which no snapshot holds. Beside it are sums by key, the deposits by the transactions that carry them, and the late ones that a standing order could release.

The books, what is missing or frozen, and each settled block now use those. A test counts the steps with ten times the deposits.

**Passes that are left.** A start builds the index, and so does an amendment of `min_deposit`. A snapshot writes every deposit and coin. A rewind passes over all free coins. Each settled block passes over the coins under frozen keys, and a gateway's alarm `deposits_stranded` over all held deposits.

## Tests that needed a flood of moves

Three tests made over a hundred moves pending with small blocks, which the room now prevents. They make as many by paying one coin in each block, or by paying five silent keys, and assert the same.
