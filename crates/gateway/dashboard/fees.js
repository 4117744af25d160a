// Transactions that are not being mined, and the sponsors that raise their fees.

import { coins, count, duration, empty, h, link, number, pill, prose, show, spread, words } from "./dom.js";

const SPONSORS = {
  ready: ["good", "ready"],
  low: ["warn", "wallet is low", "Pay the address that `custody sponsor address` prints."],
  not_ready: ["warn", "not ready", "It is behind the log or the ledger. Its `/readyz` says why."],
  unreachable: ["bad", "does not answer", "Its wallet is unknown. Start it, or mend this gateway's path to it."],
};

export function drawSponsors({ sponsors }) {
  const row = ({ name, state, balance, low_balance, spent, unhelped }) => {
    const [tone, label, advice] = SPONSORS[state];
    return h(
      "div.row",
      spread(h("span", h("b", name), " ", pill(tone, label)), balance !== null && h("b.amount", coins(balance))),
      balance !== null && h("small", `Low below ${coins(low_balance)} · has spent ${coins(spent)}`),
      unhelped > 0 && h("small.fault.bad", `It cannot help ${count(unhelped, "stuck transaction")}.`),
      advice && h("small", prose(advice)),
    );
  };
  const none = "This gateway watches no sponsor, so it cannot tell if any runs. Name them under `sponsors` in its configuration.";
  show("sponsors", sponsors.length ? sponsors.map(row) : empty(prose(none)));
}

export function drawStuck({ stuck, stuck_count }) {
  const row = ({ txid, purpose, payments, fee_rate_kvb, age_ms, evicted }) =>
    h(
      "div.row",
      spread(h("b.capital", words(purpose), payments.count > 0 && ` of ${count(payments.count, "withdrawal")}`), pill("warn", evicted ? "evicted" : "stuck")),
      link(txid),
      h("small", `Pays ${fee_rate_kvb / 1000} sat/vB · planned ${duration(age_ms)} ago`),
    );
  const more = stuck_count - stuck.length;
  show("stuck", stuck.length ? stuck.map(row) : empty("Nothing is stuck."), more > 0 && h("p.note", `And ${number(more)} more.`));
}
