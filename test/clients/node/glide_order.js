// Usage: node glide_order.js glide HOST PORT ONCE|FCALL. Pipelines a write with a token and a later SET for each of 300 keys,
// requires that every SET takes effect last, and prints the number of refused writes.
import assert from "node:assert/strict";
import { ClusterBatch, GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { encodeCommands } from "../../../examples/onetripexec/onetrip_exec.mjs";

Logger.init("off");
const [, host, port, method] = process.argv.slice(2);
const client = await GlideClusterClient.createClient({ addresses: [{ host, port: Number(port) }], requestTimeout: 5000 });
const seats = Array.from({ length: 300 }, (_, index) => `seat:${port}:${method}:${index}`);
const batch = new ClusterBatch(false);
for (const key of seats) {
  const { keys, args } = encodeCommands(["TOKEN", { key }, `token:${key}`], ["SET", { key }, "held"]);
  if (method === "ONCE") batch.customCommand(["ONCE", `token:${key}`, "SET", key, "held"]);
  else batch.fcall("onetrip_exec", keys, args);
  batch.set(key, "sold");
}
const refusals = ((await client.exec(batch, false)) ?? []).filter((reply) => reply instanceof Error);
for (const refusal of refusals) assert.match(refusal.message, /ONCE was not run.*onetrip_exec/);
assert.deepEqual(await client.mget(seats), seats.map(() => "sold"));
console.log(refusals.length);
client.close();
