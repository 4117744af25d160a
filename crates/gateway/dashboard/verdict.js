// The gateway's verdict, and the other alarms. The page judges nothing itself, except that the gateway does not answer.

import { count, figure, h, prose, show, some } from "./dom.js";

const LEVELS = {
  healthy: ["good", "Healthy"],
  warning: ["warn", "Needs attention"],
  critical: ["bad", "Act now"],
  unknown: ["doubt", "Unknown"],
};
const REQUESTS = {
  accepted: ["good", "Accepted"],
  some_turned_away: ["warn", "Some are turned away"],
  turned_away: ["bad", "Turned away"],
  unknown: ["doubt", "Unknown"],
};
const SILENCE = {
  level: "unknown",
  title: "This gateway does not answer",
  cause: "It is down, or this browser cannot reach it. The federation may be running, or not.",
  advice: "Open another gateway's dashboard. If only this one is down, start it.",
  requests: "unknown",
  signer_margin: null,
  missing_signers: [],
};

/** `overview` is null if the gateway is silent. */
export function drawVerdict(overview) {
  const { level, title, cause, advice, requests, requests_reason, ...signers } = overview?.health ?? SILENCE;
  const [[tone, word], [intakeTone, intake]] = [LEVELS[level], REQUESTS[requests]];
  const alarms = overview?.alarms ?? [];
  const lead = alarms.find((alarm) => alarm.title === title);
  document.title = `${word}: ${title} · custody`;
  document.getElementById("verdict").className = tone;
  show("headline", h("span.level", word), " ", title);
  show(
    "diagnosis",
    level === "healthy"
      ? h("p", cause)
      : h("dl", h("dt", "Cause"), h("dd", prose(cause)), h("dt", "What to do"), h("dd", prose(advice), lead && runbook(lead))),
  );
  show("requests", figure("New requests", intake, requests_reason && prose(requests_reason), intakeTone));
  show("signer-margin", signerMargin(signers, overview?.known?.members.keys));
  show("replica-margin", replicaMargin(overview?.replicas));
  // Without the log, no replica counts as voting. The verdict says better which are at fault, if any.
  const told = alarms[0]?.code === "log_stalled" ? ["log_stalled", "replicas_absent"] : [lead?.code];
  show("alarms", alarms.filter((alarm) => !told.includes(alarm.code)).map(otherAlarm));
}

const runbook = ({ code }) => [" ", h("small.runbook", "Runbook: ", h("code", code))];

function otherAlarm(alarm) {
  const { severity, title, message, advice } = alarm;
  return h(
    `div.alarm.${severity === "critical" ? "bad" : "warn"}`,
    h("p", h("b", `${title}. `), prose(message)),
    h("p.muted", prose(advice), runbook(alarm)),
  );
}

export function outlook(margin, slow = []) {
  if (margin === null) return ["doubt", "Unknown"];
  if (margin < 0) return ["bad", `${-margin} too few`];
  return margin ? [slow.length ? "warn" : "good", `${margin} more may fail`] : ["warn", "No more may fail"];
}

function signerMargin({ signer_margin, missing_signers, unable_signers = [], slow_signers = [] }, keys = []) {
  const [tone, text] = outlook(signer_margin, slow_signers);
  const all = keys.length === 1 ? `All ${keys[0].members} can sign; it takes ${keys[0].threshold}.` : "All can sign.";
  const absent = missing_signers.filter((name) => !unable_signers.includes(name));
  const lists = [absent.length && `Missing: ${some(absent)}.`, unable_signers.length && `Running, but cannot sign: ${some(unable_signers)}.`];
  lists.push(slow_signers.length && `Slow: ${some(slow_signers)}.`);
  return figure("Signers", text, lists.filter(Boolean).join(" ") || (signer_margin >= 0 && signer_margin !== null && all), tone);
}

function replicaMargin(replicas) {
  const slow = replicas?.items.filter((it) => it.slow).map((it) => it.name) ?? [];
  const [tone, text] = outlook(replicas?.margin ?? null, slow);
  const detail = replicas && `${replicas.voting} of ${count(replicas.items.length, "replica")} vote; it takes ${replicas.needed}.`;
  // When too few run, none can vote, so the margin does not say how many to start.
  return figure("Replicas", replicas?.margin < 0 ? "No quorum" : text, slow.length ? `Slow: ${some(slow)}.` : detail, tone);
}
