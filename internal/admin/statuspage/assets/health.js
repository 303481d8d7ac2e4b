// The classification of partitions, and the one-line verdict on the cluster.

import { formatCount, sumValues } from "./dom.js";

/** @typedef {{colour: "good" | "warning" | "bad" | "unknown", text: string}} Health */

/** The share of refused commands from which the verdict is an outage. */
const outageRefusalShare = 0.05;

/** @type {(partition: Partition, overview: Overview) => Health} */
export function classifyPartition(partition, { sites, unpolled_node_count }) {
  const absent = sites.map(({ name }) => name).filter((name) => !partition.live_sites.includes(name));
  if (partition.node === "" && unpolled_node_count > 0) return { colour: "unknown", text: "no replica has reported" };
  if (partition.node === "") return { colour: "bad", text: "no replica answers" };
  if (partition.differing_sites) return { colour: "bad", text: `the data differs at ${partition.differing_sites.join(", ")}` };
  if (partition.epoch === 0) return { colour: "bad", text: "it is not founded yet, or the polled replicas are empty" };
  if (!partition.serving) return { colour: "bad", text: "no polled replica serves" };
  if (partition.restoring) return { colour: "bad", text: "clients are refused until the restore has finished" };
  const text = `epoch ${partition.epoch}, ${partition.scheme}`;
  return absent.length > 0 ? { colour: "warning", text: `${text}, without ${absent.join(", ")}` } : { colour: "good", text };
}

/** @type {(sites: Site[]) => number} */
function getRefusalShare(sites) {
  const refusalRate = sumValues(sites, ({ refusal_rate }) => refusal_rate);
  const answerRate = sumValues(sites.flatMap(({ latencies }) => Object.values(latencies)), ({ rate }) => rate);
  return refusalRate > 0 ? refusalRate / (refusalRate + answerRate) : 0;
}

/** @type {(overview: Overview) => Health} */
export function classifyCluster(overview) {
  const { sites, partitions } = overview;
  /** @type {(colour: Health["colour"]) => number} */
  const countPartitions = (colour) => partitions.filter((partition) => classifyPartition(partition, overview).colour === colour).length;
  const [stoppedCount, unknownCount] = [countPartitions("bad"), countPartitions("unknown")];
  const differingCount = partitions.filter(({ differing_sites }) => differing_sites).length;
  const absent = sites.filter(({ name }) => partitions.some(({ live_sites }) => !live_sites.includes(name)));
  const unreachableCount = sumValues(sites, ({ unreachable_nodes }) => unreachable_nodes.length);
  const refusalShare = getRefusalShare(sites);
  if (partitions.every(({ epoch }) => epoch === 0)) return { colour: "bad", text: "No reachable node knows of an initialized cluster" };
  if (differingCount > 0) return { colour: "bad", text: `Replicas differ in ${formatCount(differingCount, "partition")}` };
  if (stoppedCount > 0) return { colour: "bad", text: `${formatCount(stoppedCount, "partition")} not serving` };
  if (refusalShare >= outageRefusalShare) return { colour: "bad", text: `${Math.round(100 * refusalShare)}% of commands are refused or unknown` };
  if (unknownCount > 0) return { colour: "unknown", text: `No report yet of ${formatCount(unknownCount, "partition")}` };
  if (absent.length > 0) return { colour: "warning", text: `Serving, with replicas out at ${absent.map(({ name }) => name).join(", ")}` };
  if (unreachableCount > 0) return { colour: "warning", text: `Serving, with ${formatCount(unreachableCount, "node")} unreachable` };
  if (refusalShare > 0) return { colour: "warning", text: "Serving, with some commands refused or unknown" };
  return { colour: "good", text: `All ${sites.length} sites are voting` };
}
