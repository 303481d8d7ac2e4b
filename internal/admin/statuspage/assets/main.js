// Polls the node, keeps the user's selection, and renders the page.

import { createHtml, formatCount, getElement, sumValues } from "./dom.js";
import { classifyCluster, createConditions, createMargin, severityColours } from "./health.js";
import { recordHistory, renderLatency } from "./latency.js";
import { renderMap } from "./map.js";
import { pauseIfSelected, renderChildren } from "./patch.js";
import { renderDelays, renderHotKeys, renderTotals } from "./tables.js";
import { describeSpread, renderTimeline } from "./timeline.js";

const pollIntervalMs = 2000;
const requestTimeoutMs = 8000;
/** The verdict is withdrawn while a poll takes longer than this. */
const latePollMs = 3500;
/** A trace is fetched again after this time, since it follows the measured delays. */
const traceLifetimeMs = 10_000;

/** @type {[OperationClass, string][]} */
const classLabels = [["any_write", "writes"], ["contended_write", "contended"], ["read", "reads"]];

const selection = { site: -1, partition: -1, operationClass: classLabels[0][0] };
/** The last request for a scheme's trace. key names its partition, its epoch and the faulty links. */
let traced = { key: "", time: 0, trace: /** @type {SchemeTrace | undefined} */ (undefined), error: "" };
/** @type {Overview | undefined} */
let latestOverview;

/** @type {(path: string) => Promise<unknown>} */
async function fetchDocument(path) {
  // A relative URL would inherit a login in the page's own URL, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

/** @type {(error: unknown) => string} */
const describeError = (error) => (error instanceof Error ? error.message : String(error));

/** @type {(overview: Overview) => Partition | undefined} */
const getSelectedPartition = ({ partitions }) =>
  partitions.find(({ id }) => id === selection.partition) ?? partitions.find(({ epoch }) => epoch > 0);

/** @type {(overview: Overview) => Promise<void>} */
async function updateTrace(overview) {
  const partition = getSelectedPartition(overview);
  const key = `${partition?.id}@${partition?.epoch} ${overview.health.links.map(({ sites }) => sites)}`;
  if (key === traced.key && Date.now() - traced.time < traceLifetimeMs) return;
  const request = (traced = { ...traced, key, time: Date.now() });
  try {
    if (partition?.writes !== "commit") throw new Error("No serving replica has reported.");
    selection.partition = partition.id;
    const query = new URLSearchParams({ node: partition.node, partition: String(partition.id) });
    request.trace = /** @type {SchemeTrace} */ (await fetchDocument(`spread?${query}`));
  } catch (error) {
    Object.assign(request, { time: 0, trace: undefined, error: describeError(error) });
  }
  renderPage();
}

/**
 * Applies the data attribute of the clicked element to the selection.
 * @type {(event: MouseEvent) => void}
 */
function handleClick({ target }) {
  const element = target instanceof Element ? target.closest("[data-site], [data-partition], [data-class]") : null;
  if (!element || !latestOverview) return;
  selection.site = Number(element.getAttribute("data-site") ?? selection.site);
  selection.partition = Number(element.getAttribute("data-partition") ?? selection.partition);
  selection.operationClass = /** @type {OperationClass | null} */ (element.getAttribute("data-class")) ?? selection.operationClass;
  getSelection()?.removeAllRanges(); // A paused card would not show the effect.
  renderPage();
  void updateTrace(latestOverview);
}

/** @type {(label: string, isSelected: boolean, attributes: import("./dom.js").Attributes) => HTMLElement} */
const createButton = (label, isSelected, attributes) => createHtml("button", { "aria-pressed": isSelected, ...attributes }, label);

/** @type {(partition: Partition | undefined, siteName: string) => string} */
function describeMissingSpread(partition, siteName) {
  if (partition?.writes === "refused") return `Writes to partition ${partition.id} are refused: ${partition.summary}.`;
  return traced.trace ? `${siteName} does not vote in this partition.` : traced.error;
}

/** @type {(overview: Overview) => void} */
function renderSpread(overview) {
  const names = overview.sites.map(({ name }) => name);
  const client = selection.site >= 0 ? selection.site : Math.max(0, names.indexOf(overview.site));
  const partition = getSelectedPartition(overview);
  const trace = partition?.writes === "commit" ? traced.trace : undefined;
  const spread = trace?.spreads.find(({ site }) => site === client);
  getElement("spread-card").classList.toggle("without-spread", !spread);
  renderChildren("site-buttons", ...names.map((name, site) => createButton(name, site === client, { "data-site": site })));
  renderMap(overview, client, spread);
  renderTimeline(spread, names);
  renderChildren("spread-summary", spread ? describeSpread(spread, names) : describeMissingSpread(partition, names[client]));
  renderChildren("scheme", trace
    ? `Partition ${selection.partition}, epoch ${trace.epoch}: ${trace.scheme}${trace.has_early_votes ? " with early votes" : ""} (policy ${trace.policy})`
    : "");
  getElement("scheme").setAttribute("title", trace?.reason ?? "");
}

/** @type {(overview: Overview) => void} */
function renderSites(overview) {
  renderChildren("class-buttons", ...classLabels.map(([name, label]) => createButton(label, name === selection.operationClass, { "data-class": name })));
  renderLatency(overview, selection.operationClass);
}

/** @type {(overview: Overview) => void} */
function renderPartitions(overview) {
  const selected = getSelectedPartition(overview);
  renderChildren("partitions", ...overview.partitions.map(({ id, severity, summary }) =>
    createButton(String(id), id === selected?.id, { "data-partition": id, class: severityColours[severity], title: `Partition ${id}: ${summary}` })));
  renderChildren("partition-summary", selected ? `Partition ${selected.id}: ${selected.summary}` : "");
}

/** The function that renders each card, by the id of the card. */
const cardRenderers = {
  totals: renderTotals, "sites-card": renderSites, "spread-card": renderSpread,
  "keys-card": renderHotKeys, "delays-card": renderDelays, "partitions-card": renderPartitions,
};

function renderPage() {
  const overview = latestOverview;
  if (!overview) return;
  const nodeCount = sumValues(overview.sites, ({ node_count }) => node_count);
  const sampling = overview.polled_node_count < nodeCount ? `, ${overview.polled_node_count} polled at a time` : "";
  document.title = `Onetrip ${overview.cluster}`;
  renderChildren("cluster", overview.cluster);
  renderChildren("source", `${formatCount(nodeCount, "node")}${sampling} · last 5 s · seen from ${overview.node}`);
  for (const [id, renderCard] of Object.entries(cardRenderers)) {
    if (!pauseIfSelected(id)) renderCard(overview);
  }
}

/**
 * The verdict never pauses for a selection. health is undefined while the node does not answer.
 * @type {(verdict: {colour: string, text: string}, health?: Health) => void}
 */
function renderVerdict({ colour, text }, health) {
  getElement("verdict").setAttribute("class", colour);
  renderChildren("health", text);
  renderChildren("conditions", ...(health ? createConditions(health) : []));
  renderChildren("margin", ...(health ? createMargin(health) : []));
  document.querySelector("main")?.classList.toggle("outdated", !health);
}

async function pollOverview() {
  const lateTimer = setTimeout(() => renderVerdict({ colour: "unknown", text: "Waiting for an update from this node" }), latePollMs);
  try {
    if (document.hidden) return;
    latestOverview = /** @type {Overview} */ (await fetchDocument("overview"));
    recordHistory(latestOverview);
    renderVerdict(classifyCluster(latestOverview), latestOverview.health);
    renderPage();
    void updateTrace(latestOverview);
  } catch (error) {
    renderVerdict({ colour: "bad", text: `No update from this node: ${describeError(error)}` });
  } finally {
    clearTimeout(lateTimer);
    setTimeout(pollOverview, pollIntervalMs);
  }
}

addEventListener("click", handleClick);
addEventListener("resize", renderPage);
void pollOverview();
