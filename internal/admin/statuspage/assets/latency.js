// Measured latency against the floor: at each site now, and over all sites in the last two minutes.

import { createLabel, createLine, createSvg, formatNumber, getElement, listTicks, sumValues, truncateName } from "./dom.js";

const plot = { left: 100, right: 455, top: 30, rowHeight: 27 };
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

/** @type {(sites: Site[], operationClass: OperationClass) => void} */
function renderSites(sites, operationClass) {
  const figure = getElement("latency");
  const bottom = plot.top + sites.length * plot.rowHeight;
  // An outlier is clipped, so that the floors stay readable. Its figure is still printed.
  const highestFloor = Math.max(...sites.map(({ floor_ms }) => floor_ms));
  const highestLatency = Math.max(...sites.map(({ latencies }) => latencies[operationClass].p99_ms));
  const ticks = listTicks(Math.max(1.25 * highestFloor, Math.min(highestLatency, 4 * highestFloor)));
  /** @type {(milliseconds: number) => number} */
  const getX = (milliseconds) => plot.left + (plot.right - plot.left) * Math.min(1, milliseconds / ticks[ticks.length - 1]);
  /** @type {(y: number, classes: string, cells: string[]) => SVGElement[]} */
  const createCells = (y, classes, cells) => cells.map((text, index) => createLabel(530 + 55 * index, y, `end ${classes}`, text));
  figure.setAttribute("viewBox", `0 0 640 ${bottom + 8}`);
  figure.replaceChildren(...createCells(plot.top - 10, "minor", ["median", "p99", "floors"]));
  for (const tick of ticks) {
    figure.append(createLine(getX(tick), plot.top, getX(tick), bottom, "grid"), createLabel(getX(tick), plot.top - 10, "middle minor", tick ? `${tick}` : "0 ms"));
  }
  sites.forEach(({ name, floor_ms, latencies }, index) => {
    const y = plot.top + (index + 0.5) * plot.rowHeight;
    const { rate, p50_ms, p99_ms } = latencies[operationClass];
    figure.append(createLabel(0, y, "", truncateName(name)),
      createSvg("rect", { x: plot.left, y: y - 8, width: getX(floor_ms) - plot.left, height: 16, rx: 2, class: "filled floor" }));
    if (rate === 0) {
      figure.append(createLabel(640, y, "end minor", "no traffic"));
      return;
    }
    figure.append(createLine(getX(p50_ms), y, getX(p99_ms), y, "stroked tail"),
      createSvg("circle", { cx: getX(p50_ms), cy: y, r: 5, class: "filled median" }),
      ...createCells(y, "", [formatNumber(p50_ms), formatNumber(p99_ms), floor_ms > 0 ? (p50_ms / floor_ms).toFixed(2) : "–"]));
  });
}

/** @type {(operationClass: OperationClass) => void} */
function renderHistory(operationClass) {
  const [top, bottom, right] = [14, 84, 640];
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
      const x = right - (right - plot.left) * Math.min(1, (Date.now() - time) / historyMs);
      return `${index > 0 && time - points[index - 1].time < maxGapMs ? "L" : "M"}${x},${getY(floors)}h0`;
    }).join(""),
  });
  getElement("history").replaceChildren(
    createLabel(0, (top + bottom) / 2, "", "all sites"),
    createLine(plot.left, top, right, top, "grid"), createLabel(plot.left - 8, top, "end minor", `${highest} floors`),
    createLine(plot.left, getY(1), right, getY(1), "stroked thin spare"), createLabel(plot.left - 8, getY(1), "end minor", "1 floor"),
    createLabel(plot.left, bottom + 13, "minor", "2 minutes ago"), createLabel(right, bottom + 13, "end minor", "now"),
    createCurve(tails, "tail"), createCurve(medians, "median"));
}

/** @type {(overview: Overview, operationClass: OperationClass) => void} */
export function renderLatency(overview, operationClass) {
  renderSites(overview.sites, operationClass);
  renderHistory(operationClass);
}
