// The totals, and the tables of keys and round trips.

import { createHeaderRow, createHtml, createSvg, formatNumber, sumValues } from "./dom.js";
import { getMeanFloors } from "./latency.js";
import { renderChildren } from "./patch.js";

/**
 * Rounds down, so that 100% means all.
 * @type {(sites: Site[]) => string}
 */
function formatOneTripShare(sites) {
  const share = sumValues(sites, ({ one_trip_rate }) => one_trip_rate) / sumValues(sites, ({ latencies }) => latencies.any_write.rate);
  return Number.isNaN(share) ? "–" : `${Math.floor(1000 * share + 1e-6) / 10}%`;
}

/** @type {(overview: Overview) => void} */
export function renderTotals({ sites }) {
  /** @type {(title: string, value: string, unit: string, colour?: string) => HTMLElement} */
  const createTotal = (title, value, unit, colour = "") =>
    createHtml("div", {}, createHtml("dt", {}, title), createHtml("dd", { class: colour }, value, createHtml("small", {}, unit)));
  const floors = getMeanFloors(sites, "any_write", "p50_ms");
  const refusalRate = sumValues(sites, ({ refusal_rate }) => refusal_rate);
  renderChildren("totals",
    createTotal("In one round trip", formatOneTripShare(sites), "of writes"),
    createTotal("Median write", Number.isNaN(floors) ? "–" : floors.toFixed(2), "floors"),
    createTotal("Writes", formatNumber(sumValues(sites, ({ latencies }) => latencies.any_write.rate)), "a second"),
    createTotal("Reads", formatNumber(sumValues(sites, ({ latencies }) => latencies.read.rate)), "a second"),
    createTotal("Refused or unknown", formatNumber(refusalRate), "a second", refusalRate > 0 ? "bad" : ""));
}

const SHOWN_TAG_COUNT = 5;

/** @type {(keys: HotKey[]) => HTMLElement[]} */
function createRateRows(keys) {
  const highestRate = Math.max(...keys.map((key) => key.reads_per_second + key.writes_per_second));
  return keys.map(({ name, reads_per_second, writes_per_second }) => {
    const [writeWidth, readWidth] = [writes_per_second, reads_per_second].map((rate) => `${(100 * rate) / highestRate}%`);
    const bar = createSvg("svg", { "aria-hidden": true },
      createSvg("rect", { width: writeWidth, height: "100%", class: "filled write" }),
      createSvg("rect", { x: writeWidth, width: readWidth, height: "100%", class: "filled read" }));
    return createHtml("tr", {}, createHtml("td", {}, createHtml("code", {}, name), bar),
      ...[writes_per_second, reads_per_second].map((rate) => createHtml("td", {}, formatNumber(rate))));
  });
}

/** @type {(overview: Overview) => void} */
export function renderHotKeys({ hot_keys, hot_tags, hides_keys }) {
  const tagRows = createRateRows(hot_tags.slice(0, SHOWN_TAG_COUNT).map((tag) => ({ ...tag, name: `{${tag.tag}} in partition ${tag.partition}` })));
  renderChildren("tags", ...(tagRows.length > 0 ? [createHeaderRow("hash tag", "writes/s", "reads/s"), ...tagRows] : []));
  const rows = createRateRows(hot_keys);
  const placeholder = createHtml("tr", {}, createHtml("th", { colspan: 3 }, hides_keys ? "This user may not see the keys." : "No key stands out."));
  renderChildren("keys", ...(rows.length > 0 ? [createHeaderRow("key", "writes/s", "reads/s"), ...rows] : [placeholder]));
}

/** @type {(overview: Overview) => void} */
export function renderDelays({ sites, rtt_ms, health }) {
  const highestDelay = Math.max(...rtt_ms.flat());
  const names = sites.map(({ name }) => name);
  /** @type {(from: number, to: number) => HTMLElement} */
  const createCell = (from, to) => {
    if (from === to) return createHtml("td");
    const link = health.links.find((candidate) => candidate.sites.includes(names[from]) && candidate.sites.includes(names[to]));
    if (link?.cut) return createHtml("td", { class: "bad" }, "cut");
    const text = rtt_ms[from][to] > 0 ? String(Math.round(rtt_ms[from][to])) : "?";
    if (link) return createHtml("td", { class: "warning", title: `normally ${link.baseline_ms} ms; the jitter is ${link.jitter_ms} ms` }, text);
    const cell = createHtml("td", {}, text);
    cell.style.setProperty("--share", String(rtt_ms[from][to] / highestDelay || 0));
    return cell;
  };
  renderChildren("delays", createHeaderRow("", ...names),
    ...names.map((name, from) => createHtml("tr", {}, createHtml("th", {}, name), ...names.map((_, to) => createCell(from, to)))));
}
