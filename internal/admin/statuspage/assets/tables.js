// The totals, and the tables of keys, round trips and sites.

import { createHeaderRow, createHtml, createSvg, formatNumber, getElement, sumValues } from "./dom.js";
import { getMeanFloors } from "./latency.js";

/** @type {(site: Site) => number} */
const getWriteRate = ({ latencies }) => latencies.write.rate + latencies.contended_write.rate;

/**
 * Rounds down, so that 100% means all.
 * @type {(sites: Site[]) => string}
 */
function formatOneTripShare(sites) {
  const share = sumValues(sites, ({ one_trip_rate }) => one_trip_rate) / sumValues(sites, getWriteRate);
  return Number.isNaN(share) ? "–" : `${Math.floor(1000 * share + 1e-6) / 10}%`;
}

/** @type {(overview: Overview) => void} */
export function renderTotals({ sites }) {
  /** @type {(title: string, value: string, unit: string, colour?: string) => HTMLElement} */
  const createTotal = (title, value, unit, colour = "") =>
    createHtml("div", {}, createHtml("dt", {}, title), createHtml("dd", { class: colour }, value, createHtml("small", {}, unit)));
  const floors = getMeanFloors(sites, "write", "p50_ms");
  const refusalRate = sumValues(sites, ({ refusal_rate }) => refusal_rate);
  getElement("totals").replaceChildren(
    createTotal("In one round trip", formatOneTripShare(sites), "of writes"),
    createTotal("Median uncontended write", Number.isNaN(floors) ? "–" : floors.toFixed(2), "floors"),
    createTotal("Writes", formatNumber(sumValues(sites, getWriteRate)), "a second"),
    createTotal("Reads", formatNumber(sumValues(sites, ({ latencies }) => latencies.read.rate)), "a second"),
    createTotal("Refused or unknown", formatNumber(refusalRate), "a second", refusalRate > 0 ? "bad" : ""));
}

/** @type {(overview: Overview) => void} */
export function renderHotKeys({ hot_keys }) {
  const highestRate = Math.max(...hot_keys.map((key) => key.reads_per_second + key.writes_per_second));
  const rows = hot_keys.map(({ name, reads_per_second, writes_per_second }) => {
    const [writeWidth, readWidth] = [writes_per_second, reads_per_second].map((rate) => `${(100 * rate) / highestRate}%`);
    const bar = createSvg("svg", { "aria-hidden": true },
      createSvg("rect", { width: writeWidth, height: "100%", class: "filled write" }),
      createSvg("rect", { x: writeWidth, width: readWidth, height: "100%", class: "filled read" }));
    return createHtml("tr", {}, createHtml("td", { title: name }, name),
      ...[bar, formatNumber(writes_per_second), formatNumber(reads_per_second)].map((cell) => createHtml("td", {}, cell)));
  });
  const placeholder = createHtml("tr", {}, createHtml("th", { colspan: 4 }, "No key stands out."));
  getElement("keys").replaceChildren(...(rows.length > 0 ? [createHeaderRow("key", "", "writes/s", "reads/s"), ...rows] : [placeholder]));
}

/** @type {(overview: Overview) => void} */
export function renderDelays({ sites, rtt_ms }) {
  const highestDelay = Math.max(...rtt_ms.flat());
  const rows = rtt_ms.map((row, from) => {
    const distances = row.map((roundTrip) => (roundTrip > 0 ? Math.abs(roundTrip - sites[from].floor_ms) : Infinity));
    const floorSite = sites[from].floor_ms > 0 ? distances.indexOf(Math.min(...distances)) : -1;
    return createHtml("tr", {}, createHtml("th", { title: sites[from].name }, sites[from].name), ...row.map((roundTrip, to) => {
      const cell = createHtml("td", { class: to === floorSite && roundTrip > 0 ? "is-floor" : "" }, from === to ? "" : roundTrip > 0 ? formatNumber(roundTrip) : "?");
      cell.style.setProperty("--share", String(roundTrip / highestDelay || 0));
      return cell;
    }));
  });
  getElement("delays").replaceChildren(createHeaderRow("", ...sites.map(({ name }) => name)), ...rows);
}

/** @type {(overview: Overview) => void} */
export function renderSites({ sites, partitions }) {
  const known = partitions.filter(({ epoch }) => epoch > 0);
  const rows = sites.map((site) => {
    const votingCount = known.filter(({ live_sites }) => live_sites.includes(site.name)).length;
    /** @type {(count: number, total: number, title: string) => HTMLElement} */
    const createShare = (count, total, title) =>
      createHtml("td", { class: count === total ? "" : count > 0 ? "warning" : "bad", title }, `${count} of ${total}`);
    return createHtml("tr", {}, createHtml("td", { title: site.name }, site.name),
      createShare(votingCount, known.length, ""),
      createShare(site.node_count - site.unreachable_nodes.length, site.node_count, site.unreachable_nodes.map((node) => `${node} does not answer`).join("\n")),
      ...[formatNumber(getWriteRate(site)), formatNumber(site.latencies.read.rate), formatOneTripShare([site])].map((text) => createHtml("td", {}, text)));
  });
  getElement("sites").replaceChildren(createHeaderRow("site", "votes in", "nodes up", "writes/s", "reads/s", "one trip"), ...rows);
}
