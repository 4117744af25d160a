// Withdrawal waits over the last minutes, with the handovers marked.

import { ago, duration, empty, h, legend, show } from "./dom.js";

const HEIGHT = 190;
const MARGIN = { top: 8, right: 4, bottom: 22, left: 52 };
const WINDOWS_MS = [30e3, 60e3, 120e3, 300e3, 600e3];

export function drawWaits({ status, waits, epochs, live }) {
  const seconds = waits.items;
  if (!seconds.length) return show("waits", empty("No withdrawal has been paid in the last ten minutes."));
  const width = document.getElementById("waits").clientWidth;
  const span = WINDOWS_MS.find((ms) => ms >= status.time - seconds[0].time) ?? WINDOWS_MS.at(-1);
  const top = roundUp(Math.max(...seconds.map((second) => second.p99_ms)));
  const [plotWidth, plotHeight] = [width - MARGIN.left - MARGIN.right, HEIGHT - MARGIN.top - MARGIN.bottom];
  const x = (time) => MARGIN.left + plotWidth * Math.max(0, 1 - (status.time - time) / span);
  const y = (ms) => MARGIN.top + plotHeight * (1 - ms / top);

  const level = (ms) => [
    h("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y(ms), y2: y(ms) }),
    h("text", { x: MARGIN.left - 8, y: y(ms) + 4, "text-anchor": "end" }, ms ? duration(ms) : "0"),
  ];
  const moment = (ms, anchor) => h("text", { x: x(status.time - ms), y: HEIGHT - 4, "text-anchor": anchor }, ago(ms, live));
  const handover = (successor, index) => {
    const [from, to] = [x(successor.activated_time), x(epochs[index].retired_time ?? status.time)];
    return h("rect.band", { x: from, width: to - from, y: MARGIN.top, height: plotHeight });
  };
  // A second without a payout breaks the line, and one on its own shows as a dot.
  const curve = (field, tone) => {
    const point = (second, index) => {
      const at = `${x(second.time).toFixed(1)} ${y(second[field]).toFixed(1)}`;
      return second.time - seconds[index - 1]?.time === 1e3 ? `L${at}` : `M${at}h0`;
    };
    return h(`path.${tone}`, { d: seconds.map(point).join("") });
  };
  const parts = [
    epochs.slice(1).map(handover),
    [0, top / 2, top].flatMap(level),
    [moment(span, "start"), moment(span / 2, "middle"), moment(0, "end")],
    [curve("p50_ms", "good"), curve("p99_ms", "busy")],
  ];
  const label = "The median and 99th percentile of withdrawal waits, second by second";
  show(
    "waits",
    h("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": label }, parts),
    legend("busy", "99th percentile"),
    legend("good", "median"),
    legend("band", "handover"),
  );
}

function roundUp(ms) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(ms, 10)));
  return unit * [1, 2, 4, 6, 8, 10].find((factor) => unit * factor >= ms);
}
