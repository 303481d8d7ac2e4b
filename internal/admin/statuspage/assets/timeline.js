// One write over time, with a row for each site, and the same in words.

import { createLabel, createLine, createSvg, formatNumber, getElement, listTicks, truncateName } from "./dom.js";

const plot = { left: 110, right: 680, top: 52, bottom: 344 };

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
    createLabel(plot.left - 14, y, step.is_acceptor ? "end strong" : "end", truncateName(names[step.site])),
    createLine(plot.left, y, arrivalX, y, `stroked ${outbound}`),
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
  figure.replaceChildren();
  if (!spread) return;
  const ticks = listTicks(Math.max(spread.answer_ms, ...spread.steps.map(({ vote_ms }) => vote_ms)));
  /** @type {(milliseconds: number) => number} */
  const getX = (milliseconds) => plot.left + ((plot.right - plot.left) * milliseconds) / ticks[ticks.length - 1];
  const [floorX, answerX] = [spread.floor_ms, spread.answer_ms].map(getX);
  figure.append(createSvg("rect", { x: plot.left, y: plot.top, width: floorX - plot.left, height: plot.bottom - plot.top, class: "filled floor", opacity: 0.45 }));
  for (const tick of ticks) {
    figure.append(createLine(getX(tick), plot.top, getX(tick), plot.bottom, "grid"), createLabel(getX(tick), plot.bottom + 14, "middle minor", tick ? `${tick}` : "0 ms"));
  }
  figure.append(
    createLabel(plot.left, plot.top - 11, "minor", `floor ${formatNumber(spread.floor_ms)} ms`),
    createLine(answerX, plot.top - 18, answerX, plot.bottom, "stroked thin good"),
    createLabel(Math.min(answerX, plot.right - 45), plot.top - 30, "middle strong coloured good", `answered at ${formatNumber(spread.answer_ms)} ms`));
  const steps = spread.steps.toSorted((a, b) => a.vote_ms - b.vote_ms);
  steps.forEach((step, index) => figure.append(createRow(step, plot.top + ((index + 0.5) * (plot.bottom - plot.top)) / steps.length, getX, names)));
}
