// Each replica of the log as this gateway hears it, and how many more failures the log can stand.

import { duration, h, show, spread } from "./dom.js";
import { drawMargin } from "./signers.js";

export function drawReplicas({ replicas: { items, voting, needed, margin } }) {
  const figures = { all: items.length, able: voting, needed, margin };
  show(
    "replicas",
    drawMargin("The log", "cannot grow", "are voting", figures),
    h("div.tiles.roomy", items.map(replica)),
  );
}

function replica({ name, reachable, voting, idle_ms, switch_off, switch_off_reason }) {
  const [tone, health] = voting ? ["good", "voting"] : reachable ? ["warn", "not voting"] : ["bad", "unreachable"];
  return h(
    `div.tile.${tone}`,
    { title: switch_off_reason },
    spread(h("b", name), h("small.verdict", health)),
    h("small", voting ? (switch_off === "no" ? "must stay" : "may restart") : `for ${duration(idle_ms)}`),
  );
}
