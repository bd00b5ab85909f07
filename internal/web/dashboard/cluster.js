// The cluster as a whole: its health, logs, nodes and redundancy.

import { $, bar, compact, html, plural, quiet, show, size } from "./dom.js";

const maxLogs = 200;

// drawHealth shows the cluster's problems, or the error that keeps the page from knowing them.
export function drawHealth(status, error) {
  const locked = ["UNAUTHENTICATED", "FORBIDDEN"].includes(error?.code);
  $("health").textContent = locked ? "No access" : error ? "No answer" : status.healthy ? "Healthy" : "Not healthy";
  $("health").dataset.state = !error && status.healthy ? "up" : "down";
  document.body.classList.toggle("stale", Boolean(error));
  show($("problems"), (error ? [error.message] : status.problems).map((problem) => html("li", {}, problem)));
  if (error) return;
  const up = status.nodes.filter((node) => node.state !== "down").length;
  $("summary").textContent = `${up} of ${plural(status.nodes.length, "node")} up · ${plural(status.logs.length, "log")}`;
}

export function drawLogs(status, rates, selected) {
  const logs = status.logs.filter((log) => log.name.includes($("filter").value));
  show($("logs"),
    logs.slice(0, maxLogs).map((log) =>
      html("a", { class: "row", href: `#${log.name}`, "aria-current": log.name === selected },
        html("span", { class: "dot", "data-protocol": log.protocol }),
        html("b", {}, log.name),
        quiet(log.protocol),
        html("span", { class: "end quiet" }, `${compact(Math.round(rates.get(log.name) ?? 0))}/s`))),
    logs.length > maxLogs && html("p", {}, quiet(`and ${logs.length - maxLogs} more`)));
}

export function drawNodes(status) {
  show($("nodes"), status.nodes.map((node) => {
    const role = node.name === status.metadata_leader ? "metadata leader" : node.metadata_member && "metadata";
    const sequenced = status.logs.filter((log) => log.sequencer === node.name).length;
    return html("div", { class: "node", "data-state": node.state, "data-node": node.name, title: node.endpoint },
      html("div", { class: "row" },
        html("span", { class: "dot" }),
        html("b", {}, node.name),
        node.state !== "up" && html("span", { class: "pill" }, node.state),
        quiet([node.zone, node.state === "up" && role].filter(Boolean).join(" · ")),
        node.state !== "retiring" && html("button", { class: "end", "aria-label": `Retire ${node.name}` }, "Retire")),
      bar(node.used_bytes / (node.used_bytes + node.free_bytes)),
      html("div", { class: "row" },
        quiet(`${size(node.used_bytes)} used, ${size(node.free_bytes)} free`),
        sequenced > 0 && html("span", { class: "end quiet" }, plural(sequenced, "log"))));
  }));
}

export function drawRedundancy(status) {
  const segments = status.logs.reduce((n, log) => n + log.segments, 0), lacking = status.under_replicated_segments;
  show($("redundancy"),
    html("div", { "data-state": lacking ? "repairing" : "up" },
      `${segments - lacking} of ${plural(segments, "segment")} fully copied`,
      bar(segments ? 1 - lacking / segments : 1)));
}
