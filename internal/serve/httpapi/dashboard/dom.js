// Elements and formats. Names and entries reach the page only as text nodes, never as markup.

export const $ = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// show makes an element's children equal to the given ones. It keeps the nodes that
// it can, so that a redraw does not take away the focus, a selection or a click.
export function show(element, ...children) {
  const wanted = children.flat().filter(Boolean);
  wanted.forEach((next, i) => {
    const old = element.childNodes[i];
    if (!old) element.append(next);
    else if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (!old.isEqualNode(next)) update(old, next);
  });
  while (element.childNodes.length > wanted.length) element.lastChild.remove();
}

function update(old, next) {
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = next.data;
    return;
  }
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (name === "style") old.style.cssText = value; // The page's policy forbids the attribute.
    else old.setAttribute(name, value);
  }
  show(old, ...next.childNodes);
}

export const quiet = (...text) => html("span", { class: "quiet" }, ...text);

export const pill = (protocol, text = protocol) => html("span", { class: "pill", "data-protocol": protocol }, text);

export function bar(fraction) {
  const filled = html("div", {});
  filled.style.width = `${(100 * Math.min(1, fraction || 0)).toFixed(1)}%`;
  return html("div", { class: "bar" }, filled);
}

export const table = (headings, rows) => [
  html("tr", {}, headings.map((heading) => html("th", {}, heading))),
  ...rows.map((cells) => html("tr", {}, cells.map((cell) => html("td", {}, cell)))),
];

export const count = (n) => Math.round(n).toLocaleString("en");

export const compact = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 }).replace("K", "k");

export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function size(bytes) {
  const unit = Math.floor(Math.log2(Math.max(1, bytes)) / 10);
  const n = bytes / 1024 ** unit;
  return `${n.toFixed(unit > 0 && n < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][unit]}`;
}

export function duration(ms) {
  if (ms == null) return "–";
  return ms >= 1000 ? `${+(ms / 1000).toFixed(1)} s` : `${+ms.toFixed(ms < 10 ? 1 : 0)} ms`;
}

// age rounds a long duration to its largest unit.
export function age(ms) {
  const [unit, length] = Object.entries({ day: 86400e3, hour: 3600e3, minute: 60e3 }).find(([, length]) => ms >= length) ?? ["second", 1e3];
  const n = +(ms / length).toFixed(1);
  return `${n} ${unit}${n === 1 ? "" : "s"}`;
}

export function when(time) {
  const date = new Date(time);
  const today = date.toDateString() === new Date().toDateString();
  return date.toLocaleString("en-GB", { dateStyle: today ? undefined : "short", timeStyle: "medium" });
}
