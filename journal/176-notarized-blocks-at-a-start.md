# 176. Notarized blocks at a start

## The problem

[Bug 640](bugs/640-a-voter-without-the-certificate.md): a replica has voted to finalize a block, and never got the certificate. The block is confirmed, and all who had the certificate lose their disks. That replica's head does not name it, so the others go on without it. With a leader that proposes ahead, 13 blocks could go so.

[Entry 110](110-a-replica-speaks-for-its-whole-disk.md) had two objections to naming notarized blocks: an engine cannot start from one, and a liar could withhold its body.

## The design

- The journal gets each notarization before the vote to finalize its block leaves.
- A witness counts as heard only once it has also handed over its chain of such blocks, **with their bodies,** and signed that this was all. A liar can give a whole chain or none.
- The engine starts from the newest certificate as before. Its first messages are the notarizations of the unbroken chain that ends in the latest view. Anyone may send an engine those at any time, so this adds nothing to what safety rests on.
- The replica gives no term up until its engine has left that view. So no nullification covers those blocks, and not even a lying leader can leave them out. It leads in none of the terms in which it may have proposed them.

It asks a witness at first, and then whenever that one's head has not moved. In a growing log every answer would else bring the blocks in flight again.

| Option | Verdict |
|---|---|
| Put the chain in the head | Every reader asks for heads, and their signed form is public |
| Have the next leader propose those blocks again | A block's hash names no view, so that works. But voters need a lock, a rule to release it, and an exception for old timestamps. The engine has all that |
| Leave it to the witness's engine | It repeats only its last notarization, and only once it votes and has given up. By then the others may have gone on |

Only the chosen one was built.

## What is left

A block is still lost if no replica that kept its disk has seen its notarization, or if that replica lacks an earlier block that all others have lost too.
