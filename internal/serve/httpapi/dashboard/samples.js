// Turns the nodes' running counts into rates and quantiles.

// sample describes a log between two activities. A node counts only if it is
// in both, in the same incarnation, so that one which comes or goes makes no spike.
//
// A node that is lost takes with it what it had counted since the first, and the busiest clients use the sequencer's
// node. So the rate is then how far the tail has moved. That is unknown, and not zero, if no node gave the tail.
export function sample(before, after, log) {
  const time = Date.parse(after.time);
  const seconds = (time - Date.parse(before.time)) / 1000;
  const waits = new Array(after.wait_bounds_ms.length + 1).fill(0);
  let entries = 0, bytes = 0;
  for (const node of after.nodes) {
    const earlier = before.nodes.find((other) => other.incarnation === node.incarnation);
    if (!earlier || earlier.entries > node.entries) continue;
    entries += node.entries - earlier.entries;
    bytes += node.bytes - earlier.bytes;
    node.waits.forEach((n, i) => (waits[i] += n - earlier.waits[i]));
  }
  if (before.nodes.some((node) => !after.nodes.some((other) => other.incarnation === node.incarnation))) {
    const total = (name) => before.nodes.reduce((sum, node) => sum + node[name], 0);
    const [from, to] = [before, after].map((activity) => tails(activity).get(log));
    if (from != null && to != null) {
      entries = Math.max(entries, to - from);
      bytes = Math.max(bytes, (entries * total("bytes")) / (total("entries") || 1));
    } else {
      entries = bytes = null;
    }
  }
  const perSecond = (n) => (n == null ? null : n / seconds);
  const at = (q) => quantile(waits, after.wait_bounds_ms, q);
  return { time, rate: perSecond(entries), bytes: perSecond(bytes), p50: at(0.5), p99: at(0.99), worst: at(1) };
}

// quantile is the upper bound of the bucket that holds it, or null if nothing was counted.
function quantile(counts, bounds, q) {
  let rank = Math.ceil(q * counts.reduce((a, b) => a + b));
  if (rank <= 0) return null;
  return bounds[counts.findIndex((n) => (rank -= n) <= 0)] ?? bounds.at(-1);
}

// tails maps each log to its tail. During a handover two nodes may both give one.
export function tails(activity) {
  const all = new Map();
  for (const [log, tail] of activity.nodes.flatMap((node) => Object.entries(node.tails))) {
    all.set(log, Math.max(tail, all.get(log) ?? 0));
  }
  return all;
}

// rates maps each log to how fast its tail moved.
export function rates(before, after) {
  const earlier = tails(before);
  const seconds = (Date.parse(after.time) - Date.parse(before.time)) / 1000;
  return new Map([...tails(after)].map(([log, tail]) => [log, Math.max(0, tail - (earlier.get(log) ?? tail)) / seconds]));
}

// A log's samples outlast a reload, and a look at another log, for as long as the tab is open.
export function keep(log) {
  try {
    if (log) sessionStorage.setItem(`samples ${log.name}`, JSON.stringify(log.samples));
  } catch {
    // The storage is full, so this log's charts will start again.
  }
}

export const kept = (name) => JSON.parse(sessionStorage.getItem(`samples ${name}`)) ?? [];
