// One write over time, with a row for each site, and the same in words.

import { createLabel, createLine, createSvg, estimateNameWidth, formatNumber, getElement, listTicks, truncateName } from "./dom.js";
import { renderChildren } from "./patch.js";

const plot = { top: 48, rowHeight: 38 };

/** @type {(spread: Spread, names: string[]) => string} */
export function describeSpread(spread, names) {
  /** @type {(steps: SpreadStep[]) => string} */
  const listNames = (steps) => new Intl.ListFormat("en-GB").format(steps.map(({ site }) => names[site]));
  const witnesses = spread.steps.filter(({ witnessed }) => witnessed.length > 0);
  const lateClosers = spread.steps.filter(({ close_ms }) => close_ms > spread.commit_ms + 0.5);
  return [
    spread.origin === spread.site ? "" : `${names[spread.site]} forwards it to ${names[spread.origin]}. `,
    `It commits with the votes of ${listNames(spread.steps.filter(({ is_acceptor }) => is_acceptor))}`,
    spread.alternative_count > 1 ? ` (the fastest of ${spread.alternative_count} sets)` : "",
    witnesses.length > 0 ? `, witnessed by ${listNames(witnesses)}` : "",
    lateClosers.length > 0 ? `, and waits for the close of ${listNames(lateClosers)}` : "",
    `. Predicted: ${formatNumber(spread.answer_ms)} ms, ${(spread.answer_ms / spread.floor_ms).toFixed(2)} floors`,
    `; ${formatNumber(spread.contended_answer_ms)} ms on a key that every site writes.`,
  ].join("");
}

/** @type {(step: SpreadStep, y: number, getX: (milliseconds: number) => number, names: string[]) => SVGElement} */
function createRow(step, y, getX, names) {
  const [arrivalX, voteX, closeX] = [step.arrival_ms, step.vote_ms, step.close_ms].map(getX);
  const [outbound, inbound] = step.is_acceptor ? ["acceptor", "vote"] : ["spare thin", "spare thin"];
  const details = [`proposal arrives at ${step.arrival_ms.toFixed(1)} ms`, `vote is known at ${step.vote_ms.toFixed(1)} ms`, `close is known at ${step.close_ms.toFixed(1)} ms`];
  const row = createSvg("g", { class: step.is_acceptor ? "row is-acceptor" : "row" },
    createLabel(getX(0) - 14, y, step.is_acceptor ? "end strong" : "end", truncateName(names[step.site])),
    createLine(getX(0), y, arrivalX, y, `stroked ${outbound}`),
    createLine(arrivalX, y, voteX, y, `stroked ${inbound}`),
    createSvg("circle", { cx: arrivalX, cy: y, r: 3.5, class: `filled ${outbound}` }),
    createSvg("path", { d: `M${voteX + 1},${y}l-10,-5v10z`, class: `filled ${inbound}`, visibility: voteX - arrivalX > 10 ? "visible" : "hidden" }),
    createLine(closeX, y - 9, closeX, y + 9, "stroked close"));
  if (step.witnessed.length > 0) {
    details.push(`confirms the votes of ${step.witnessed.map((site) => names[site]).join(", ")} at ${step.confirmation_ms.toFixed(1)} ms`);
    row.append(createSvg("path", { d: `M${getX(step.confirmation_ms)},${y - 7}l7,7l-7,7l-7,-7z`, class: "filled witness" }));
  }
  row.prepend(createSvg("title", {}, details.join("\n")));
  return row;
}

/** @type {(spread: Spread | undefined, names: string[]) => void} */
export function renderTimeline(spread, names) {
  const figure = getElement("timeline");
  const left = 14 + Math.max(...names.map(estimateNameWidth));
  const [right, bottom] = [Math.max(left, figure.clientWidth - 14), plot.top + (spread?.steps.length ?? 0) * plot.rowHeight];
  figure.setAttribute("height", String(spread ? bottom + 30 : 0));
  if (!spread) return renderChildren("timeline");
  const ticks = listTicks(Math.max(spread.answer_ms, ...spread.steps.map(({ vote_ms }) => vote_ms)), right < 400 ? 5 : 6);
  /** @type {(milliseconds: number) => number} */
  const getX = (milliseconds) => left + ((right - left) * milliseconds) / ticks[ticks.length - 1];
  const [floorX, answerX] = [spread.floor_ms, spread.answer_ms].map(getX);
  renderChildren("timeline",
    createSvg("rect", { x: left, y: plot.top, width: floorX - left, height: bottom - plot.top, class: "filled floor", opacity: 0.45 }),
    ...ticks.flatMap((tick) => [createLine(getX(tick), plot.top, getX(tick), bottom, "grid"), createLabel(getX(tick), bottom + 14, "middle minor", tick ? `${tick}` : "0 ms")]),
    createLabel(left, plot.top - 11, "minor", `floor ${formatNumber(spread.floor_ms)} ms`),
    createLine(answerX, plot.top - 18, answerX, bottom, "stroked thin good"),
    createLabel(Math.min(answerX, right - 60), plot.top - 30, "middle strong coloured good", `answered at ${formatNumber(spread.answer_ms)} ms`),
    ...spread.steps.toSorted((a, b) => a.vote_ms - b.vote_ms).map((step, index) => createRow(step, plot.top + (index + 0.5) * plot.rowHeight, getX, names)));
}
