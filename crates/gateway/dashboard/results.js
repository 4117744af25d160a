// What a look-up can find, each as a row of facts.

import { btc, coins, date, duration, empty, h, link, number, pill, short, spread, words } from "./dom.js";

const TONES = { accepted: "warn", broadcast: "busy", settled: "good", credited: "good", held: "warn", refused: "bad" };

/** The API's `status` never goes back, so it holds only while nothing else is said of the transaction. */
function standing({ status, orphaned, evicted, given_up }, ifLost) {
  if (given_up) return ["bad", "unpaid", "Its payout spends a deposit that is lost."];
  if (orphaned === "unknown") return ["bad", "in doubt", "The ledger has reorganised deeply. Until the custodians resume, nobody can tell whether its block stands."];
  if (orphaned) return ["bad", "orphaned", `A deep reorganisation has taken its block away. ${ifLost}`];
  if (evicted) return ["bad", "evicted", "The ledger has dropped its payout, which is sent again."];
  return [TONES[status], status];
}

function row(title, [tone, label, note], facts) {
  const known = facts.filter(([, value]) => value || value === 0);
  return h(
    "div.row",
    spread(h("b.capital", title), label && pill(tone, label)),
    note && h("small.fault.bad", note),
    h("dl", known.map(([name, value]) => [h("dt", name), h("dd.mono", value)])),
  );
}

const decision = (it) => [
  ["Id", link(it.id)],
  ["From", link(it.account)],
  ["Decided", date(it.decided_time)],
  ["Reason", it.reason && words(it.reason)],
  ["Sequence", it.sequence],
  ["Fee", coins(it.fee)],
];

function guarded({ frozen, paused, announced }) {
  if (frozen) return ["bad", "frozen", "One of its keys has stopped its payments, until the next change of policy."];
  if (paused) return ["bad", "paused", "The members have paused its payments."];
  return announced.length ? ["warn", `${announced.length} announced`] : [];
}

const policy = (it) => [
  ["Spender", it.spender],
  ["Daily limit", coins(it.daily_limit)],
  [`${it.quorum} of the approvers`, it.approvers.join(" ")],
  ["Delay", duration(1000 * it.delay_s)],
];

/** A control is a name, or an object with one field of that name. */
function asks({ amount, terms }) {
  const control = terms?.control;
  return control ? words(typeof control === "string" ? control : Object.keys(control)[0]) : `payment of ${coins(amount)}`;
}

export const RESULTS = {
  account: (it) =>
    row(`Account with ${coins(it.balance)}`, guarded(it), [
      ["Key", it.account],
      ["Available", coins(it.available)],
      ...(it.policy ? policy(it.policy) : []),
      ["Left of the limit", it.daily_limit_left !== null && coins(it.daily_limit_left)],
      ["Votes to pause", it.pause_votes.join(", ")],
      ["Used orders", it.used_orders.map(({ first, last }) => `${first} to ${last}`).join(", ")],
      ...it.announced.map(({ request, due_time }) => [`Due ${date(due_time)}`, [link(request.id), ` · ${asks(request)}`]]),
    ]),
  deposit: (it) =>
    row(`Deposit of ${coins(it.amount)}`, standing(it, it.status === "credited" ? "Its credit stands." : "It is still held."), [
      ["Output", link(`${it.txid}:${it.vout}`)],
      ["Account", it.account && link(it.account)],
      ["Held as", it.reason && words(it.reason) + (it.lost ? ", and lost: its key is forfeited, or its move abandoned" : "")],
      ["Address", `number ${it.number} of epoch ${it.epoch}`],
      ["Block", number(it.height)],
      ["Fee", coins(it.fee)],
      ["Proof", it.status === "credited" && h("a", { href: `v1/proof/deposits/${it.txid}/${it.vout}` }, "of its credit")],
    ]),
  withdrawal: (it) =>
    row(`Withdrawal of ${coins(it.amount)}`, standing(it, "It is unpaid until the same payout settles again."), [
      ...decision(it),
      ["To", it.address && link(it.address)],
      ["Output", !it.parts && it.txid && link(`${it.txid}:${it.vout}`)],
      ...(it.parts ?? []).map((part, index) => [`Part ${index + 1}`, [link(`${part.txid}:${part.vout}`), ` · ${coins(part.amount)} · ${standing(part)[1]}`]]),
      ["Block", it.height && number(it.height)],
    ]),
  transfer: (it) =>
    row(`Transfer of ${coins(it.amount)}`, [it.reason ? "bad" : "good", it.status], [...decision(it), ["To", link(it.to)]]),
  // An event is history. The withdrawals that were found with it show whether its block still stands.
  event: (it, withdrawals = []) => {
    const isSettling = it.type === "settled";
    const outputs = withdrawals.flatMap((one) => one.parts ?? [one]).filter(({ txid }) => isSettling && txid === it.transaction.txid);
    const isUndone = outputs.some(({ orphaned, height }) => orphaned === true || height !== it.height);
    const standing = isUndone ? ["bad", "undone", "A deep reorganisation took this block away. Each withdrawal shows how it stands now."] : [];
    return row(`On the log: ${isSettling ? "first settled" : words(it.type)}`, standing, [
      ["When", `${date(it.time)}, position ${number(it.position)}`],
      ["Block", isSettling && number(it.height)],
      ["Amount", it.deposit && coins(it.deposit.amount)],
      ["Output", it.deposit && link(it.deposit.outpoint)],
      ["Request", it.request?.terms && [link(it.request.account), ` · ${asks(it.request)}`]],
      ...(it.request?.terms?.control?.policy ? policy(it.request.terms.control.policy) : []),
    ]);
  },
};

export function statementTable({ items, opening_balance, closing_balance }) {
  if (!items.length) return empty(`There are no lines here. The balance stayed at ${coins(closing_balance)}.`);
  const columns = ["Time", "What", "Amount", "Fee", "Balance"];
  const cells = (...values) => h("tr", values.map((value, index) => h("td", { "data-label": columns[index] }, value)));
  const line = ({ time, kind, reference, amount, fee, balance }) =>
    cells(date(time), h("span", `${words(kind)} `, reference && link(reference, short(reference))), (amount > 0 ? "+" : "") + btc(amount), btc(fee), btc(balance));
  return h(
    "table",
    h("caption", `Oldest first, in BTC: from ${btc(opening_balance)} to ${btc(closing_balance)}`),
    h("thead", h("tr", columns.map((name) => h("th", { scope: "col" }, name)))),
    h("tbody", items.map(line)),
  );
}
