// The classification of partitions, and the one-line verdict on the cluster.

import { formatCount, sumValues } from "./dom.js";

/** @typedef {{colour: "good" | "warning" | "bad" | "unknown", text: string}} Health */

/** @type {(partition: Partition, sites: Site[]) => Health} */
export function classifyPartition(partition, sites) {
  const absent = sites.map(({ name }) => name).filter((name) => !partition.live_sites.includes(name));
  if (partition.node === "") return { colour: "unknown", text: "no replica has reported" };
  if (partition.differing_sites) return { colour: "bad", text: `the data differs at ${partition.differing_sites.join(", ")}` };
  if (partition.epoch === 0) return { colour: "warning", text: "it is not founded yet, or the polled replicas are empty" };
  if (!partition.serving) return { colour: "bad", text: "no polled replica serves" };
  const text = `epoch ${partition.epoch}, ${partition.scheme}`;
  return absent.length > 0 ? { colour: "warning", text: `${text}, without ${absent.join(", ")}` } : { colour: "good", text };
}

/** @type {(overview: Overview) => Health} */
export function classifyCluster({ sites, partitions }) {
  const reported = partitions.filter(({ epoch }) => epoch > 0);
  const emptyCount = partitions.filter(({ node, epoch }) => node !== "" && epoch === 0).length;
  const differingCount = reported.filter(({ differing_sites }) => differing_sites).length;
  const stoppedCount = reported.filter(({ serving }) => !serving).length;
  const absent = sites.filter(({ name }) => reported.some(({ live_sites }) => !live_sites.includes(name)));
  const unreachableCount = sumValues(sites, ({ unreachable_nodes }) => unreachable_nodes.length);
  if (reported.length === 0) return { colour: "warning", text: "No reachable node knows of an initialized cluster" };
  if (differingCount > 0) return { colour: "bad", text: `Replicas differ in ${formatCount(differingCount, "partition")}` };
  if (stoppedCount > 0) return { colour: "bad", text: `${formatCount(stoppedCount, "partition")} not serving` };
  if (emptyCount > 0) return { colour: "warning", text: `${formatCount(emptyCount, "partition")} without an epoch` };
  if (absent.length > 0) return { colour: "warning", text: `Serving, with replicas out at ${absent.map(({ name }) => name).join(", ")}` };
  if (unreachableCount > 0) return { colour: "warning", text: `Serving, with ${formatCount(unreachableCount, "node")} unreachable` };
  return { colour: "good", text: `All ${sites.length} sites are voting` };
}
