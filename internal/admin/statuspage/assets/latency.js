// The state and latency of each site, and the latency of all sites in the last two minutes.

import { createHeaderRow, createHtml, createLabel, createLine, createSvg, formatNumber, getElement, sumValues } from "./dom.js";
import { severityColours, siteStateLabels } from "./health.js";
import { renderChildren } from "./patch.js";

const historyMs = 120_000;
/** A longer pause between two points, as in a hidden tab, interrupts the line. */
const maxGapMs = 8000;

/** @type {{time: number, sites: Site[]}[]} */
let history = [];

/** @type {(overview: Overview) => void} */
export function recordHistory(overview) {
  history = [...history.filter(({ time }) => time > Date.now() - historyMs), { time: Date.now(), sites: overview.sites }];
}

/**
 * Returns the mean over the sites, weighted by rate, of a percentile in floors. It is NaN without traffic.
 * @type {(sites: Site[], operationClass: OperationClass, percentile: "p50_ms" | "p99_ms") => number}
 */
export function getMeanFloors(sites, operationClass, percentile) {
  const measured = sites.filter(({ floor_ms }) => floor_ms > 0);
  const weightedSum = sumValues(measured, ({ latencies, floor_ms }) => (latencies[operationClass].rate * latencies[operationClass][percentile]) / floor_ms);
  return weightedSum / sumValues(measured, ({ latencies }) => latencies[operationClass].rate);
}

/** @type {(site: Site, latency: Latency, scaleMs: number) => SVGElement} */
function createLatencyBar({ floor_ms }, { p50_ms, p99_ms }, scaleMs) {
  const [floorX, medianX, tailX] = [floor_ms, p50_ms, p99_ms].map((milliseconds) => `${100 * Math.min(1, milliseconds / scaleMs)}%`);
  return createSvg("svg", { height: 16, "aria-hidden": true },
    createSvg("rect", { width: floorX, height: 16, rx: 3, class: "filled floor" }),
    createSvg("line", { x1: medianX, x2: tailX, y1: 8, y2: 8, class: "stroked tail" }),
    createSvg("circle", { cx: medianX, cy: 8, r: 5, class: "filled median" }));
}

/** @type {(site: Site) => string} */
function describeMissingLatency({ state, refusal_rate, voting_partition_count, latencies }) {
  if (["down", "unreachable", "unknown"].includes(state)) return "no report";
  if (refusal_rate > 0) return `${formatNumber(refusal_rate)} commands refused a second`;
  if (state === "refusing") return "no write commits";
  if (voting_partition_count === 0) return "its clients are served at another site";
  return latencies.any_write.rate + latencies.read.rate > 0 ? "none of this class" : "no traffic";
}

/** @type {(sites: Site[], operationClass: OperationClass) => void} */
function renderSites(sites, operationClass) {
  const titles = ["floor ms", "median ms", "p99 ms", "floors", "per second"];
  // An outlier is clipped, so that the floors stay readable. Its figure is still printed.
  const highestFloor = Math.max(...sites.map(({ floor_ms }) => floor_ms));
  const highestLatency = Math.max(...sites.map(({ latencies }) => latencies[operationClass].p99_ms));
  const scaleMs = Math.max(1.25 * highestFloor, Math.min(highestLatency, 4 * highestFloor)) || highestLatency;
  const rows = sites.map((site) => {
    const latency = site.latencies[operationClass];
    const [floor, floors] = site.floor_ms > 0 ? [formatNumber(site.floor_ms), (latency.p50_ms / site.floor_ms).toFixed(2)] : ["–", "–"];
    const figures = [floor, formatNumber(latency.p50_ms), formatNumber(latency.p99_ms), floors, formatNumber(latency.rate)];
    const measurements = latency.rate === 0 ? [createHtml("td", { class: "missing", colspan: titles.length + 1 }, describeMissingLatency(site))] : [
      createHtml("td", { class: "chart" }, createLatencyBar(site, latency, scaleMs)),
      ...figures.map((figure, index) => createHtml("td", { "data-title": titles[index] }, figure)),
    ];
    const isCountKnown = site.state !== "unreachable" && site.state !== "unknown"; // Those nodes may run behind a cut link.
    return createHtml("tr", {},
      createHtml("td", { class: "name" }, site.name),
      createHtml("td", { class: "state" }, createHtml("span", { class: `pill ${severityColours[site.severity]}` }, siteStateLabels[site.state])),
      createHtml("td", { class: "nodes" }, `${isCountKnown ? site.node_count - site.unreachable_nodes.length : "?"} of ${site.node_count}`),
      ...measurements);
  });
  renderChildren("sites", createHeaderRow("site", "state", "nodes up", "latency", ...titles), ...rows);
}

/** @type {(operationClass: OperationClass) => void} */
function renderHistory(operationClass) {
  const [top, bottom, left, right] = [22, 78, 66, getElement("history").clientWidth];
  const [medians, tails] = /** @type {const} */ (["p50_ms", "p99_ms"]).map((percentile) =>
    history.map(({ time, sites }) => ({ time, floors: getMeanFloors(sites, operationClass, percentile) })).filter(({ floors }) => floors > 0));
  const highest = Math.max(1.5, Math.ceil(2 * Math.max(...tails.map(({ floors }) => floors))) / 2);
  const lowest = Math.min(1, ...medians.map(({ floors }) => floors));
  /** @type {(floors: number) => number} */
  const getY = (floors) => bottom - ((bottom - top) * (floors - lowest)) / (highest - lowest);
  /** @type {(points: typeof medians, colour: string) => SVGElement} */
  const createCurve = (points, colour) => createSvg("path", {
    class: `stroked ${colour}`,
    d: points.map(({ time, floors }, index) => {
      const x = right - (right - left) * Math.min(1, (Date.now() - time) / historyMs);
      return `${index > 0 && time - points[index - 1].time < maxGapMs ? "L" : "M"}${x},${getY(floors)}h0`;
    }).join(""),
  });
  renderChildren("history",
    createLine(left, top, right, top, "grid"), createLabel(0, top, "minor", `${highest} floors`),
    createLine(left, getY(1), right, getY(1), "stroked thin spare"), createLabel(0, getY(1), "minor", "1 floor"),
    createLabel(left, bottom + 13, "minor", "all sites, 2 minutes ago"), createLabel(right, bottom + 13, "end minor", "now"),
    createCurve(tails, "tail"), createCurve(medians, "median"));
}

/** @type {(overview: Overview, operationClass: OperationClass) => void} */
export function renderLatency(overview, operationClass) {
  renderSites(overview.sites, operationClass);
  renderHistory(operationClass);
}
