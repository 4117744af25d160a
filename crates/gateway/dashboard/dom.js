// Building elements, and putting numbers into words. Text from the API is only ever set as text, never as markup.

const SVG_TAGS = new Set(["svg", "line", "path", "rect", "text"]);

/** `h("a.big.red", { href }, ...children)`. Attributes are optional, and empty children are dropped. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  const { style, ...attributes } = children[0]?.constructor === Object ? children.shift() : {};
  Object.assign(element.style, style);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

/** Changes only what differs, so that the focus and a selection survive. */
export function show(id, ...children) {
  patch(document.getElementById(id), h("div", ...children));
}

function patch(shown, draft) {
  const wanted = [...draft.childNodes];
  wanted.forEach((node, index) => {
    const old = shown.childNodes[index];
    if (!old) shown.append(node);
    else if (old.isEqualNode(node)) return;
    else if (old.cloneNode().isEqualNode(node.cloneNode())) patch(old, node);
    else old.replaceWith(node);
  });
  while (shown.childNodes.length > wanted.length) shown.lastChild.remove();
}

/** A link that looks up this account, id, txid or address. */
export const link = (q, label = q) => h("a.mono", { href: `#${new URLSearchParams({ q })}` }, label);

/** The gateway's sentences, with what is in backticks as code, and txids as links. */
export function prose(text) {
  const marked = (part) => (part.startsWith("`") ? h("code", part.slice(1, -1)) : link(part, short(part)));
  return text.split(/(`[^`]+`|\b[0-9a-f]{64}\b)/).map((part, index) => (index % 2 ? marked(part) : part));
}

/** A bar of `[value, tone]` parts, out of `total`. */
export function bar(total, ...parts) {
  const part = ([value, tone]) => value > 0 && h(`i.${tone}`, { style: { width: percent(value / total) } });
  return h("div.bar", parts.map(part));
}

export const legend = (tone, ...text) => h("span.legend", h(`i.${tone}`), ...text);
export const pill = (tone, text) => h(`span.pill.${tone}`, text);
export const spread = (...children) => h("div.spread", ...children);
export const figure = (label, value, detail, tone = "") => h(`div.figure.${tone}`, h("span", label), h("b", value), h("small", detail));
export const empty = (text) => h("p.empty", text);

export const percent = (share) => `${(100 * share).toFixed(2)}%`;
export const number = (value) => value.toLocaleString("en-US");
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const btc = (sats) => (sats / 1e8).toLocaleString("en-US", { minimumFractionDigits: 8 });
export const coins = (sats) => `${btc(sats)} BTC`;
export const date = (ms) => `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`;
export const byName = new Intl.Collator("en", { numeric: true }).compare;
export const short = (hex) => `${hex.slice(0, 8)}…${hex.slice(-6)}`;
export const words = (code) => code.replaceAll("_", " ");

export function duration(ms) {
  if (ms < 1e3) return `${Math.round(ms)} ms`;
  if (ms < 1e4) return `${+(ms / 1e3).toFixed(1)} s`;
  if (ms < 120e3) return `${Math.round(ms / 1e3)} s`;
  if (ms < 7200e3) return `${Math.round(ms / 60e3)} min`;
  return ms < 172800e3 ? `${Math.round(ms / 3600e3)} h` : `${Math.round(ms / 86400e3)} days`;
}

/** A label on an axis that ends at the state's time. */
export function ago(ms, live) {
  if (!ms) return live ? "now" : "last known";
  return `${duration(ms)} ${live ? "ago" : "earlier"}`;
}

export function some(names, most = 8) {
  const rest = names.length - most;
  return names.toSorted(byName).slice(0, most).join(", ") + (rest > 0 ? ` and ${rest} more` : "");
}
