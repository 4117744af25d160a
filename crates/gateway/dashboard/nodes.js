// Each signer's and each replica's health, and who may switch off.

import { byName, duration, empty, h, number, pill, prose, show, some, spread } from "./dom.js";
import { outlook } from "./verdict.js";

/** Tips differ by a block or two merely because reports are not made at the same moment. */
const TIP_SLACK_BLOCKS = 3;
const TROUBLES = {
  absent: ["bad", "absent"],
  starting: ["warn", "catching up"],
  no_share: ["bad", "cannot sign", "It lacks its share."],
  unreached: ["bad", "cannot sign", "Its peers do not reach it."],
  ledger: ["bad", "cannot sign", "Its Bitcoin node is down, behind or on another chain."],
  other: ["bad", "cannot sign", "Its log says why."],
};
const SWITCH_OFF = {
  for_good: ["good", "May switch off for good"],
  signer: ["good", "Signer may switch off for good"],
  no: ["bad", "Must stay on"],
  briefly: ["busy", "May restart, one at a time"],
};

export function drawSigners({ status, members, health, live }) {
  const serving = members.items.filter((member) => member.epochs.length || member.in_ceremony);
  serving.sort((a, b) => byName(a.name, b.name));
  // An old state cannot show who has gone since, and the verdict can.
  const isGone = ({ name }) => !live && health.missing_signers.includes(name);
  show("keys", live && members.keys.map(keyMargin));
  show("signers", h("div.tiles.roomy", serving.map((member) => signer(member, status.tip, live, isGone(member)))));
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

function signer(member, medianTip, live, isGone) {
  const { name, epochs, proven, trouble, no_link_from, present, state_differs, tip, last_report_age_ms: age } = member;
  const [tone, health, why] =
    (isGone && ["bad", "missing"]) ||
    (!live && ["idle", "unknown"]) ||
    (tip === null && ["warn", "no report yet"]) ||
    (state_differs && ["bad", "state differs"]) ||
    TROUBLES[trouble] ||
    (!present && ["bad", "absent"]) ||
    (no_link_from.length > 0 && ["warn", "lacks links", `No link from ${no_link_from.join(", ")}.`]) ||
    (medianTip - tip > TIP_SLACK_BLOCKS && ["warn", `${number(medianTip - tip)} blocks behind`]) ||
    (proven.length < epochs.length && ["warn", "share unproven"]) || ["good", "healthy"];
  return h(
    `div.tile.${tone}`,
    spread(h("b", name), h("small.state", health)),
    h("small", epochs.length ? `epoch ${epochs.join(", ")}` : "joining", tip !== null && ` · height ${number(tip)}`),
    live && age !== null && h("small", `heard ${age < 1e3 ? "just now" : `${duration(age)} ago`}`),
    why && h("small", why),
  );
}

export function drawReplicas({ replicas }) {
  const tile = ({ name, reachable, voting, idle_ms, waits_for, no_link_to }) => {
    const [tone, health] = voting ? ["good", "voting"] : reachable ? ["warn", "not voting"] : ["bad", "unreachable"];
    return h(
      `div.tile.${tone}`,
      spread(h("b", name), h("small.state", health)),
      !voting && h("small", `no vote for ${duration(idle_ms)}`),
      waits_for.length > 0 && h("small", `waits for ${waits_for.join(", ")}`),
      no_link_to.length > 0 && h("small", `no link to ${no_link_to.join(", ")}`),
    );
  };
  show("replicas", h("div.tiles.roomy", replicas.items.map(tile)));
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
  const row = ({ provider, outlasted, reason }) => {
    const names = (nodes) => nodes.filter((it) => it.provider === provider).map((it) => it.name);
    const hosted = [["Signers", names(members.items.filter((it) => it.epochs.length))], ["Replicas", names(replicas.items)]];
    const verdict = outlasted === null ? ["idle", "unknown"] : outlasted ? ["good", "outlasted"] : ["warn", "not outlasted"];
    const lines = hosted.filter(([, all]) => all.length).map(([kind, all]) => h("small", `${kind}: ${some(all)}`));
    return h("div.row", spread(h("b", provider ?? "(not named)"), pill(...verdict)), lines, h("small", reason));
  };
  show("providers", members.providers.map(row));
}
