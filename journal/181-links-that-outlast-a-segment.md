# 181. Links that outlast a segment

## The problem

Each segment had links of its own. At its end all were torn down and dialled again. A replica turned away a peer that had come to the new segment first, and that peer then paused for a view's timeout. Under a lasting run a segment is full every hour.

## The design

The links last while the replicas stay the same, and each message ends with 8 bytes of its segment's namespace. A replica keeps each peer's last 32 messages for other segments, so the leader's first proposal is there when it arrives. One that comes to a segment says so with an empty message. That wakes a resting log, as a new link does.

A spare runs the same links with no peers, which deletes its own way of answering rings.

| Option | Verdict |
|---|---|
| One set of links for any replicas | Not built. Its queues would be sized for 31 replicas, and a liar can fill those. An amendment of the replicas is rare. |
| Drop early messages, and have them repeated | Not built. It costs a round trip at every end. |
| Order the next segment's first block ahead | Not built. Its namespace commits to the last block, which only a follower can tell. So one round of votes is the limit. |

## Measured

`bench handover --network providers --signers 5 --steady 30 --rate 100 --set volume_bytes=300000`, with seven replicas and four or five ends in a run. Cells are the longest times without a final block, in ms, one for each end that we could tell. **All 30 processes shared four cores of a host with a load of 160 to 260,** and the later build was not a release build. So these are upper bounds, and we have no figure from a quiet host or a slow disk.

| | Three runs, the last two in turn | Acknowledged, p99 |
|---|---|---|
| links for each segment | 3,224, 2,999, 2,765, 2,302; 3,390, 3,216, 1,970, 1,881; 5,005, 3,156, 3,009, 1,947 | 3,570; 3,609; 5,356 |
| links that last | 302, 224, 194, 167, 147; 253, 231, 229, 219, 206; 314, 214, 168, 158, 138 | 671; 701; 654 |

The median is 214 ms, against a target of 200. The leader's first proposal came within 95 ms of the last final block, and the rest is the round of votes. Without delays the old links cost only 100 to 125 ms, which is why no test had shown this.

## What is left

Each segment begins with the first replica as its leader, and forgets what it knew of the others. While that one is down, each end costs a change of leader too. We estimate 800 ms, and have not measured it. The next segment could start from the last one's objections.
