// The entry browser. It follows the tail until it is sent elsewhere.

import * as api from "./api.js";
import { $, count, html, quiet, show, size, when } from "./dom.js";

const pageSize = 8, previewLength = 300;

let log; // as of the last draw
let pinned = null; // the first position wanted, or null to follow
let shown = { key: "", from: 0 };

export function browse(position) {
  pinned = position;
  $("latest").setAttribute("aria-pressed", pinned === null);
  if (log) drawEntries(log);
}

export async function drawEntries(latest) {
  const { name, chain, tail } = (log = latest);
  const from = Math.max(chain.trim_point, Math.min(pinned ?? Infinity, tail - (pinned === null ? pageSize : 1)));
  const to = Math.max(from, Math.min(from + pageSize, tail)), key = `${name} ${from} ${to}`;
  if (key === shown.key) return;
  shown = { key, from };
  try {
    const entries = await api.read(name, { from, to });
    if (shown.key !== key) return;
    show($("entries"), entries.length ? entries.map((entry) => row(entry, chain)) : quiet("There are no entries."));
  } catch (error) {
    if (shown.key !== key) return;
    shown.key = "";
    show($("entries"), html("p", { class: "bad" }, error.message));
  }
}

// find browses from the first entry of a time or later, or else from the last.
async function find(time) {
  const { name, tail } = log;
  try {
    const [entry] = await api.read(name, { since: time.toISOString(), limit: 1 });
    if (log.name === name) browse(entry?.position ?? tail);
  } catch (error) {
    show($("entries"), html("p", { class: "bad" }, error.message));
  }
}

function row({ position, text, base64, time, fence, batch_start, batch_end }, chain) {
  const bytes = text === undefined ? Uint8Array.from(atob(base64), (c) => c.charCodeAt(0)) : new TextEncoder().encode(text);
  const content = text ?? Array.from(bytes, (b) => b.toString(16).padStart(2, "0")).join(" ");
  return html("details", { "data-protocol": chain.segments.findLast((s) => s.start <= position)?.protocol },
    html("summary", {},
      html("span", {}, count(position)),
      html("time", { class: "quiet", datetime: time }, when(time)),
      html("span", { class: "preview" }, content.slice(0, previewLength)),
      quiet(text === undefined && "hex, ", size(bytes.length))),
    html("p", {}, quiet(`${time}, with fence ${fence}, in the atomic batch from ${count(batch_start)} to before ${count(batch_end)}`)),
    html("pre", {}, content));
}

$("earlier").onclick = () => browse(shown.from - pageSize);
$("later").onclick = () => browse(shown.from + pageSize);
$("latest").onclick = () => browse(null);
$("browse").onsubmit = (event) => {
  event.preventDefault();
  browse(Number($("position").value));
};
$("find").onsubmit = (event) => {
  event.preventDefault();
  find(new Date($("time").value));
};
$("track").onclick = (event) => {
  const segment = event.target.closest(".segment");
  if (segment) browse(Number(segment.dataset.start));
};
// An entry that someone has opened must not scroll away.
$("entries").onclick = () => {
  pinned = shown.from;
  $("latest").setAttribute("aria-pressed", false);
};
