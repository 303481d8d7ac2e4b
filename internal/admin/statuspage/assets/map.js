// The sites on an ellipse, with the messages of one write between them.

import { createLabel, createLine, createSvg, estimateNameWidth, formatNumber, getElement, sumValues, truncateName } from "./dom.js";
import { severityColours, siteStateLabels } from "./health.js";
import { renderChildren } from "./patch.js";

/** @typedef {{x: number, y: number}} Point */

/** The space around the ellipse, for the labels. */
const margin = { x: 52, y: 56 };
/** The animation shows one write in this time, and then pauses until loopSeconds. */
const writeSeconds = 2.4;
const loopSeconds = 3;

/**
 * Returns the sites in the order of the shortest round tour, so that near sites become neighbours.
 * @param {number[][]} roundTrips
 * @returns {number[]}
 */
function findShortestTour(roundTrips) {
  let best = { tour: [0], length: Infinity };
  /** @type {(tour: number[], length: number) => void} */
  const extendTour = (tour, length) => {
    const last = tour[tour.length - 1];
    if (length >= best.length) return;
    if (tour.length === roundTrips.length) {
      // Of a tour and its reverse, only one counts, so that rounding errors cannot flip the map.
      if (tour[1] < last && length + roundTrips[last][0] < best.length) best = { tour, length: length + roundTrips[last][0] };
      return;
    }
    roundTrips[last].forEach((roundTrip, next) => tour.includes(next) || extendTour([...tour, next], length + roundTrip));
  };
  extendTour([0], 0);
  return best.tour;
}

/** The layout is kept until more links are measured, so that neither noise nor a cut reorders the sites. */
let layout = { linkCount: -1, points: /** @type {Point[]} */ ([]) };

/**
 * Spaces the sites on the unit circle half evenly, and half by their round trips.
 * @param {number[][]} roundTrips
 * @returns {Point[]}
 */
function getSitePoints(roundTrips) {
  const linkCount = roundTrips.flat().filter((roundTrip) => roundTrip > 0).length;
  if (linkCount <= layout.linkCount && roundTrips.length === layout.points.length) return layout.points;
  const tour = findShortestTour(roundTrips);
  const gaps = tour.map((site, index) => 1 + roundTrips[site][tour[(index + 1) % tour.length]]);
  const totalGap = sumValues(gaps, (gap) => gap);
  layout = { linkCount, points: [] };
  let angle = -Math.PI / 2;
  tour.forEach((site, index) => {
    layout.points[site] = { x: Math.cos(angle), y: Math.sin(angle) };
    angle += Math.PI * (gaps[index] / totalGap + 1 / tour.length);
  });
  return layout.points;
}

/**
 * Returns a dot that travels from one point to another between two times of the write.
 * @type {(from: Point, to: Point, startMs: number, endMs: number, totalMs: number, colour: string) => SVGElement}
 */
function createMessage(from, to, startMs, endMs, totalMs, colour) {
  const [start, end] = [startMs, endMs].map((time) => Math.min(1, ((time / totalMs) * writeSeconds) / loopSeconds));
  const timing = { dur: `${loopSeconds}s`, repeatCount: "indefinite", keyTimes: `0;${start};${end};1` };
  return createSvg("circle", { r: 5, class: `message filled ${colour}` },
    createSvg("animateMotion", { ...timing, calcMode: "linear", path: `M${from.x},${from.y}L${to.x},${to.y}`, keyPoints: "0;0;1;1" }),
    createSvg("animate", { ...timing, calcMode: "discrete", attributeName: "opacity", values: "0;1;0;0" }));
}

/**
 * Returns the sites that a message visits: its two ends, and between them the fastest relay if their link is cut.
 * @type {(from: number, to: number, roundTrips: number[][]) => number[]}
 */
function findRoute(from, to, roundTrips) {
  if (roundTrips[from][to] > 0) return [from, to];
  /** @type {(relay: number) => number} */
  const getLength = (relay) => roundTrips[from][relay] + roundTrips[relay][to];
  const relays = [...roundTrips.keys()].filter((relay) => roundTrips[from][relay] > 0 && roundTrips[relay][to] > 0);
  return relays.length > 0 ? [from, relays.sort((first, second) => getLength(first) - getLength(second))[0], to] : [];
}

/**
 * Returns the lines that a write needs, and its moving messages.
 * @param {Spread} spread
 * @param {Point[]} points
 * @param {number[][]} roundTrips
 * @returns {SVGElement[]}
 */
function createWritePaths(spread, points, roundTrips) {
  /** @type {SVGElement[]} */ const lines = [];
  /** @type {SVGElement[]} */ const messages = [];
  /** @type {(from: number, to: number, startMs: number, endMs: number, colour: string, style?: string) => void} */
  const addPath = (from, to, startMs, endMs, colour, style = "") => {
    if (from === to) return;
    const route = findRoute(from, to, roundTrips).map((site) => points[site]);
    const hopMs = (endMs - startMs) / (route.length - 1);
    route.slice(1).forEach((end, hop) => {
      lines.push(createLine(route[hop].x, route[hop].y, end.x, end.y, `stroked ${colour} ${style}`));
      messages.push(createMessage(route[hop], end, startMs + hop * hopMs, startMs + (hop + 1) * hopMs, Math.max(spread.answer_ms, 0.001), colour));
    });
  };
  /** @type {(site: number) => number} */
  const getArrival = (site) => spread.steps.find((step) => step.site === site)?.arrival_ms ?? 0;
  for (const step of spread.steps) {
    for (const acceptor of step.witnessed) {
      const startMs = getArrival(acceptor);
      addPath(acceptor, step.site, startMs, Math.max(startMs, step.confirmation_ms - (step.vote_ms - step.arrival_ms)), "witness", "thin dashed");
    }
    if (step.is_acceptor) addPath(step.site, spread.site, step.arrival_ms, step.vote_ms, "vote", "thin");
  }
  addPath(spread.site, spread.origin, 0, getArrival(spread.origin), "acceptor", "dashed");
  for (const step of spread.steps) {
    addPath(spread.origin, step.site, getArrival(spread.origin), step.arrival_ms, step.is_acceptor ? "acceptor" : "spare", step.is_acceptor ? "" : "thin");
  }
  return [...lines, ...messages];
}

/**
 * @param {Overview} overview
 * @param {number} client the chosen site
 * @param {Spread | undefined} spread
 */
export function renderMap(overview, client, spread) {
  const figure = getElement("map");
  const [width, height] = [figure.clientWidth, Math.min(350, figure.clientWidth + 20)];
  figure.setAttribute("height", String(height));
  const points = getSitePoints(overview.baseline_rtt_ms).map(({ x, y }) =>
    ({ x: width / 2 + x * Math.min(210, width / 2 - margin.x), y: height / 2 + y * (height / 2 - margin.y) }));
  const origin = spread?.origin ?? client;
  const links = points.flatMap((from, index) => points.slice(0, index).map((to) => createLine(from.x, from.y, to.x, to.y, "grid")));
  const sites = points.map((point, site) => {
    const { name, state, severity } = overview.sites[site];
    const step = spread?.steps.find((candidate) => candidate.site === site);
    const colour = !step ? severityColours[severity] : step.is_acceptor || site === client ? "acceptor" : step.witnessed.length ? "witness" : "spare";
    const role = state !== "voting" ? siteStateLabels[state] : site === client ? "client" : site === origin ? "delegate" : "";
    const halfWidth = estimateNameWidth(name) / 2;
    const labelX = Math.max(halfWidth, Math.min(width - halfWidth, point.x));
    const labelY = point.y + (point.y >= height / 2 ? 24 : role ? -39 : -24);
    return createSvg("g", { "data-site": site },
      createSvg("circle", { cx: point.x, cy: point.y, r: 11, class: `site ${colour} ${site === client ? "client" : ""}` }),
      createLabel(labelX, labelY, "middle strong outlined", truncateName(name)), createLabel(labelX, labelY + 15, "middle minor outlined", role));
  });
  // A narrow map has no space for the round trips.
  const delays = width < 420 ? [] : points.flatMap((point, site) => {
    const [roundTrip, from] = [overview.rtt_ms[origin][site], points[origin]];
    const [x, y] = [0.38 * from.x + 0.62 * point.x, 0.38 * from.y + 0.62 * point.y];
    const background = createSvg("rect", { x: x - 27, y: y - 10, width: 54, height: 20, rx: 10, class: "badge" });
    return roundTrip > 0 ? [background, createLabel(x, y, "middle", `${formatNumber(roundTrip)} ms`)] : [];
  });
  renderChildren("map", ...[links, spread ? createWritePaths(spread, points, overview.rtt_ms) : [], delays, sites].map((layer) => createSvg("g", {}, ...layer)));
}
