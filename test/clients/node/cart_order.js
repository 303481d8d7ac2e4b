// Usage: node cart_order.js node-redis-cluster|glide-cluster|unnamed-ioredis-cluster|unnamed-root-node-redis-cluster HOST PORT.
// Pipelines a transaction on two slots and a later write of its second key.
// Prints the number of pipelines whose earlier write took effect last, if there is any.
import { ClusterBatch, GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";
import { encodeCommands } from "../../../examples/onetripexec/onetrip_exec.mjs";

const [library, host, port] = process.argv.slice(2);
const seats = Array.from({ length: 40 }, (_, index) => `{seat${index}}:${library}`);
const calls = seats.flatMap((key, index) => [
  encodeCommands(["SET", { key: `{cart${index * 7}}:${library}` }, "held"], ["SET", { key }, "held"]),
  encodeCommands(["SET", { key }, "sold"]),
]);

/** @type {() => Promise<unknown[]>} */
async function runWithGlide() {
  Logger.init("off");
  const client = await GlideClusterClient.createClient({ addresses: [{ host, port: Number(port) }], requestTimeout: 10_000 });
  await client.exec(calls.reduce((batch, { keys, args }) => batch.fcall("onetrip_exec", keys, args), new ClusterBatch(false)), true);
  return client.mget(seats);
}

/** @type {(isRootUnnamed: boolean) => Promise<unknown[]>} */
async function runWithNodeRedis(isRootUnnamed) {
  const rootNodes = [{ url: `redis://${host}:${port}`, disableClientInfo: isRootUnnamed }];
  const client = await createCluster(isRootUnnamed ? { rootNodes, RESP: 2 } : { rootNodes }).connect();
  await Promise.all(calls.map(({ keys, args }) => client.fCall("onetrip_exec", { keys, arguments: args })));
  return Promise.all(seats.map((key) => client.get(key)));
}

/** @type {() => Promise<unknown[]>} */
async function runWithUnnamedIoredis() {
  const client = new Cluster([{ host, port: Number(port) }], { redisOptions: { disableClientInfo: true } });
  await Promise.all(calls.map(({ keys, args }) => client.fcall("onetrip_exec", keys.length, ...keys, ...args)));
  return Promise.all(seats.map((key) => client.get(key)));
}

/** @type {Record<string, () => Promise<unknown[]>>} */
const runners = {
  "glide-cluster": runWithGlide,
  "node-redis-cluster": () => runWithNodeRedis(false),
  "unnamed-ioredis-cluster": runWithUnnamedIoredis,
  "unnamed-root-node-redis-cluster": () => runWithNodeRedis(true),
};
const values = await runners[library]();
const reorderedCount = values.filter((value) => value !== "sold").length;
if (reorderedCount > 0) console.log(`${reorderedCount} of ${seats.length} seats are not sold`);
process.exit(0);
