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

