// Withdrawal waits over the last minutes, by stage, with the handovers marked.

import { ago, duration, empty, h, legend, show } from "./dom.js";

const HEIGHT = 190;
const MARGIN = { top: 8, right: 4, bottom: 22, left: 52 };
const WINDOWS_MS = [30e3, 60e3, 120e3, 300e3, 600e3];
const STAGES = { retries: "bad", acceptance: "warn", batch: "idle", signing: "busy", bitcoin: "good" };

export function drawWaits({ status, waits, epochs, live }) {
  const seconds = waits.items;
  if (!seconds.length) return show("waits", empty("No withdrawal has been paid in the last ten minutes."));
  const width = document.getElementById("waits").clientWidth;
  // In a stall the waits go on, and the state's time does not.
  const end = Math.max(status.time, seconds.at(-1).time + 1e3);
  const span = WINDOWS_MS.find((ms) => ms >= end - seconds[0].time) ?? WINDOWS_MS.at(-1);
  const top = roundUp(Math.max(...seconds.map((second) => Math.max(second.p99_ms, upTo(second, Infinity)))));
  const [plotWidth, plotHeight] = [width - MARGIN.left - MARGIN.right, HEIGHT - MARGIN.top - MARGIN.bottom];
  const x = (time) => MARGIN.left + plotWidth * Math.max(0, 1 - (end - time) / span);
  const y = (ms) => MARGIN.top + plotHeight * (1 - ms / top);

  const level = (ms) => [
    h("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y(ms), y2: y(ms) }),
    h("text", { x: MARGIN.left - 8, y: y(ms) + 4, "text-anchor": "end" }, ms ? duration(ms) : "0"),
  ];
  const moment = (ms, anchor) => h("text", { x: x(end - ms), y: HEIGHT - 4, "text-anchor": anchor }, ago(ms, live));
  const handover = (successor, index) => {
    const [from, to] = [x(successor.activated_time), x(epochs[index].retired_time ?? end)];
    return h("rect.band", { x: from, width: to - from, y: MARGIN.top, height: plotHeight });
  };
  // A second without a payout breaks the line, and one on its own shows as a dot.
  const curve = (field, tone) => {
    const point = (second, index) => {
      const at = `${x(second.time + 500).toFixed(1)} ${y(second[field]).toFixed(1)}`;
      return second.time - seconds[index - 1]?.time === 1e3 ? `L${at}` : `M${at}h0`;
    };
    return h(`path.${tone}`, { d: seconds.map(point).join("") });
  };
  // Each stage is a bar from the axis, with the earlier ones drawn over it.
  const bars = (tone, index) => {
    const bar = (second) => `M${x(second.time).toFixed(1)} ${y(0)}V${y(upTo(second, index)).toFixed(1)}H${x(second.time + 1e3).toFixed(1)}V${y(0)}z`;
    return h(`path.stage.${tone}`, { d: seconds.map(bar).join("") });
  };
  const parts = [
    epochs.slice(1).map(handover),
    [0, top / 2, top].flatMap(level),
    [moment(span, "start"), moment(span / 2, "middle"), moment(0, "end")],
    Object.values(STAGES).map(bars).reverse(),
    curve("p99_ms", "ink"),
  ];
  const label = "The mean withdrawal wait by stage, and the 99th percentile, second by second";
  show(
    "waits",
    h("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": label }, parts),
    Object.entries(STAGES).map(([stage, tone]) => legend(tone, stage)),
    legend("ink", "99th percentile"),
    legend("band", "handover"),
  );
}

/** The mean time in the stages up to this one. */
const upTo = ({ stages_ms }, last) => Object.keys(STAGES).reduce((sum, stage, index) => sum + (index <= last ? stages_ms[stage] : 0), 0);

function roundUp(ms) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(ms, 10)));
  return unit * [1, 2, 4, 6, 8, 10].find((factor) => unit * factor >= ms);
}
