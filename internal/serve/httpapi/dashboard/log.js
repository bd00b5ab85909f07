// The selected log: its figures, its handovers and its readers.

import { drawCharts } from "./charts.js";
import { $, age, count, duration, html, pill, plural, quiet, show, size, table, when } from "./dom.js";
import { drawTrack } from "./track.js";

const maxHandovers = 200, maxCursors = 100;

export function drawLog({ name, chain, tail, activity, samples }) {
  const open = chain.segments.at(-1), latest = samples.at(-1);
  const ratio = Math.max(0, ...activity.nodes.map((node) => node.compression_ratio ?? 0));
  $("name").textContent = name;
  show($("protocol"), pill(open.protocol), chain.swapping_to && pill(chain.swapping_to, `swapping to ${chain.swapping_to}`));
  show($("figures"), Object.entries({
    "Entries a second": latest?.rate != null ? count(latest.rate) : "–",
    "Bytes a second": latest?.bytes != null ? size(latest.bytes) : "–",
    "Latency, p99": duration(latest?.p99),
    "Tail": count(tail),
    "Trim point": count(chain.trim_point),
    "Size": size(chain.segments.reduce((bytes, s) => bytes + s.bytes, chain.older?.bytes ?? 0)),
    ...(chain.layout.compress === "zstd" && { "Compression": ratio > 0 ? `${ratio.toFixed(1)} to 1` : "–" }),
    "Sequencer": open.sequencer,
  }).map(([label, value]) => html("div", {}, html("dt", {}, label), html("dd", {}, value))));
  $("policy").textContent = describePolicy(chain.policy);
  drawTrack(chain, tail);
  drawCharts(samples, chain.segments, Date.parse(activity.time));
  drawHandovers(chain);
  drawReaders(chain, tail, activity);
}

function describePolicy(p) {
  const limit = (bytes, ms) => [bytes > 0 && size(bytes), ms > 0 && age(ms)].filter(Boolean).join(" or ");
  const cursors = limit(p.cursor_bytes, p.cursor_age_ms);
  return [
    `Keeps ${limit(p.retain_bytes, p.retain_age_ms) || "everything"}`,
    cursors && `cursors may hold ${cursors}`,
    p.archive_to && `archives to ${[p.archive_to, p.archive_mirror].filter(Boolean).join(" and ")} after ${age(p.archive_after_ms)}`,
  ].filter(Boolean).join(" · ");
}

function drawHandovers(chain) {
  const rows = chain.segments.slice(-maxHandovers).reverse().map((s) => [
    quiet(s.number), when(s.opened), pill(s.protocol), s.reason, quiet(s.by), s.sequencer, count(s.start), duration(s.pause_ms),
  ]);
  show($("history"), table(["Segment", "When", "Protocol", "Why", "By", "Sequencer", "From", "Pause"], rows));
}

function drawReaders(chain, tail, activity) {
  const all = [
    ...Object.entries(chain.cursors).sort(([, a], [, b]) => a - b).slice(0, maxCursors).map(([name, position]) => ({ name, at: "cursor", position })),
    ...activity.nodes.flatMap((node) => node.readers.map((r) => ({ name: r.client, at: node.name, position: r.position }))),
  ];
  const rows = all.map((r) => [r.name, quiet(r.at), count(Math.max(0, tail - r.position))]);
  const unlisted = activity.nodes.reduce((n, node) => n + node.reader_count - node.readers.length, Math.max(0, Object.keys(chain.cursors).length - maxCursors));
  if (unlisted > 0) rows.push([quiet(`and ${plural(unlisted, "reader")} further ahead`), "", ""]);
  if (rows.length === 0) rows.push([quiet("Nobody is reading."), "", ""]);
  show($("readers"), table(["Reader", "At", "Entries behind"], rows));
}
