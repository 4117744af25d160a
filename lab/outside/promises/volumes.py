"""Amendments and releases take a threshold of custodians, and do what was voted.

`bulletin.read_export` works out each volume's namespace and replicas, so `keys.certified` covers the seams.
"""

from bulletin import is_signed

CLAUSES = {
    "carried": "a volume ends, and a release credits, with the block that holds a threshold's last approval, and new replicas have signed",
    "amended": "`status` and `replicas` showed the volume, the parameters and the replicas of the amendments until then",
    "released": "a release credited each held deposit that it lists, once, and no other was released",
}


def check(facts):
    proposals = facts.entries["rotate"] + facts.entries["amend"] + facts.entries["release"]
    for number, volume in enumerate(facts.volumes[1:]):
        amendment = volume.proposal.amendment
        same = (each for each in proposals if getattr(each, "amendment", None) == amendment)
        is_carried = any(is_completed(facts, each, volume.base) for each in same)
        yield "carried", is_carried and amendment.volume == number, volume.base
        yield "carried", has_replicas_signatures(amendment, facts.volumes[number]), volume.base
    for position in {position for position, _ in facts.releases.values()}:
        yield "carried", any(is_completed(facts, each, position) for each in facts.entries["release"]), position

    for status in (row["body"] for row in facts.reads("/v1/status")):
        due = facts.volume_at(status["position"] + 1), vars(facts.params_at(status["position"] + 1))
        yield "amended", (status["volume"], status["params"]) == due, status
    for row in facts.reads("/v1/replicas"):  # They are read after the last amendment.
        listed = [(each["name"], each["address"]) for each in row["body"]["items"]]
        voted = [(each["name"], each["client_address"]) for each in facts.volumes[-1].proposal.amendment.replicas]
        yield "amended", listed == voted, (listed, voted)

    held = {(each["txid"], each["vout"]) for each in facts.deposits if each["status"] == "held"}
    due = sorted(("{}:{}".format(*coin), *release) for coin, release in facts.releases.items() if coin in held)
    events = facts.happened("deposit_released")
    told = [(event["deposit"]["outpoint"], event["position"], event["account"]) for event in events]
    yield "released", sorted(told) == due and len(due) == len(facts.releases) > 1, (told, due)


def is_completed(facts, proposal, position):
    committee = facts.committee(facts.ceremony_of(facts.epoch_at(position)["epoch"]))
    votes = [vote for vote in facts.entries[proposal.kind] + facts.entries["approve"] if vote.motion == proposal.motion]

    def count(until):
        voters = {vote.author for vote in votes if vote.position <= until}
        return sum(card["custodian"] in voters for card in committee["members"])

    return count(position - 1) < committee["threshold"] <= count(position)


def has_replicas_signatures(amendment, ended):
    keys = [bytes.fromhex(replica["key"]) for replica in amendment.replicas]
    bears_fewer = (len(keys) - 1) // 3 < (len(ended.replicas) - 1) // 3
    due = [key for key in keys if bears_fewer or key not in ended.replicas]
    message = b"\x36bulletin/v1/" + ended.namespace + b"_AMENDMENT" + amendment.digest
    signed = zip(due, amendment.signatures)
    return len(due) == len(amendment.signatures) and all(is_signed(key, message, each) for key, each in signed)
