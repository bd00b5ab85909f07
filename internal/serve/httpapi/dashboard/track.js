// A chain drawn as a track: each protocol has a siding, and a swap switches between them.

import { $, compact, count, duration, plural, show, size, svg } from "./dom.js";

const left = 62, right = 26, top = 20, laneHeight = 38, thickness = 20;
const minStretch = 14, switchWidth = 26, jointWidth = 3;

// stretches joins each protocol's run of segments if the chain does not fit, and then leaves out the oldest.
function stretches(segments, tail, room) {
  const join = segments.length > room, all = [];
  for (const s of segments) {
    const last = all.at(-1), end = s.end ?? Math.max(tail, s.start);
    if (join && s.end != null && last?.protocol === s.protocol) {
      Object.assign(last, { end, last: s.number, bytes: last.bytes + s.bytes });
      last.under_replicated ||= s.under_replicated;
    } else {
      all.push({ ...s, end, last: s.number, open: s.end == null });
    }
  }
  return all.slice(-room);
}

// place gives each stretch its x and width. Width goes with the root of the
// number of entries, so that a short segment beside a long one still shows.
function place(all, width) {
  const gaps = all.map((s, i) => (i === 0 ? 0 : s.protocol === all[i - 1].protocol ? jointWidth : switchWidth));
  const weights = all.map((s) => Math.sqrt(1 + s.end - s.start));
  const sum = (numbers) => numbers.reduce((a, b) => a + b);
  const spare = Math.max(0, width - left - right - sum(gaps) - minStretch * all.length);
  let x = left;
  all.forEach((s, i) => {
    s.x = x + gaps[i];
    s.width = minStretch + (spare * weights[i]) / sum(weights);
    x = s.x + s.width;
  });
}

export function drawTrack(chain, tail) {
  const track = $("track"), width = track.clientWidth;
  const all = stretches(chain.segments, tail, Math.max(2, Math.floor((width - left - right) / (minStretch + switchWidth))));
  place(all, width);
  const lanes = [...new Set(all.map((s) => s.protocol))].sort();
  const y = (protocol) => top + thickness / 2 + laneHeight * lanes.indexOf(protocol);
  const axis = y(lanes.at(-1)) + thickness + 12, open = all.at(-1);
  track.setAttribute("height", axis + 20);
  show(track,
    svg("g", {}, lanes.flatMap((protocol) => [
      svg("path", { class: "siding", d: `M${left} ${y(protocol)}H${width}` }),
      svg("text", { class: "lane", "data-protocol": protocol, x: 0, y: y(protocol) + 4 }, protocol),
    ])),
    svg("path", { class: "ahead", "data-protocol": open.protocol, d: `M${width - right} ${y(open.protocol)}H${width}` }),
    svg("g", {}, all.slice(1).flatMap((s, i) => points(all[i], s, y))),
    svg("g", {}, all.map((s) => stretch(s, y(s.protocol)))),
    svg("g", {}, positions(all, axis, width - right)),
    svg("g", {}, cursors(all, chain.cursors, axis, width)));
}

// labelled is the least width of a stretch that has room for its pause.
const labelled = 40;

// points leads from one stretch to the next, and says how long appends paused there. A failover's segment is
// soon replaced, and has no room for its own pause, so the next one shows the longer of the two.
function points(from, to, y) {
  if (from.protocol === to.protocol && to.reason === "the segment was full") return [];
  const x = from.x + from.width, middle = (x + to.x) / 2;
  const pause = Math.max(to.pause_ms, from.width > labelled ? 0 : from.pause_ms ?? 0);
  return [
    svg("path", { class: "switch", d: `M${x} ${y(from.protocol)}C${middle + 4} ${y(from.protocol)} ${middle - 4} ${y(to.protocol)} ${to.x} ${y(to.protocol)}` }),
    to.pause_ms != null && to.width > labelled &&
      svg("text", { class: "pause", x: to.x, y: y(to.protocol) - thickness / 2 - 4 }, to.width > 90 && "paused ", duration(pause)),
  ];
}

function stretch(s, y) {
  const name = s.last === s.number ? `${s.number}` : `${s.number}–${s.last}`;
  const nodes = s.last === s.number ? s.nodes.join(" ") : "";
  const label = [`${name}${nodes && " · "}${nodes}`, name].find((text) => 6.2 * text.length + 12 < s.width);
  const details = [
    `Segment ${name}, ${s.protocol}`,
    `${plural(s.end - s.start, "position")} from ${count(s.start)}, ${s.open ? "open" : size(s.bytes)}`,
    nodes && `on ${nodes}`,
    s.location,
    s.under_replicated && "lacks a copy",
    s.moving && "is being copied elsewhere",
  ];
  return svg("g", { class: `segment${s.under_replicated ? " lacking" : ""}`, "data-protocol": s.protocol, "data-start": s.start },
    svg("title", {}, details.filter(Boolean).join("\n")),
    svg("rect", { x: s.x, y: y - thickness / 2, width: s.width, height: thickness, rx: 5 }),
    label && svg("text", { x: s.x + 7, y: y + 4 }, label));
}

function positions(all, axis, end) {
  const parts = [
    svg("path", { class: "grid", d: `M${left} ${axis}H${end}v5` }),
    svg("text", { x: end, y: axis + 17, "text-anchor": "end" }, compact(all.at(-1).end)),
  ];
  let labelled = -Infinity;
  for (const s of all) {
    if (s.x - labelled < 48 || end - s.x < 80) continue;
    parts.push(svg("path", { class: "grid", d: `M${s.x} ${axis}v5` }), svg("text", { x: s.x, y: axis + 17 }, compact(s.start)));
    labelled = s.x;
  }
  return parts;
}

// cursors points at each cursor's position, and names those that have room.
function cursors(all, positions, axis, width) {
  const placed = Object.entries(positions).map(([name, position]) => {
    const s = all.find((s) => position < s.end) ?? all.at(-1);
    return { name, position, x: s.x + s.width * Math.min(1, Math.max(0, (position - s.start) / (s.end - s.start || 1))) };
  }).sort((a, b) => a.x - b.x);
  return placed.map(({ name, position, x }, i) => svg("g", { class: "cursor" },
    svg("title", {}, `Cursor ${name}, at ${count(position)}`),
    svg("polygon", { points: `${x - 5},${axis - 9} ${x + 5},${axis - 9} ${x},${axis}` }),
    x + 6.2 * name.length + 16 < (placed[i + 1]?.x ?? width) && svg("text", { x: x + 9, y: axis - 3 }, name)));
}
