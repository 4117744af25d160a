// Each signer's and each replica's health, and who may switch off.

import { byName, duration, empty, h, number, pill, prose, show, some, spread } from "./dom.js";
import { outlook } from "./verdict.js";

const SWITCH_OFF = {
  for_good: ["good", "May switch off for good"],
  signer: ["good", "Signer may switch off for good"],
  no: ["bad", "Must stay on"],
  briefly: ["busy", "May restart, one at a time"],
};

export function drawSigners({ members, health, live }) {
  const serving = members.items.filter((member) => member.epochs.length || member.in_ceremony || member.bequeaths.length);
  serving.sort((a, b) => byName(a.name, b.name));
  // An old state cannot show who has gone since, and the verdict can.
  const isGone = ({ name }) => !live && health.missing_signers.includes(name);
  show("keys", live && members.keys.map(keyMargin));
  show("signers", h("div.tiles.roomy", serving.map((member) => signer(member, live, isGone(member)))));
}

function keyMargin({ epoch, members, threshold, able, margin }) {
  const [tone, text] = outlook(margin);
  const pip = (_, index) => h(`i.${index < able ? tone : "idle"}.${index + 1 === threshold ? "last-needed" : ""}`);
  return h(
    "div",
    spread(h("h3", `Key of epoch ${epoch}`), pill(tone, text)),
    h("div.pips", Array.from({ length: members }, pip)),
    h("small", `${able === members ? "All" : `${able} of`} ${members} can sign now; it takes ${threshold}.`),
  );
}

/** The gateway says what is wrong with a node. `well` is the tone and the word for one that has no problem. */
function tile(name, problem, well, ...lines) {
  const [tone, health] = problem ? [problem.severity === "critical" ? "bad" : "warn", problem.title.toLowerCase()] : well;
  const why = problem?.detail && `${problem.detail[0].toUpperCase()}${problem.detail.slice(1)}.`;
  return h(`div.tile.${tone}`, spread(h("b", name), h("small.state", health)), [...lines, why].map((line) => line && h("small", line)));
}

function signer({ name, epochs, bequeaths, slow, problem, tip, last_report_age_ms: age }, live, isGone) {
  const role = epochs.length ? `epoch ${epochs.join(", ")}` : bequeaths.length ? `has yet to hand on epoch ${bequeaths.join(", ")}` : "joining";
  return tile(
    name,
    isGone ? { severity: "critical", title: "missing" } : (live || slow) && problem,
    live ? ["good", "healthy"] : ["idle", "unknown"],
    [role, tip !== null && ` · height ${number(tip)}`],
    live && age !== null && `heard ${age < 1e3 ? "just now" : `${duration(age)} ago`}`,
  );
}

export function drawReplicas({ replicas }) {
  show("replicas", h("div.tiles.roomy", replicas.items.map(({ name, problem }) => tile(name, problem, ["good", "voting"]))));
}

export function drawSwitchOff({ operators, replicas, live }) {
  if (!live) return show("switch-off", empty("Nobody, for now: old data cannot show who is needed."));
  const answerOf = (it) => (it.switch_off !== "for_good" && it.signer_switch_off === "for_good" ? "signer" : it.switch_off);
  const all = [
    ...operators.map((it) => ({ name: it.name, answer: answerOf(it), reason: it.switch_off_reason })),
    ...replicas.items.map(({ name, switch_off, switch_off_reason }) => ({
      name: `replica ${name}`,
      answer: switch_off,
      reason: switch_off_reason.replace(`The replica ${name}`, "It"),
    })),
    ...replicas.leaving.map(({ name, reason }) => ({ name: `former replica ${name}`, answer: "briefly", reason })),
    ...replicas.former.map((name) => ({ name: `former replica ${name}`, answer: "for_good", reason: "An amendment has removed it." })),
  ];
  const groups = Object.entries(SWITCH_OFF).flatMap(([answer, [tone, label]]) => {
    const alike = Map.groupBy(all.filter((it) => it.answer === answer), (it) => it.reason);
    const names = (group) => group.map((it) => it.name).sort(byName).join(", ");
    return [...alike].map(([reason, group]) => h("div.row", spread(h("b", names(group)), pill(tone, label)), h("small", prose(reason))));
  });
  show("switch-off", groups);
}

export function drawProviders({ members, replicas, live }) {
  if (!live) return show("providers", empty("Unknown: old data cannot show which nodes would be left."));
  const tile = ({ provider, outlasted, reason }) => {
    const names = (nodes) => nodes.filter((it) => it.provider === provider).map((it) => it.name);
    const hosted = [["Signers", names(members.items.filter((it) => it.epochs.length))], ["Replicas", names(replicas.items)]];
    const [tone, word] = outlasted === null ? ["idle", "unknown"] : outlasted ? ["good", "outlasted"] : ["warn", "not outlasted"];
    const lines = hosted.filter(([, all]) => all.length).map(([kind, all]) => h("small", `${kind}: ${some(all)}`));
    return h(`div.tile.${tone}`, spread(h("b", provider ?? "(not named)"), h("small.state", word)), lines, h("small", reason));
  };
  show("providers", h("div.tiles.roomy", members.providers.map(tile)));
}
