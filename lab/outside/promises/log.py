"""What docs/protocol.md and docs/architecture.md promise of the log, beside its certificates."""

from collections import defaultdict
from itertools import pairwise

import bulletin

CLAUSES = {
    "heads": "a replica's head is signed over our challenge, certified, and still on the log after all faults",
    "clock": "the log's clock never goes back within a volume, and was at most a second ahead of ours",
    "snapshots": "all members who named a position's snapshot gave the same name, restarted and wiped ones too",
    "checkpoint": "a checkpoint counted as signed once a threshold of the active committee had named it",
}

MAX_SKEW_MS = 1_000


def check(facts):
    for row in facts.rows["head"]:
        key, challenge = bytes.fromhex(row["key"]), bytes.fromhex(row["challenge"])
        number, volume = next(each for each in enumerate(facts.volumes) if each[1].namespace.hex() == row["namespace"])
        head = bulletin.read_head(row["hex"], challenge, key, volume.namespace, volume.replicas)
        is_void = facts.volume_at(volume.base + head.height) > number
        block = head.height and not is_void and facts.log.get(volume.base + head.height)
        yield "heads", head.sound and (not head.height or is_void or block and block.hash == head.hash), row
        if block:
            yield "clock", block.stamp <= row["received"] + MAX_SKEW_MS, row
    for (_, before), (position, block) in pairwise(facts.log.items()):
        yield "clock", before.stamp <= block.stamp or block.height == 1, position

    named = defaultdict(list)
    for entry in facts.entries["checkpoint"]:
        named[entry.checkpoint["position"]].append(entry)
    for position, entries in named.items():
        yield "snapshots", all(entry.checkpoint == entries[0].checkpoint for entry in entries), position
    for event in facts.happened("checkpoint_signed"):
        checkpoint, position = event["checkpoint"], event["position"]
        entries = (entry for entry in named[checkpoint["position"]] if entry.position <= position)
        authors = {entry.author for entry in entries if entry.checkpoint == checkpoint}
        # A block that activates a key has entries on both sides of that.
        yield "checkpoint", any(is_threshold(facts, authors, at) for at in (position - 1, position)), event


def is_threshold(facts, authors, position):
    committee = facts.committee(facts.ceremony_of(facts.epoch_at(position)["epoch"]))
    return sum(card["identity"] in authors for card in committee["members"]) >= committee["threshold"]
