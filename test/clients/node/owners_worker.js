// Usage: node owners_worker.js ioredis|node-redis|valkey-glide ADDRESS...
// A cluster client with the settings of docs/clients.md. Each line of its input is a JSON list of pipelines, which run concurrently.
// It prints one line for each: the first error, or nothing. An empty list asks for the documented way to reload the topology.
import { createInterface } from "node:readline";
import { ClusterBatch, GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

/**
 * @typedef {{ keys: string[], args: string[] }} Call
 * @typedef {{ runPipeline: (calls: Call[]) => Promise<unknown>, reloadTopology?: () => Promise<unknown> }} Worker
 */

const [library, ...addresses] = process.argv.slice(2);
const nodes = addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) }));

/** @type {() => Promise<Worker>} */
async function connectIoredis() {
  const client = new Cluster(nodes, { slotsRefreshInterval: 1000, redisOptions: { socketTimeout: 10000 } }).on("error", () => {});
  await new Promise((resolve) => client.once("ready", resolve));
  return {
    async runPipeline(calls) {
      const replies = await calls.reduce((batch, { keys, args }) => batch.fcall("onetrip_exec", keys.length, ...keys, ...args), client.pipeline()).exec();
      for (const [error] of replies ?? []) if (error) throw error;
    },
  };
}

/** @type {() => Promise<Worker>} */
async function connectNodeRedis() {
  const rootNodes = addresses.map((address) => ({ url: `redis://${address}` }));
  const createClient = () => createCluster({ rootNodes, topologyRefreshOnReconnectionAttemptStrategy: 500 }).on("error", () => {}).connect();
  let client = await createClient();
  return {
    runPipeline: (calls) => Promise.all(calls.map(({ keys, args }) => client.fCall("onetrip_exec", { keys, arguments: args }))),
    async reloadTopology() {
      client.destroy();
      client = await createClient();
    },
  };
}

/** @type {() => Promise<Worker>} */
async function connectGlide() {
  Logger.init("off");
  const client = await GlideClusterClient.createClient({ addresses: nodes, requestTimeout: 10000, periodicChecks: { duration_in_sec: 1 } });
  return { runPipeline: (calls) => client.exec(calls.reduce((batch, { keys, args }) => batch.fcall("onetrip_exec", keys, args), new ClusterBatch(false)), true) };
}

/** @type {Record<string, () => Promise<Worker>>} */
const connectors = { ioredis: connectIoredis, "node-redis": connectNodeRedis, "valkey-glide": connectGlide };
const worker = await connectors[library]();
for await (const line of createInterface({ input: process.stdin })) {
  /** @type {Call[][]} */
  const pipelines = JSON.parse(line);
  const results = await Promise.allSettled(pipelines.length > 0 ? pipelines.map(worker.runPipeline) : [worker.reloadTopology?.()]);
  const failure = results.find((result) => result.status === "rejected");
  console.log(failure ? JSON.stringify(String(failure.reason)) : "");
}
process.exit(0);
