// Polls the node, keeps the user's selection, and renders the page.

import { formatCount, getElement, renderButtons, sumValues } from "./dom.js";
import { classifyCluster, classifyPartition } from "./health.js";
import { recordHistory, renderLatency } from "./latency.js";
import { renderMap } from "./map.js";
import { renderDelays, renderHotKeys, renderSites, renderTotals } from "./tables.js";
import { describeSpread, renderTimeline } from "./timeline.js";

const pollIntervalMs = 2000;
const requestTimeoutMs = 8000;
/** A trace is fetched again after this time, since it follows the measured delays. */
const traceLifetimeMs = 10_000;

/** @type {[OperationClass, string][]} */
const classLabels = [["write", "writes"], ["contended_write", "contended"], ["read", "reads"]];

const selection = { site: -1, partition: -1, operationClass: classLabels[0][0] };
/** The last request for a scheme's trace. key names its partition and epoch. */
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
  const key = `${partition?.id}@${partition?.epoch}`;
  if (key === traced.key && Date.now() - traced.time < traceLifetimeMs) return;
  const request = (traced = { ...traced, key, time: Date.now() });
  try {
    if (!partition?.epoch) throw new Error("no replica has reported an epoch");
    selection.partition = partition.id;
    const query = new URLSearchParams({ node: partition.node, partition: String(partition.id) });
    request.trace = /** @type {SchemeTrace} */ (await fetchDocument(`spread?${query}`));
  } catch (error) {
    Object.assign(request, { time: 0, trace: undefined, error: describeError(error) });
  }
  renderPage();
}

/** @type {(change: Partial<typeof selection>) => void} */
function changeSelection(change) {
  Object.assign(selection, change);
  renderPage();
  if (latestOverview) void updateTrace(latestOverview);
}

/** @type {(overview: Overview) => void} */
function renderSpread(overview) {
  const names = overview.sites.map(({ name }) => name);
  const client = selection.site >= 0 ? selection.site : Math.max(0, names.indexOf(overview.site));
  const { trace } = traced;
  const spread = trace?.spreads.find(({ site }) => site === client);
  renderButtons("site-buttons", names.map((label, site) => ({ label, isSelected: site === client, onSelect: () => changeSelection({ site }) })));
  renderMap(overview, client, trace, (site) => changeSelection({ site }));
  renderTimeline(spread, names);
  const absence = trace ? `${names[client]} does not vote in this partition. Its clients are served from the nearest site that does.` : traced.error;
  getElement("spread-summary").textContent = spread ? describeSpread(spread, names) : absence;
  getElement("scheme").textContent = trace
    ? `Partition ${selection.partition}, epoch ${trace.epoch}: ${trace.scheme}${trace.has_early_votes ? " with early votes" : ""} (policy ${trace.policy})`
    : "";
  getElement("scheme").setAttribute("title", trace?.reason ?? "");
}

function renderPage() {
  const overview = latestOverview;
  if (!overview) return;
  const nodeCount = sumValues(overview.sites, ({ node_count }) => node_count);
  const sampling = overview.polled_node_count < nodeCount ? `, ${overview.polled_node_count} polled at a time` : "";
  document.title = `Onetrip ${overview.cluster}`;
  getElement("cluster").textContent = overview.cluster;
  getElement("source").textContent = `${formatCount(nodeCount, "node")}${sampling} · last 5 s · seen from ${overview.node}`;
  renderTotals(overview);
  renderSpread(overview);
  renderButtons("class-buttons", classLabels.map(([operationClass, label]) =>
    ({ label, isSelected: operationClass === selection.operationClass, onSelect: () => changeSelection({ operationClass }) })));
  renderLatency(overview, selection.operationClass);
  renderHotKeys(overview);
  renderDelays(overview);
  renderButtons("partitions", overview.partitions.map((partition) => {
    const { colour, text } = classifyPartition(partition, overview);
    return {
      label: String(partition.id),
      isSelected: partition.id === selection.partition,
      onSelect: () => changeSelection({ partition: partition.id }),
      attributes: { class: colour, title: `Partition ${partition.id}: ${text}` },
    };
  }));
  renderSites(overview);
}

/** @type {(health: import("./health.js").Health, isOutdated: boolean) => void} */
function renderHealth({ colour, text }, isOutdated) {
  const element = getElement("health");
  element.className = colour;
  if (element.textContent !== text) element.textContent = text; // A screen reader announces each assignment.
  document.querySelector("main")?.classList.toggle("outdated", isOutdated);
}

async function pollOverview() {
  try {
    if (document.hidden) return;
    latestOverview = /** @type {Overview} */ (await fetchDocument("overview"));
    recordHistory(latestOverview);
    renderHealth(classifyCluster(latestOverview), false);
    renderPage();
    void updateTrace(latestOverview);
  } catch (error) {
    renderHealth({ colour: "bad", text: `No update from this node: ${describeError(error)}` }, true);
  } finally {
    setTimeout(pollOverview, pollIntervalMs);
  }
}

void pollOverview();
