# 182. Offers from the archive

## The problem

A replica that had joined later [offered](155-whoever-holds-offers.md) only the segments on its disk. Once it had pruned the one that a backup was in, restored replicas began a rival log beside it ([bug 641](bugs/641-former-replicas-began-a-rival-log.md)). A replica prunes only what its archive has, so the blocks were there.

## The rule

A replica also offers each verified file of its archive whose segment does not list it. In the others it is a witness, and answers from the file already. For a replica that stays, those segments are the ones before it joined, so their number does not grow.

It must show the last certificate within 2 s of a restored replica's start. Only the last option was built.

| Where that comes from | Verdict |
|---|---|
| Read the file when a replica wants it | Up to 2 GB, with no index. |
| A note beside each pruned segment | One more file to keep whole, and none for what earlier releases pruned. |
| **The file's last megabyte, once** | Chosen. The last frame is the one whose length reaches the end, and its certificate is checked. |

## What it leaves

A signer offers nothing that it has dropped. With 128 signers, each former address would get 512 calls a second for ever. And a new or emptied replica offers a file only once it has verified that, newest first.

`a_later_replica_gives_back_a_volume_that_it_has_pruned` empties the only former replica, and takes its archive away.
