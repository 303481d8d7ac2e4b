// The colours and words for the health that the node has computed.

import { createHtml, formatCount } from "./dom.js";

/** @type {Record<Severity, string>} */
export const severityColours = { ok: "good", unknown: "unknown", warning: "warning", critical: "bad" };

/** @type {Record<SiteState, string>} */
export const siteStateLabels = {
  voting: "voting",
  degraded: "degraded network",
  partly_voting: "partly voting",
  not_voting: "not voting",
  refusing: "refuses writes",
  differing: "data differs",
  halted: "halted",
  unreachable: "no answer here",
  down: "down",
  unknown: "unknown",
};

/** @type {(overview: Overview) => {colour: string, text: string}} */
export const classifyCluster = ({ health }) => ({ colour: severityColours[health.severity], text: health.summary });

/**
 * The summary of the first condition is already in that of the cluster.
 * @type {(health: Health) => HTMLElement[]}
 */
export const createConditions = ({ conditions }) => conditions.map(({ severity, summary, detail }, index) =>
  createHtml("li", { class: severityColours[severity] },
    createHtml("strong", {}, index === 0 ? "" : `${severity === "critical" ? "Critical" : "Also"}: ${summary}. `), detail));

/** @type {(health: Health) => HTMLElement[]} */
export const createMargin = ({ margin }) => margin < 0 ? [] : [
  createHtml("span", {}, "Survives "), createHtml("strong", {}, formatCount(margin, "more site failure")),
];
