// Each signer's health as the log knows it, and how many more failures each key can stand.

import { count, duration, h, number, pill, show, spread } from "./dom.js";

/** Tips differ by a block or two merely because reports are not made at the same moment. */
const TIP_SLACK_BLOCKS = 3;
const SWITCH_OFF = { for_good: "may leave", briefly: "may restart", no: "must stay" };

export function drawSigners({ status, members }) {
  // One that may leave drops out of sight a little after its last report.
  const recent = (member) => member.signer_switch_off !== "for_good" || member.present;
  const signers = members.items.filter(recent).sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  show("keys", members.keys.map(keyMargin));
  show("signers", h("div.tiles.roomy", signers.map((member) => signer(member, status.tip))));
}

function keyMargin({ epoch, members, threshold, able, margin }) {
  const figures = { all: members, able, needed: threshold, margin };
  return drawMargin(`Key of epoch ${epoch}`, "cannot sign", "can sign now", figures);
}

export function drawMargin(title, failure, ability, { all, able, needed, margin }) {
  const tone = margin > 0 ? "good" : margin === 0 ? "warn" : "bad";
  const verdict = margin < 0 ? `${failure}: ${-margin} short` : `can stand ${count(margin, "more failure")}`;
  const pip = (_, index) => h(`i.${index < able ? tone : "idle"}.${index + 1 === needed ? "last-needed" : ""}`);
  return h(
    "div",
    spread(h("h3", title), pill(tone, verdict)),
    h("div.pips", Array.from({ length: all }, pip)),
    h("small", `${able} of ${all} ${ability}; ${needed} are needed`),
  );
}

function signer(member, medianTip) {
  const { name, epochs, proven, able, present, state_differs, tip, last_report_age_ms, switch_off, switch_off_reason } = member;
  const behind = tip === null ? 0 : medianTip - tip;
  const [tone, health] =
    (member.signer_switch_off === "for_good" && ["idle", "retired"]) ||
    (tip === null && ["warn", "no report yet"]) ||
    (state_differs && ["bad", "state differs"]) ||
    (!present && ["bad", "absent"]) ||
    (able.length < proven.length && ["bad", "cannot sign"]) ||
    (behind > TIP_SLACK_BLOCKS && ["warn", `${number(behind)} behind`]) ||
    (proven.length < epochs.length && ["warn", "unproven"]) || ["good", "healthy"];
  return h(
    `div.tile.${tone}`,
    { title: switch_off_reason },
    spread(h("b", name), h("small.verdict", health)),
    tip !== null && h("small", `height ${number(tip)} · ${last_report_age_ms < 1e3 ? "just now" : `${duration(last_report_age_ms)} ago`}`),
    h("small", epochs.length > 0 && `epoch ${epochs.join(", ")} · `, SWITCH_OFF[switch_off]),
  );
}
