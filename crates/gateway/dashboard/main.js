// Polls the overview, and draws every panel from it. Whatever may not be the present is marked as old.

import { Poll, get } from "./api.js";
import { drawWaits } from "./chart.js";
import { date, duration, figure, h, number, pill, short, show, spread } from "./dom.js";
import { drawSponsors, drawStuck } from "./fees.js";
import { drawAddress, drawBrake, drawHeld, drawReserves } from "./funds.js";
import { enableLookup } from "./lookup.js";
import { lastKnown } from "./memory.js";
import { drawProviders, drawReplicas, drawSigners, drawSwitchOff } from "./nodes.js";
import { drawEpochs, drawRotation } from "./rotation.js";
import { drawVerdict } from "./verdict.js";

async function ask() {
  const overview = await get("overview");
  return { ...overview, known: lastKnown(overview) };
}

function draw({ answer, isSilent }) {
  if (!answer && !isSilent) return;
  const live = !isSilent && answer.caught_up;
  const known = answer?.known;
  document.body.className = [!live && "stale", isSilent && "silent", !known && "blank"].filter(Boolean).join(" ");
  show("freshness", live ? pill("good", `Live · position ${number(answer.position)}`) : pill("bad", "Not live"));
  show("stale", !live && oldness(known));
  drawVerdict(isSilent ? null : answer);
  if (!answer) return;
  drawReplicas(answer);
  drawSponsors(answer);
  if (!known) return;
  const panels = [drawAbout, drawFigures, drawRotation, drawSigners, drawSwitchOff, drawStuck, drawWaits];
  panels.push(drawReserves, drawEpochs, drawAddress, drawHeld, drawBrake, drawProviders);
  for (const panel of panels) panel({ ...answer, ...known, live });
}

function oldness(known) {
  if (!known) return [h("b", "No state is known. "), "Neither this gateway nor this browser has one to show."];
  const { position, time } = known.status;
  const age = duration(Math.max(Date.now() - time, 1000));
  return [h("b", "Old data. "), `The last known state is from ${date(time)}, ${age} ago (position ${number(position)}).`];
}

function drawAbout({ status: { federation_id, network, volume, rules, params } }) {
  show("federation", `${short(federation_id)} · ${network} · volume ${volume} · rules ${rules}`);
  show("params", Object.entries(params).map(([name, value]) => spread(h("span.mono", name), h("b", number(value)))));
}

function drawFigures({ status, members, waits, reserves }) {
  const key = members.keys.at(-1);
  const undone = reserves.undone?.count ? `, ${number(reserves.undone.count)} unpaid since a reorganisation` : "";
  const [median, p99] = waits.now ? [duration(waits.now.p50_ms), `p99 ${duration(waits.now.p99_ms)} · most in ${waits.now.stage}`] : ["–", "no withdrawal just now"];
  show(
    "figures",
    figure("Active key", key ? `Epoch ${key.epoch}` : "None yet", key && `needs any ${key.threshold} of its ${key.members} signers`),
    figure("Withdrawals accepted", number(status.next_sequence), `${number(reserves.unsettled.count)} not yet settled${undone}`),
    figure("Median wait now", median, p99 + (waits.flooding ? ` · flooding accounts wait ${duration(waits.flooding.p50_ms)}` : "")),
    figure("Settled height", number(status.settled_height), `tip ${number(status.tip)} · ${feeRate(status)}`),
  );
}

/** The API's rate stops at `max_fee_rate`. */
function feeRate({ fee_rate_kvb, params }) {
  return `${fee_rate_kvb / 1000} sat/vB${fee_rate_kvb / 1000 >= params.max_fee_rate ? " or more" : ""}`;
}

enableLookup();
new Poll(ask, draw);
