// The look-up. Its question lives in the page's URL, so it can be linked to, and it is asked again until another replaces it.

import { Poll, Problem, get } from "./api.js";
import { empty, h, number, prose, show } from "./dom.js";
import { RESULTS, statementTable } from "./results.js";

const RESULTS_PER_PAGE = 10;
const NEWEST_WITHDRAWALS = 3;
const DEPOSITS_READ = 1000;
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

/** A page, with `hasMore`. Only the next one can tell whether a full page is the last. */
async function pageOf(path, query) {
  const page = await get(path, query);
  const next = page.items.length === query.limit && (await get(path, { ...query, after: page.next, limit: 1 }));
  return { ...page, hasMore: next && next.items.length > 0 };
}

/** All that is known of one output. A search takes only its txid. */
async function output(txid, vout) {
  const isAt = (it) => it.txid?.toLowerCase() === txid.toLowerCase() && it.vout === vout;
  const isMeant = ({ deposit, withdrawal, event }) =>
    [deposit, withdrawal, ...(withdrawal?.parts ?? [])].some((it) => it && isAt(it)) || event?.deposit?.outpoint === `${txid.toLowerCase()}:${vout}`;
  for (let after; ; ) {
    const page = await get("search", { q: txid, after, limit: DEPOSITS_READ });
    const items = page.items.filter(isMeant);
    if (items.length || page.items.length < DEPOSITS_READ) return { ...page, items };
    after = page.next;
  }
}

async function ask({ q, from, to, after, line, older, later }) {
  // A deposit is written `txid:vout`.
  const [, term = q, vout] = q.match(/^([0-9a-f]{64}):(\d+)$/i) ?? [];
  if (vout) return { found: await output(term, Number(vout)) };
  const newest = () => pageOf("withdrawals", { account: term, after: older, newest_first: true, limit: NEWEST_WITHDRAWALS, allow_old: true });
  let found;
  try {
    found = await pageOf("search", { q: term, after, limit: RESULTS_PER_PAGE });
  } catch (error) {
    // A search needs the present, and an account's withdrawals can be had without it.
    const withdrawals = error.code === "catching_up" && ACCOUNT.test(term) && (await newest());
    if (withdrawals?.items?.length) return { withdrawals: { ...withdrawals, caught_up: false } };
    throw error;
  }
  const account = found.items[0]?.account?.account;
  const ofAccount = () => pageOf("deposits", { account: term, limit: DEPOSITS_READ }).catch((failure) => ({ failure }));
  // An account whose deposits are all held has no balance to be found by.
  if (!account) return { found, deposits: !found.items.length && !after && ACCOUNT.test(term) && (await ofAccount()) };
  const lines = pageOf(`accounts/${account}/statement`, { from, to, after: line, limit: RESULTS_PER_PAGE });
  const undone = pageOf("withdrawals", { account, unpaid: true, limit: RESULTS_PER_PAGE, after: later, allow_old: true });
  const [withdrawals, unpaid, deposits, statement] = await Promise.all([newest(), undone, ofAccount(), lines.catch((failure) => ({ failure }))]);
  return { found, withdrawals, unpaid, deposits, statement };
}

function draw(question, { answer, failure, isSilent }) {
  if (!answer) return show("found", empty(isSilent ? explain(failure) : "Looking…"));
  const { found, withdrawals, unpaid, deposits, statement } = answer;
  const paid = found?.items.flatMap((item) => item.withdrawal ?? []);
  const isOld = isSilent || withdrawals?.caught_up === false || document.body.classList.contains("stale");
  const further = (page, cursor, label) =>
    page.hasMore && h("p.note", h("a", { href: `#${new URLSearchParams({ ...question, [cursor]: page.next })}` }, label));
  show(
    "found",
    h("p.alarm.bad", isOld && [h("b", "This may be out of date. "), isSilent ? explain(failure) : "This gateway is not caught up."]),
    h(
      "div",
      found && [found.items.map((item) => result(item, paid)), !found.items.length && !deposits?.items?.length && nothing(question), !statement && lackedPast(found), further(found, "after", "More results")],
      deposits && doubtfulDeposits(deposits, Boolean(statement)),
      unpaid?.items.length > 0 &&
        h("div", h("h3.part", "Unpaid since a reorganisation"), unpaid.items.map(RESULTS.withdrawal), further(unpaid, "later", "More unpaid ones")),
      withdrawals &&
        h("div", h("h3.part", question.older ? "Older withdrawals" : "Newest withdrawals"), newestWithdrawals(withdrawals), further(withdrawals, "older", "Older withdrawals")),
      statement && h("h3.part", "Statement"),
      statement?.failure && empty(explain(statement.failure)),
      statement?.items && h("div", statementTable(statement), lackedPast(statement), further(statement, "line", "Later lines")),
    ),
  );
}

const result = (item, withdrawals) => Object.entries(item).map(([kind, it]) => RESULTS[kind](it, withdrawals));

function explain(failure) {
  if (!(failure instanceof Problem)) return "The gateway does not answer.";
  // The gateway's own words are for a client that withdraws.
  if (failure.code === "catching_up") return "This gateway cannot look that up now, since it lacks the present. The verdict says why.";
  return prose(`The gateway says: ${failure.message.replace("`q`", "that")}.`);
}

/** A statement shows neither that a deposit is held, nor that its block is lost. */
function doubtfulDeposits({ items, hasMore, failure }, isAccount) {
  if (failure) return isAccount && empty(["Its deposits are unknown. ", explain(failure)]);
  const doubtful = items.filter(({ status, orphaned }) => status === "held" || orphaned === true);
  const rest = hasMore && h("p.note", `Only its first ${number(DEPOSITS_READ)} deposits were looked at. Look up a later one by its txid.`);
  const halt = items.some(({ orphaned }) => orphaned === "unknown") && h("p.fault.bad", "Its deposits are in doubt: the ledger has reorganised deeply, and the custodians have yet to say which blocks are lost.");
  return (doubtful.length > 0 || rest || halt) && h("div", h("h3.part", "Held and orphaned deposits"), halt, doubtful.map(RESULTS.deposit), rest);
}

const nothing = ({ after }) =>
  empty(after ? "There is nothing more." : "Nothing was found. A deposit is known only once its block has settled, and a request once it is decided.");

const lackedPast = ({ history_after }) =>
  history_after > 0 && h("p.note", `This gateway knows only what came after position ${number(history_after)}. Ask an older one for the rest.`);

/** An empty list means "none" only from a gateway that has both the past and the present. */
function newestWithdrawals(page) {
  const doubt = page.items.length < NEWEST_WITHDRAWALS && lackedPast(page);
  return [page.items.map(RESULTS.withdrawal), doubt || (page.caught_up && !page.items.length && empty("This account has made no withdrawal."))];
}
