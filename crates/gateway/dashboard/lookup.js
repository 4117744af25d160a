// The look-up. Its question lives in the page's URL, so it can be linked to, and it is asked again until another replaces it.

import { Poll, Problem, get } from "./api.js";
import { empty, h, number, prose, show } from "./dom.js";
import { RESULTS, statementTable } from "./results.js";

const RESULTS_PER_PAGE = 10;
const NEWEST_WITHDRAWALS = 3;
const ACCOUNT = /^(ll1[0-9a-z]{58}|[0-9a-f]{64})$/i;

export function enableLookup() {
  const [search, period, panel] = ["search", "period", "lookup"].map((id) => document.getElementById(id));
  const asked = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  let poll = null;
  const follow = () => {
    const question = asked();
    poll?.stop();
    [search.q.value, period.from.value, period.to.value] = [question.q ?? "", question.from ?? "", question.to ?? ""];
    [panel.hidden, period.hidden] = [!question.q, !question.from && !question.to];
    show("question", question.q);
    show("found", question.q && empty("Looking…"));
    if (!question.q) return;
    panel.focus();
    poll = new Poll(
      () => ask(question),
      (poll) => {
        if (poll.answer?.statement) period.hidden = false;
        draw(question, poll);
      },
    );
  };
  const onSubmit = (form, question) =>
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      location.hash = new URLSearchParams(question());
    });
  onSubmit(search, () => ({ q: search.q.value.trim() }));
  onSubmit(period, () => ({ q: asked().q, from: period.from.value, to: period.to.value }));
  addEventListener("hashchange", follow);
  follow();
}

async function ask({ q, from, to, after, line }) {
  // A deposit is written `txid:vout`.
  const term = q.replace(/^([0-9a-f]{64}):\d+$/i, "$1");
  const newest = () => get("withdrawals", { account: term, newest_first: true, limit: NEWEST_WITHDRAWALS, allow_old: true });
  let found;
  try {
    found = await get("search", { q: term, after, limit: RESULTS_PER_PAGE });
  } catch (error) {
    // A search needs the present, and an account's withdrawals can be had without it.
    const withdrawals = error.code === "catching_up" && ACCOUNT.test(term) && (await newest());
    if (withdrawals?.items?.length) return { withdrawals: { ...withdrawals, caught_up: false } };
    throw error;
  }
  const account = found.items[0]?.account?.account;
  if (!account) return { found };
  const lines = get(`accounts/${account}/statement`, { from, to, after: line, limit: RESULTS_PER_PAGE });
  const [withdrawals, statement] = await Promise.all([newest(), lines.catch((failure) => ({ failure }))]);
  return { found, withdrawals, statement };
}

function draw(question, { answer, failure, isSilent }) {
  if (!answer) return show("found", empty(isSilent ? explain(failure) : "Looking…"));
  const { found, withdrawals, statement } = answer;
  const isOld = isSilent || withdrawals?.caught_up === false || document.body.classList.contains("stale");
  const further = (page, cursor, label) =>
    page.items.length === RESULTS_PER_PAGE && h("p.note", h("a", { href: `#${new URLSearchParams({ ...question, [cursor]: page.next })}` }, label));
  show(
    "found",
    h("p.alarm.bad", isOld && [h("b", "This may be out of date. "), isSilent ? explain(failure) : "This gateway is not caught up."]),
    h(
      "div",
      found && [found.items.map(result), !found.items.length && nothing(question), !statement && lackedPast(found), further(found, "after", "More results")],
      withdrawals && h("div", h("h3.part", "Newest withdrawals"), newestWithdrawals(withdrawals)),
      statement && h("h3.part", "Statement"),
      statement?.failure && empty(explain(statement.failure)),
      statement?.items && h("div", statementTable(statement), lackedPast(statement), further(statement, "line", "Later lines")),
    ),
  );
}

const result = (item) => Object.entries(item).map(([kind, it]) => RESULTS[kind](it));

const explain = (failure) => (failure instanceof Problem ? prose(`The gateway says: ${failure.message.replace("`q`", "that")}.`) : "The gateway does not answer.");

const nothing = ({ after }) =>
  empty(after ? "There is nothing more." : "Nothing was found. A deposit is known only once its block has settled, and a request once it is decided.");

const lackedPast = ({ history_after }) =>
  history_after > 0 && h("p.note", `This gateway knows only what came after position ${number(history_after)}. Ask an older one for the rest.`);

/** An empty list means "none" only from a gateway that has both the past and the present. */
function newestWithdrawals(page) {
  const doubt = page.items.length < NEWEST_WITHDRAWALS && lackedPast(page);
  return [page.items.map(RESULTS.withdrawal), doubt || (page.caught_up && !page.items.length && empty("This account has made no withdrawal."))];
}
