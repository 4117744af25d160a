"""A record, indexed. What comes from the ledger or the log is read by our own code; the rest are claims."""

from bisect import bisect_right
from collections import defaultdict
from functools import cached_property
from itertools import groupby, product
from types import SimpleNamespace

import memos
import numbered
from record import HOOK, Record, still_left

# The position of what did not happen.
NEVER = 2**62


def is_sponsor(user):
    return user[0] == "p" and user[1:].isdigit()


class Facts(Record):
    def __init__(self, rows):
        super().__init__(rows)
        self.opening, self.profile, self.is_attached = (self.setup[key] for key in ("opening", "profile", "attached"))
        self.judges_ends_by_size = self.profile == "rounds"
        self.params = SimpleNamespace(**self.genesis["params"])
        self.events = self.rows["events"][0]["items"]
        self.epochs, self.ceremonies = (self.last(f"/v1/{name}")["items"] for name in ("epochs", "ceremonies"))
        self.epoch_of, self.number_of = {}, {}
        for epoch, number in product(self.epochs, range(numbered.WATCHED + 1)):
            script = numbered.script_at(epoch["group_key"], number)
            self.epoch_of[script], self.number_of[script] = epoch, number

    def last(self, path):
        return self.reads(path)[-1]["body"]

    def happened(self, kind):
        return [event for event in self.events if event["type"] == kind]

    def span(self, name):
        return next(row for row in self.rows["span"] if row["name"] == name)

    def epoch_at(self, position):
        return [epoch for epoch in self.epochs if epoch["activated_at"] <= position][-1]

    @staticmethod
    def payee_of(request):
        """None for a withdrawal."""
        return request["script"][10:] if request["script"].startswith("6a234c4c01") else None

    def volume_at(self, position):
        """The number of the volume that holds this block. What is read after a block is of the next one's."""
        return sum(volume.base < position for volume in self.volumes[1:])

    def params_at(self, position):
        amendments = (each.proposal.amendment for each in self.volumes[1:] if each.proposal and each.base < position)
        changes = {name: value for amendment in amendments for name, value in amendment.params.items()}
        return SimpleNamespace(**vars(self.params) | changes)

    def committee(self, ceremony):
        """Its cards, from the genesis file or from its proposal on the log."""
        return self.genesis["committee"] if ceremony["epoch"] == 0 else self.proposal(ceremony).committee

    def proposal(self, ceremony):
        motion = next(each for each in self.happened("motion_carried") if each["position"] == ceremony["started_at"])
        return next(entry for entry in self.entries["rotate"] if entry.motion.hex() == motion["motion"])

    def ceremony_of(self, epoch):
        return next(each for each in self.ceremonies if (each["epoch"], each["phase"]) == (epoch, "activated"))

    def parent_of(self, child):
        """The transaction whose hook this one spends, if any."""
        return next((self.seen[coin[0]] for coin in child.inputs if self.outputs[coin] == HOOK), None)

    @cached_property
    def children(self):
        """For each transaction, the sponsors' children that the ledger took, each with its time."""
        children = defaultdict(list)
        for row, child in self.submitted:
            if row["accepted"] and is_sponsor(row["user"]) and (parent := self.parent_of(child)):
                children[parent.txid].append((child, row["unix_us"] / 1000))
        return children

    @cached_property
    def signed(self):
        """Each distinct signed form of a transaction that spends our coins or that a signer sent, taken or not."""
        sent = ((row, each) for row, each in self.submitted if row["user"] not in ("faucet", "user"))
        forms = {id(each): each for row, each in sent if not is_sponsor(row["user"])}
        return list(
            (forms | {id(each): each for _, each in self.submitted + self.mined if self.is_ours(each)}).values()
        )

    @cached_property
    def taken(self):
        """Our transactions, each with the time at which the ledger first took it, in that order."""
        taken = {}
        for row, transaction in self.submitted:
            if row["accepted"] and self.is_ours(transaction):
                taken.setdefault(transaction.txid, (transaction, row["unix_us"] / 1000))
        return taken

    @cached_property
    def payments(self):
        """All that ever left the federation but hooks, in order. Parts that the ledger took in a row are one payment,
        with the place of the last and the time of the slowest."""
        outputs = [
            SimpleNamespace(txid=txid, vout=vout, amount=amount, script=script.hex(), time=time)
            for txid, (transaction, time) in self.taken.items()
            for vout, (amount, script) in enumerate(transaction.outputs[: -1 if transaction.outputs[-1] == HOOK else None])
            if script not in self.epoch_of
        ]
        numbers, payments = {plan["txid"]: plan["number"] for plan in self.plans}, []
        in_parts = {plan["txid"] for plan in self.plans if plan["part"]}

        def withdrawal(output):
            return (self.turns[output.txid], output.script) if output.txid in in_parts else (output.txid, output.vout)

        for _, group in groupby(outputs, withdrawal):
            parts = sorted(group, key=lambda part: numbers.get(part.txid, 0))
            whole = {"amount": sum(part.amount for part in parts), "time": max(part.time for part in parts)}
            payments.append(SimpleNamespace(**vars(parts[-1]) | whole, parts=parts))
        return payments

    @cached_property
    def turns(self):
        """For each payout, the number of the first of its turn."""
        payouts = (plan for plan in self.plans if plan["payments"])
        return {plan["txid"]: plan["number"] - (plan["part"] or {"index": 0})["index"] for plan in payouts}

    @cached_property
    def settled_at(self):
        return {event["height"]: event["position"] for event in self.happened("block_settled")}

    @cached_property
    def retired_at(self):
        return {event["epoch"]: event["position"] for event in self.happened("retired")}

    def settlement_of(self, txid):
        return self.settled_at.get(self.mined_at.get(txid), NEVER)

    def time_mined(self, txid):
        height = self.mined_at.get(txid)
        return max((row["sent"] for row in self.rows["mined"] if row["height"] == height), default=NEVER)

    @cached_property
    def plans(self):
        return [event["transaction"] for event in self.happened("planned")]

    @cached_property
    def planned_at(self):
        return {event["transaction"]["txid"]: event["position"] for event in self.happened("planned")}

    @cached_property
    def held(self):
        """The held coins that are kept apart. One that lacks only a memo is an ordinary coin, as a move's outputs are."""
        held = (each for each in self.deposits if each["status"] == "held")
        least = self.params.min_deposit
        return {(each["txid"], each["vout"]) for each in held if each["reason"] not in memos.UNOWNED or each["amount"] < least}

    @cached_property
    def spent_at(self):
        return {coin: height for height, transaction in self.mined for coin in transaction.inputs}

    @cached_property
    def settled_coins(self):
        """Without those that were left as not worth their fee, and charged to the reserve."""
        left = still_left(self.events)
        coins = {coin: output for coin, output in self.coins.items() if "{}:{}".format(*coin) not in left}
        return {coin: output for coin, output in coins.items() if self.settlement_of(coin[0]) < NEVER}

    @cached_property
    def unspent(self):
        coins = self.settled_coins.items()
        return sum(amount for coin, (amount, _) in coins if self.spent_at.get(coin) not in self.settled_at)

    @cached_property
    def highest_tips(self):
        rows, tips = self.rows["mined"], []
        for row in rows:
            tips.append(max([row["height"], *tips[-1:]]))
        return [row["sent"] for row in rows], tips

    def highest_tip(self, time):
        """No block above this had been asked for by then."""
        times, tips = self.highest_tips
        return tips[bisect_right(times, time) - 1]

    @cached_property
    def deposit_fees(self):
        """With prices on, fees are claims, which `promises/prices.py` works out again."""
        settled = (event["deposit"] for kind in ("deposit_credited", "deposit_held") for event in self.happened(kind))
        return {each["outpoint"]: each["fee"] for each in settled if self.params.fee_cover_percent}

    @cached_property
    def deposits(self):
        """What each settled deposit's fate must be, from the chain alone."""
        deposits, take_memos = [], {script for script, number in self.number_of.items() if not number}
        owner_of = {each["sequence"]: each["address"] for each in self.openings}
        openings = memos.Openings(self.events, self.entries["report"])
        for height, transaction in self.mined:
            if height not in self.settled_at or self.is_ours(transaction):
                continue
            owners = memos.owners([script for _, script in transaction.outputs], take_memos)
            for vout, (amount, script) in enumerate(transaction.outputs):
                if not (epoch := self.epoch_of.get(script)):
                    continue
                number = self.number_of[script]
                owner = owner_of.get(number) if openings.follows_opening(number, transaction.txid, height) else None
                memo, unowned = (owner, "no_memo") if number else owners[vout]
                reason = self.hold_reason(transaction, vout, height, memo, unowned)
                if reason or memo != "reserve":
                    place = {"txid": transaction.txid, "vout": vout, "epoch": epoch["epoch"], "number": number, "height": height}
                    fate = {"status": "held" if reason else "credited", "reason": reason}
                    money = {"amount": amount, "fee": self.deposit_fees.get(f"{transaction.txid}:{vout}", 0)}
                    deposits.append({**place, **fate, **money, "account": None if memo == "reserve" else memo})
        return deposits

    @cached_property
    def decisions(self):
        """For each request, the answers that claim to be for good."""
        decisions = [[] for _ in self.requests]
        for answer in self.rows["answer"]:
            if answer["status"] not in (0, 503):
                decisions[answer["request"]].append(answer)
        return decisions

    @cached_property
    def accepted(self):
        """Every withdrawal that got a 200, by its sequence number."""
        return [request for request in self.debits if not self.payee_of(request)]

    @cached_property
    def transfers(self):
        return [request for request in self.debits if self.payee_of(request)]

    @cached_property
    def openings(self):
        """Every request for an address that got a 200, by its number. Its `address` is the owner."""
        told = {row["id"]: row["body"] for row in self.rows["opened"] if row["status"] == 200}
        accepted = (request | told[request["id"]] for request in self.rows["opening"] if request["id"] in told)
        return sorted(accepted, key=lambda opening: opening["sequence"])

    @cached_property
    def releases(self):
        """The position and the account of each deposit that a carried motion has released."""
        carried = {event["motion"]: event["position"] for event in self.happened("motion_carried")}
        motions = (entry for entry in self.entries["release"] if entry.motion.hex() in carried)
        return {coin: (carried[each.motion.hex()], account) for each in motions for coin, account in each.credits}

    @cached_property
    def release_fees(self):
        """What each released deposit paid only then. These are claims too."""
        deposits = (event["deposit"] for event in self.happened("deposit_released"))
        fees = {each["outpoint"]: each["fee"] - self.deposit_fees.get(each["outpoint"], 0) for each in deposits}
        return {coin: fees.get("{}:{}".format(*coin), 0) for coin in self.releases}

    @cached_property
    def debits(self):
        accepted = []
        for number, answers in enumerate(self.decisions):
            if answer := next((answer for answer in answers if answer["status"] == 200), None):
                told = {key: answer["body"][key] for key in ("sequence", "position")}
                told["fee"] = answer["body"]["fee"] if self.params.fee_cover_percent else self.params.withdrawal_fee
                accepted.append({**self.requests[number], **told, "number": number, "told": answer["received"]})
        return sorted(accepted, key=lambda request: request["sequence"])

    @cached_property
    def places(self):
        """Each request's places on the log, as `(position, rank among all requests)`, by its signature."""
        places = defaultdict(list)
        for rank, entry in enumerate(self.entries["request"]):
            places[entry.entry_signature].append((entry.position, rank))
        return places

    def place(self, request, position):
        return next((place for place in self.places[request["signature"]] if place[0] == position), None)

    @cached_property
    def movements(self):
        """Each account's `(place, change)`. A block's deposits are credited after its requests are decided."""
        movements = defaultdict(list, {key: [((0, 0), amount)] for key, amount in self.opening.items()})
        for deposit in self.deposits:
            credit = deposit["amount"] - deposit["fee"]
            if deposit["status"] == "credited":
                movements[deposit["account"]].append(((self.settled_at[deposit["height"]], NEVER), credit))
            elif (coin := (deposit["txid"], deposit["vout"])) in self.releases:
                position, account = self.releases[coin]
                movements[account].append(((position, 0), credit - self.release_fees[coin]))
        for request in self.accepted + self.transfers + self.openings:
            place = self.place(request, request["position"]) or (request["position"], 0)
            movements[request["account"]].append((place, -request["amount"] - request["fee"]))
            if payee := self.payee_of(request):
                movements[payee].append((place, request["amount"]))
        return movements

    @cached_property
    def reserve_changes(self):
        """By position. Every output to us from outside that is no listed deposit is the reserve's."""
        listed = {(each["txid"], each["vout"]) for each in self.deposits}
        changes = defaultdict(int, {0: -sum(self.opening.values())})
        for (txid, vout), (amount, _) in self.coins.items():
            if txid not in self.taken and (txid, vout) not in listed:
                changes[self.settlement_of(txid)] += amount
        for request in self.accepted + self.transfers + self.openings:
            changes[request["position"]] += request["fee"]
        for deposit in self.deposits:
            changes[self.settled_at[deposit["height"]]] += deposit["fee"]
        for coin, (position, _) in self.releases.items():
            changes[position] += self.release_fees[coin]
        for txid, (transaction, _) in self.taken.items():
            changes[self.planned_at.get(txid, 0)] -= self.fee(transaction) + HOOK[0]
        for event in self.happened("coin_left"):
            changes[event["position"]] -= event["coin"]["amount"]
        for event in self.happened("coin_recovered"):
            changes[event["position"]] += event["coin"]["amount"]
        for event in self.happened("move_abandoned"):
            # Its cost was charged above only if the ledger took it.
            plan = next(plan for plan in self.plans if plan["txid"] == event["txid"])
            changes[self.planned_at[plan["txid"]]] -= 0 if plan["txid"] in self.taken else plan["fee"] + HOOK[0]
            changes[event["position"]] += plan["fee"] + HOOK[0]
        return changes

    def balance_before(self, account, place):
        return sum(change for at, change in self.movements[account] if at < place)

    @cached_property
    def seasonings(self):
        """Each account's `(position at which it was credited, position at which that became available, amount)`."""
        first_settled = {event["height"]: event["position"] for event in reversed(self.happened("block_settled"))}
        seasonings = defaultdict(list)
        for each in self.deposits:
            if each["status"] == "credited":
                seasoned = first_settled.get(each["height"] + self.params.seasoning_blocks, NEVER)
                credit = each["amount"] - each["fee"]
                seasonings[each["account"]].append((self.settled_at[each["height"]], seasoned, credit))
        return seasonings

    def young_credit(self, account, position):
        """For a request at this position, which is decided before its block settles anything."""
        return sum(amount for credited, seasoned, amount in self.seasonings[account] if credited < position <= seasoned)

    def balance_after(self, account, position):
        return self.balance_before(account, (position + 1, -1))
