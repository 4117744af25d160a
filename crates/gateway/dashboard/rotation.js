// The rotation under way, member by member and coin by coin, and the epochs on a timeline.

import { ago, bar, count, duration, h, legend, number, percent, pill, show, some, spread, words } from "./dom.js";

const PHASES = ["dealing", "verdicts", "escrow", "proving", "grace", "sweeping", "retired"];
const EXCLUSIONS = {
  silent: "did not deal",
  invalid_dealing: "invalid dealing",
  bad_share: "dealt a bad share",
  no_escrow: "no escrow",
  invalid_escrow: "invalid escrow",
};
const EPOCH_TONES = { active: "good", grace: "warn", sweeping: "busy", retired: "idle" };
const BEQUESTS = {
  awaiting_bequest: (holders) => `Its key is not yet inherited, so the signers of epoch ${holders} must keep running.`,
  inherited: (holders) => `Its key is inherited by epoch ${holders}, which can move late deposits.`,
  forfeited: () => "Its key is forfeited, so deposits to its addresses are lost.",
};
const EPOCHS_SHOWN = 8;

export function drawRotation({ status, ceremony, motions, epochs }) {
  const { rotation, sweeps } = status;
  const isCarried = rotation !== null && rotation.phase !== "proposed";
  const hasEnded = rotation === null && ceremony.phase === "activated" && ceremony.epoch > 0;
  const bequest = epochs.findLast(({ key_state }) => key_state === "awaiting_bequest");
  const progress = [...sweeps.map((sweep) => handover(sweep, status)), ...motions.map(motionProgress)];
  show(
    "rotation",
    h("p.headline", headline(status, ceremony, bequest)),
    (isCarried || hasEnded) && h("ol.steps", PHASES.map((phase) => step(phase, rotation?.phase ?? "retired"))),
    h("div.columns", (isCarried || ceremony.phase === "aborted") && ceremonyPanel(ceremony), progress.length > 0 && h("div.stack", progress)),
  );
}

function headline({ rotation, sweeps }, ceremony, bequest) {
  if (!rotation && ceremony.phase === "aborted") {
    return [h("b", "The last ceremony aborted"), ` (${words(ceremony.abort_reason)}). The old committee carries on.`];
  }
  if (!rotation && bequest) return [h("b", `Epoch ${bequest.epoch} has retired. `), BEQUESTS.awaiting_bequest(bequest.holders)];
  if (!rotation) return [h("b", "No handover is under way."), ceremony.epoch > 0 && " The last one has ended."];
  const { epoch, phase, threshold, members, awaited, deadline_in_ms } = rotation;
  if (phase === "proposed") return [h("b", "A rotation is proposed."), " Nothing changes unless enough custodians approve it."];
  const deadline = deadline_in_ms === null ? "" : `, for at most ${duration(deadline_in_ms)} more`;
  return [
    h("b", `${epoch ? "Handing over to" : "Founding"} epoch ${epoch},`),
    ` which needs any ${threshold} of its ${members.length} signers.`,
    awaited.length > 0 && ` Waiting for ${some(awaited)}${deadline}.`,
    sweeps.some((sweep) => sweep.waits_until !== null) && " The sweep waits for cheaper fees.",
  ];
}

function step(phase, current) {
  const distance = PHASES.indexOf(phase) - PHASES.indexOf(current);
  return distance ? h(distance < 0 ? "li.done" : "li", phase) : h("li.now", { "aria-current": "step" }, phase);
}

function ceremonyPanel(ceremony) {
  const { counted, ready, min_ready, key_proven, members } = ceremony;
  const facts = [
    `${counted.length} of ${members.length} dealers counted`,
    `${count(ready.length, "share")} proven, ${min_ready} needed`,
    key_proven && "key has signed",
  ];
  return h(
    "div",
    spread(h("h3", `Ceremony ${ceremony.ceremony}`), h("small", facts.filter(Boolean).join(" · "))),
    h("div.tiles", members.map((name) => memberTile(ceremony, name))),
  );
}

function memberTile(ceremony, name) {
  const among = (list) => ceremony[list].includes(name);
  const exclusion = ceremony.excluded.find(({ member }) => member === name);
  const faults = [
    exclusion && `excluded: ${EXCLUSIONS[exclusion.reason]}`,
    among("false_complainers") && "complained falsely",
    among("false_provers") && "proved falsely",
    among("cheats") && "dealt a bad share",
  ].filter(Boolean);
  const [tone, doing] = {
    dealing: among("awaited") ? ["warn", "awaited"] : ["busy", "dealt"],
    verdicts: among("awaited") ? ["warn", "awaited"] : ["busy", "checked"],
    escrow: among("escrowed") ? ["busy", "escrowed"] : among("awaited") ? ["warn", "awaited"] : ["busy", "checked"],
    proving: among("ready") ? ["good", "proven"] : ["warn", "awaited"],
    activated: among("ready") ? ["good", "proven"] : ["warn", among("in_escrow") ? "in escrow" : "unproven"],
    aborted: among("failed") ? ["bad", "failed"] : among("absent") ? ["warn", "absent"] : ["idle", "not blamed"],
  }[ceremony.phase];
  const notes = faults.map((fault) => h("small.fault", fault));
  return h(`div.tile.${faults.length ? "bad" : tone}`, h("b", name), h("small", doing), notes);
}

function motionProgress({ id, summary, proposer, approvals, threshold, awaited }) {
  return h(
    "div",
    spread(h("h3", `Proposal: ${summary}`), h("small", `${approvals.length} of ${threshold} approvals`)),
    bar(threshold, [approvals.length, "busy"]),
    h("small", `Proposed by ${proposer}. Not yet approved by ${some(awaited)}. Its id is `, h("code", id)),
  );
}

function handover({ epoch, last_grace_height, grace_blocks_left, swept, in_flight, remaining, seasoned_at, waits_until }, { params }) {
  // The window opens at the tip, and the settled height starts a confirmation depth behind that.
  const blocks = Math.max(params.grace_blocks + params.confirmation_depth, grace_blocks_left);
  const total = swept.count + in_flight.count + remaining.count;
  const left = grace_blocks_left ? `${count(grace_blocks_left, "block")} to settle` : "closed";
  return [
    h(
      "div",
      spread(h("h3", `Grace window of epoch ${epoch}`), h("small", `up to block ${number(last_grace_height)} · ${left}`)),
      bar(blocks, [blocks - grace_blocks_left, "warn"]),
    ),
    h(
      "div",
      spread(h("h3", `Sweep of epoch ${epoch}`), h("small", count(total, "coin"))),
      bar(total, [swept.count, "good"], [in_flight.count, "busy"]),
      legend("good", `${number(swept.count)} settled`),
      legend("busy", `${number(in_flight.count)} in flight`),
      legend("idle", `${number(remaining.count)} to go`),
      waits_until !== null && h("p.note", `Small coins wait for cheaper fees, until block ${number(waits_until)} at the latest.`),
      seasoned_at !== null && h("p.note", `Young coins must wait until block ${number(seasoned_at)} has settled.`),
    ),
  ];
}

export function drawEpochs({ status, epochs, live }) {
  const shown = epochs.slice(-EPOCHS_SHOWN);
  const unsettled = epochs.slice(0, -EPOCHS_SHOWN).filter(({ key_state }) => key_state in BEQUESTS && key_state !== "inherited");
  const [start, now] = [shown[0]?.activated_time ?? status.time, status.time];
  const share = (from, to) => percent((to - from) / Math.max(now - start, 1));
  const span = (tone, from, to) => h(`i.${tone}`, { style: { left: share(start, from), width: share(from, to) } });
  const row = ({ epoch, state, key_state, holders, threshold, members, activated_time, retired_time }, index) => {
    const replaced = shown[index + 1]?.activated_time;
    return h(
      "div.epoch",
      h("span", h("b", `Epoch ${epoch}`), h("small", `${threshold}-of-${members.length}`)),
      h("div.track", span("good", activated_time, replaced ?? now), replaced && span("busy", replaced, retired_time ?? now)),
      pill(EPOCH_TONES[state], state),
      key_state in BEQUESTS && h("small.bequest", BEQUESTS[key_state](holders)),
    );
  };
  show(
    "epochs",
    shown.map(row),
    h("div.epoch", h("span"), spread(h("small", ago(now - start, live)), h("small", ago(0, live)))),
    legend("good", "active"),
    legend("busy", "handing over"),
    unsettled.map(({ epoch, key_state, holders }) => h("p.note", h("b", `Epoch ${epoch}. `), BEQUESTS[key_state](holders))),
  );
}
