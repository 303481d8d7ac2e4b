// Checks the status page's verdict on overviews of three sites.

import assert from "node:assert/strict";
import { classifyCluster } from "../../internal/admin/statuspage/assets/health.js";

const names = ["tokyo", "milan", "oregon"];

/** @type {(second: Partial<Partition>, refusalRate?: number, unpolledCount?: number) => Overview} */
function buildOverview(second, refusalRate = 0, unpolledCount = 0) {
  const partition = { id: 0, node: "tokyo-0", serving: true, epoch: 2, scheme: "leader", live_sites: names };
  const idle = { rate: 0, p50_ms: 0, p99_ms: 0 };
  const latencies = { read: idle, contended_write: idle, write: { ...idle, rate: 100 - refusalRate } };
  return {
    cluster: "shop", node: "tokyo-0", site: "tokyo", rtt_ms: [], hot_keys: [], polled_node_count: 6, unpolled_node_count: unpolledCount,
    sites: names.map((name) => ({ name, node_count: 2, unreachable_nodes: [], floor_ms: 100, latencies, one_trip_rate: 0, refusal_rate: refusalRate })),
    partitions: [partition, { ...partition, id: 1, ...second }],
  };
}

const unreported = { node: "", serving: false, epoch: 0, live_sites: [] };

/** @type {[Overview, string, string][]} */
const cases = [
  [buildOverview({}), "good", "All 3 sites are voting"],
  [buildOverview(unreported), "bad", "1 partition not serving"],
  [buildOverview(unreported, 0, 1), "unknown", "No report yet of 1 partition"],
  [buildOverview({ ...unreported, node: "tokyo-1" }), "bad", "1 partition not serving"],
  [buildOverview({ restoring: true }), "bad", "1 partition not serving"],
  [buildOverview({}, 95), "bad", "95% of commands are refused or unknown"],
  [buildOverview({}, 1), "warning", "Serving, with some commands refused or unknown"],
];
for (const [overview, colour, text] of cases) assert.deepEqual(classifyCluster(overview), { colour, text });
