// Polls the node that served the page, and redraws.

import * as api from "./api.js";
import { maxSpan } from "./charts.js";
import { drawHealth, drawLogs, drawNodes, drawRedundancy, maxLogs } from "./cluster.js";
import { askRetire, askSwap, askToken } from "./dialogs.js";
import { $ } from "./dom.js";
import { browse, drawEntries } from "./entries.js";
import { drawLog } from "./log.js";
import { keep, kept, rates, sample, tails } from "./samples.js";

// A chain is fetched when it changes, and also this often, since a segment can lose a copy without a change.
const chainMaxAge = 5000;

let status, logRates = new Map();
let log; // what is known of the selected log

// every runs a step at an interval while the page is visible, never two at once.
async function every(interval, step) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, interval));
    if (!document.hidden) await step();
    await pause;
  }
}

async function pollStatus() {
  try {
    status = await api.get(`status?${new URLSearchParams({ prefix: $("filter").value, limit: maxLogs })}`);
  } catch (error) {
    drawHealth(status, error);
    return;
  }
  drawHealth(status);
  drawNodes(status);
  select();
  drawRedundancy(status, await retirements());
}

async function retirements() {
  const names = status.nodes.filter((node) => node.state === "retiring").map((node) => node.name);
  const all = await Promise.all(names.map(async (name) => [name, await api.get(api.retirePath(name)).catch(() => null)]));
  return new Map(all.filter(([, progress]) => progress));
}

function select() {
  if (!status) return;
  // A log that is not on a partial page may still exist.
  const mayExist = (name) => name && (status.logs.length < status.log_count || status.logs.some((l) => l.name === name));
  const name = [location.hash.slice(1), log?.name].find(mayExist) ?? status.logs[0]?.name;
  if (name !== log?.name) {
    keep(log);
    log = name && { name, samples: kept(name), tail: 0 };
    browse(null);
    pollLog();
  }
  draw();
}

// note keeps an error for when there is nothing else to show. What was last known is shown if there is any.
const note = (polled) => (error) => void (polled.error = error);

async function pollLog() {
  const polled = log;
  if (!polled || polled.polling) return;
  polled.polling = true;
  const activity = await api.get(api.logPath(polled.name, "activity")).catch(note(polled));
  if (activity) {
    if (polled.activity) {
      const next = sample(polled.activity, activity, polled.name);
      polled.samples = [...polled.samples.filter((s) => next.time - s.time < maxSpan), next];
      logRates = rates(polled.activity, activity);
    }
    polled.activity = activity;
    polled.tail = tails(activity).get(polled.name) ?? polled.tail;
    pollChain(polled);
  }
  polled.polling = false;
  draw();
}

// pollChain is not awaited, so that the charts go on while the metadata store is down.
async function pollChain(polled) {
  const current = polled.chain?.version >= polled.activity.chain_version && Date.now() - polled.fetched < chainMaxAge;
  if (current || polled.fetching) return;
  polled.fetching = true;
  polled.chain = await api.get(api.logPath(polled.name, "chain") + "?newest=500").catch(note(polled)) ?? polled.chain;
  Object.assign(polled, { fetching: false, fetched: Date.now() });
  draw();
}

function draw() {
  if (status) drawLogs(status, logRates, log?.name);
  $("log").hidden = !log?.chain;
  $("empty").hidden = !status || status.log_count > 0;
  $("unavailable").hidden = !log?.error || Boolean(log.chain);
  $("unavailable").textContent = log?.error?.message;
  if (log?.chain) {
    drawLog(log);
    drawEntries(log);
  }
}

$("open-swap").onclick = () => askSwap(log.name);
$("open-token").onclick = askToken;
$("nodes").onclick = (event) => event.target.matches("button") && askRetire(event.target.closest(".node").dataset.node);
$("filter").oninput = draw; // The next poll brings the logs that this page lacks.
addEventListener("resize", draw);
addEventListener("pagehide", () => keep(log));
addEventListener("hashchange", select);
every(2000, pollStatus);
every(1000, pollLog);
