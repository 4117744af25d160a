"""The old log can be archived, pruned and forgotten, and no answer changes."""

import bulletin

from .withdrawals import outcome

CLAUSES = {
    "whole": "the archive holds each finished volume to its end, under that volume's certificates",
    "pruned": "a replica pruned nothing while there was no archive, and then only what that holds",
    "recalled": "a gateway that starts from a bookmark gave each request its answer, or `archived` if it is that old",
    "found": "`log find` gave the fate of an early request, from the archive",
}


def check(facts):
    files = facts.rows["archived"]
    yield "whole", len(files) == len(facts.volumes) - 1, len(files)
    for row, volume, following in zip(files, facts.volumes, facts.volumes[1:]):
        (part,) = bulletin.parts(bytes.fromhex(row["hex"]))
        blocks = list(bulletin.read_records(part, volume.replicas))
        ends = [block.hash for block in blocks if volume.base + block.height == following.base]
        yield "whole", all(block.sound for block in blocks) and ends == [facts.log[following.base].hash], volume.base
    for row in facts.rows["pruning"]:
        yield "pruned", row["first_kept"] == row["archived"] > max(row["pruned"], default=-1), row
    for row in facts.rows["recalled"]:
        request, told = facts.requests[row["request"]], outcome(facts.decisions[row["request"]][0])
        is_old = facts.time_of(request) <= facts.log[row["bookmarked"]].time + 2_000
        yield "recalled", outcome(row) == told or is_old and outcome(row) == (503, "archived", None), (request, row)
    for row in facts.rows["found"]:
        request, told = facts.requests[row["request"]], facts.decisions[row["request"]][0]
        if told["status"] in (200, 422):
            decision = row["out"] and row["out"]["decision"] or {"request": request, "reason": "expired"}
            found = decision["request"]["id"], decision.get("reason"), decision.get("sequence")
            yield "found", row["out"] and found == (request["id"], *outcome(told)[1:]), (row, told)
