// The rate and the latency over time, on a ground coloured by the protocol in use.

import { $, compact, duration, show, svg } from "./dom.js";

// The charts show at least minSpan, and grow to maxSpan as the page stays open.
const minSpan = 60e3;
export const maxSpan = 3600e3;
const margin = { left: 46, top: 18, bottom: 20 };

export function drawCharts(samples, segments, now) {
  const from = Math.min(now - minSpan, samples[0]?.time ?? now);

  const peak = Math.max(4, ...samples.map((s) => s.rate));
  const power = 10 ** Math.floor(Math.log10(peak / 4));
  const step = [1, 2, 2.5, 5, 10].find((n) => 4 * n * power >= peak) * power;
  draw($("rate"), ["rate"], [0, 1, 2, 3, 4].map((i) => i * step), (v) => v / (4 * step), compact);

  const worst = Math.max(10, ...samples.map((s) => s.worst));
  const decades = Array.from({ length: Math.ceil(Math.log10(worst)) + 2 }, (_, i) => 10 ** (i - 1));
  draw($("wait"), ["worst", "p99", "p50"], decades, (v) => (Math.log10(v) + 1) / (decades.length - 1), duration);

  // scale maps a value onto 0 to 1.
  function draw(chart, series, ticks, scale, label) {
    const width = chart.clientWidth, floor = chart.clientHeight - margin.bottom;
    const x = (time) => margin.left + (width - margin.left) * Math.min(1, Math.max(0, (time - from) / (now - from)));
    const y = (value) => floor - (floor - margin.top) * scale(value);
    const tick = [15e3, 30e3, 60e3, 120e3, 300e3, 600e3].find((n) => now - from <= 5 * n) ?? 900e3;
    const ages = Array.from({ length: Math.floor((now - from) / tick) + 1 }, (_, i) => i * tick);
    show(chart,
      svg("g", {}, ticks.flatMap((value) => [
        svg("path", { class: "grid", d: `M${margin.left} ${y(value)}H${width}` }),
        svg("text", { x: margin.left - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)),
      ])),
      svg("g", {}, ages.map((age) =>
        svg("text", { x: x(now - age), y: floor + 16, "text-anchor": age ? "middle" : "end" }, !age ? "now" : tick < 60e3 ? `−${age / 1000} s` : `−${age / 60e3} min`))),
      svg("g", {}, handovers(segments, from, now, x, floor)),
      series.map((name) => svg("path", { class: `series ${name}`, d: line(samples, name, x, y) })));
  }
}

// line breaks where there is no value, or the page was not looking.
function line(samples, name, x, y) {
  return samples.map((s, i) => {
    const joined = samples[i - 1]?.[name] != null && s.time - samples[i - 1].time < 5000;
    return s[name] == null ? "" : `${joined ? "L" : "M"}${x(s.time).toFixed(1)} ${y(s[name]).toFixed(1)}${joined ? "" : "h0"}`;
  }).join("");
}

// handovers marks each handover but a roll to a new segment, and names the swaps.
function handovers(segments, from, now, x, floor) {
  let labelled = -Infinity;
  return segments.flatMap((segment, i) => {
    const opened = Date.parse(segment.opened);
    const closed = segments[i + 1] ? Date.parse(segments[i + 1].opened) : now;
    if (closed < from) return [];
    const hue = { "data-protocol": segment.protocol }, left = x(opened);
    const parts = [svg("rect", { ...hue, class: "band", x: left, y: margin.top, width: Math.max(0, x(closed) - left), height: floor - margin.top })];
    if (i > 0 && opened > from && segment.reason !== "the segment was full") {
      parts.push(svg("path", { ...hue, class: "mark", d: `M${left} 2V${floor}` }));
      if (left - labelled > 60 && x(now) - left > 50) {
        parts.push(svg("text", { ...hue, x: left + 5, y: 11 }, segment.reason === "swap" ? segment.protocol : "handover"));
        labelled = left;
      }
    }
    return parts;
  });
}
