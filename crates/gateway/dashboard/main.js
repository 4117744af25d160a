// Polls the API, draws every panel from what came back, and says when that is no longer the present.

import { get } from "./api.js";
import { drawWaits } from "./chart.js";
import { duration, h, number, short, show, spread, words } from "./dom.js";
import { drawAddress, drawBrake, drawHeld, drawReserves, enableLookup } from "./funds.js";
import { drawReplicas } from "./replicas.js";
import { drawEpochs, drawRotation } from "./rotation.js";
import { drawSigners } from "./signers.js";

const POLL_MS = 500;
const STALE_AFTER_MS = 3000;
const READS = {
  status: "status",
  alarms: "alarms",
  epochs: "epochs?allow_old=true",
  ceremonies: "ceremonies",
  motions: "motions",
  members: "members",
  replicas: "replicas",
  reserves: "reserves",
  waits: "waits",
  held: "deposits?status=held&limit=20&allow_old=true",
};

let latest = null;
/** When the log's position last moved, by this browser's clock. */
let movedAt = Date.now();
let failure = null;

async function poll() {
  try {
    const answers = Object.entries(READS).map(async ([name, path]) => [name, await get(path)]);
    const data = Object.fromEntries(await Promise.all(answers));
    if (data.status.position !== latest?.status.position) movedAt = Date.now();
    [latest, failure] = [data, null];
  } catch (error) {
    failure = error;
  }
  setTimeout(poll, POLL_MS);
  if (!failure) draw(latest);
  drawFreshness();
}

function draw(data) {
  const { federation_id, network, volume, rules, params } = data.status;
  show("federation", `${short(federation_id)} · ${network} · volume ${volume} · rules ${rules}`);
  show("params", Object.entries(params).map(([name, value]) => spread(h("span.mono", name), h("b", number(value)))));
  drawAlarms(data);
  drawFigures(data);
  drawRotation(data);
  drawWaits(data);
  drawReserves(data);
  drawEpochs(data);
  drawSigners(data);
  drawReplicas(data);
  drawBrake(data);
  drawHeld(data);
}

function whyStale() {
  if (failure?.code === "catching_up") return "This gateway is catching up with the log.";
  const silent = Date.now() - movedAt > STALE_AFTER_MS;
  if (!failure && latest?.status.unconfirmed_ms && !latest.status.log_stalled_ms) return "Too few signers confirm the log, so nothing is accepted.";
  if (latest && !failure && Object.values(latest).some((it) => it.caught_up === false)) return "This gateway lags, or hears nothing from the log.";
  return silent && (failure ? "This gateway does not answer." : "No news has come from the log.");
}

function drawFreshness() {
  const why = whyStale();
  const live = latest && !why;
  const [freshness, banner] = ["freshness", "stale"].map((id) => document.getElementById(id));
  document.body.classList.toggle("stale", !live);
  freshness.className = `pill ${live ? "good" : "bad"}`;
  freshness.textContent = live ? `Live · position ${number(latest.status.position)}` : "Stale";
  banner.hidden = !why;
  const age = latest ? ` What you see is at least ${duration(Date.now() - movedAt)} old.` : "";
  if (why) banner.textContent = why + age;
  if (latest) drawAddress(latest, live);
}

function drawAlarms({ alarms }) {
  const alarm = ({ code, severity, message }) =>
    h(`p.alarm.${severity === "critical" ? "bad" : "warn"}`, h("b", words(code)), message);
  show("alarms", alarms.items.map(alarm));
}

function drawFigures({ status, members, waits, reserves }) {
  const figure = (label, value, detail) => h("div.figure", h("span", label), h("b", value), h("small", detail));
  const key = members.keys.at(-1);
  const minute = waits.items.filter((second) => status.time - second.time <= 60e3);
  const paid = minute.reduce((sum, second) => sum + second.count, 0);
  const longest = Math.max(waits.oldest_waiting_ms, ...minute.map((second) => second.max_ms));
  show(
    "figures",
    figure("Active key", key ? `Epoch ${key.epoch}` : "Founding", key && `${key.threshold} of ${key.members} sign`),
    figure("Withdrawals accepted", number(status.next_sequence), `${number(reserves.unsettled.count)} not yet settled`),
    figure("Longest wait", longest ? duration(longest) : "–", `${number(paid)} paid in the last minute`),
    figure("Settled height", number(status.settled_height), `tip ${number(status.tip)} · ${status.fee_rate_kvb / 1000} sat/vB`),
  );
}

enableLookup();
setInterval(drawFreshness, 1000);
poll();
