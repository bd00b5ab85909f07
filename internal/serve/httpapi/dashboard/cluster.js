// The cluster as a whole: its health, logs, nodes and redundancy.

import { $, bar, compact, html, plural, quiet, show, size } from "./dom.js";

export const maxLogs = 200;

// An access token without the metrics grant is told nothing of disks or copies.
const hasDisk = (node) => node.used_bytes + node.free_bytes > 0;

// drawHealth shows the cluster's problems, or the error that keeps the page from knowing them.
export function drawHealth(status, error) {
  const locked = ["UNAUTHENTICATED", "FORBIDDEN"].includes(error?.code);
  $("health").textContent = locked ? "No access" : error ? "No answer" : status.healthy ? "Healthy" : "Not healthy";
  $("health").dataset.state = !error && status.healthy ? "up" : "down";
  document.body.classList.toggle("stale", Boolean(error));
  show($("problems"), error ? html("li", {}, error.message) : findings(status, "problem"));
  show($("elsewhere"), error && !locked ? otherNodes(status) : []);
  show($("warnings"), error ? [] : findings(status, "warning"));
  if (error) return;
  const up = status.nodes.filter((node) => node.state === "up").length;
  $("summary").textContent = `${up} of ${plural(status.nodes.length, "node")} up · ${plural(status.log_count, "log")}`
    + (status.balancing ?? []).map((line) => ` · ${line}`).join("");
}

function findings(status, severity) {
  return status.findings.filter((finding) => finding.severity === severity).map(({ code, detail, action }) =>
    html("li", {}, html("b", {}, code), ` ${[detail, action].filter(Boolean).join(": ")}`));
}

// otherNodes links to the same page on the nodes that were up when this one last answered. HTTP is on the port after a node's endpoint.
function otherNodes(status) {
  const links = (status?.nodes ?? []).filter((node) => node.state === "up").flatMap((node) => {
    const host = node.endpoint.replace(/\d+$/, (port) => Number(port) + 1);
    return host && host !== location.host ? html("a", { href: `${location.protocol}//${host}/${location.hash}` }, node.name) : [];
  });
  return links.length > 0 ? ["Open this page on another node:", ...links].map((item) => html("span", {}, item)) : [];
}

export function drawLogs(status, rates, selected) {
  const logs = status.logs.filter((log) => log.name.startsWith($("filter").value));
  show($("logs"),
    logs.map((log) =>
      html("a", { class: "row", href: `#${log.name}`, "aria-current": log.name === selected },
        html("span", { class: "dot", "data-protocol": log.protocol }),
        html("b", {}, log.name),
        quiet(log.protocol),
        html("span", { class: "end quiet" }, `${compact(Math.round(rates.get(log.name) ?? 0))}/s`))),
    status.more_logs && html("p", {}, quiet("Type the start of a name to see others.")));
}

export function drawNodes(status) {
  show($("nodes"), status.nodes.map((node) => {
    const role = node.name === status.metadata_leader ? "metadata leader" : node.metadata_member && "metadata";
    const sequenced = node.sequenced_logs;
    return html("div", { class: "node", "data-state": node.state, "data-node": node.name, title: node.endpoint },
      html("div", { class: "row" },
        html("span", { class: "dot" }),
        html("b", {}, node.name),
        node.state !== "up" && html("span", { class: "pill" }, node.state),
        quiet([node.zone, node.state === "up" && role].filter(Boolean).join(" · ")),
        node.state !== "retiring" && html("button", { class: "end", "aria-label": `Retire ${node.name}` }, "Retire")),
      hasDisk(node) && bar(node.used_bytes / (node.used_bytes + node.free_bytes)),
      html("div", { class: "row" },
        hasDisk(node) && quiet(`${size(node.used_bytes)} used, ${size(node.free_bytes)} free`),
        sequenced > 0 && html("span", { class: "end quiet" }, plural(sequenced, "log"))));
  }));
}

// peaks holds the most bytes seen left in each piece of work, which its bar is measured against.
let peaks = new Map();

// drawRedundancy also shows the work in hand. Retirements maps nodes to their progress.
export function drawRedundancy(status, retirements) {
  $("redundancy").parentElement.hidden = !status.nodes.some(hasDisk);
  const segments = status.segment_count, lacking = status.under_replicated_segments;
  const jobs = [...retirements].map(([node, progress]) => [`Retiring ${node}`, progress]);
  if (lacking) jobs.unshift(["Repair", { segments_left: lacking, bytes_left: status.under_replicated_bytes, stuck: [] }]);
  peaks = new Map(jobs.map(([name, job]) => [name, Math.max(job.bytes_left, peaks.get(name) ?? 0)]));
  show($("redundancy"),
    html("div", { "data-state": lacking ? "repairing" : "up" },
      `${segments - lacking} of ${plural(segments, "segment")} fully copied`,
      bar(segments ? 1 - lacking / segments : 1)),
    jobs.map(([name, job]) => html("div", { class: "job" },
      html("b", {}, name),
      bar(1 - job.bytes_left / peaks.get(name)),
      quiet(`${plural(job.segments_left, "segment")}, ${size(job.bytes_left)} left`),
      job.stuck.map((why) => html("p", { class: "bad" }, why)))));
}
