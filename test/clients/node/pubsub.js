// Usage: node pubsub.js LIBRARY HOST PORT REMOTE_PORT
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { connectClient } from "./connect.js";

const [library, host, port, remotePort] = process.argv.slice(2);
const subscriber = await connectClient(library, host, port);
const publisher = await connectClient(library, host, remotePort);
const pattern = `__keyspace@0__:{${library}}*`;
// The cluster client of ioredis needs the option shardedSubscribers for SSUBSCRIBE.
const hasShardChannels = library !== "ioredis-cluster";

/** @type {string[]} */
const received = [];
if (library.startsWith("ioredis")) {
  for (const event of ["message", "pmessage", "smessage"]) {
    subscriber.client.on(event, (/** @type {string[]} */ ...fields) => received.push(fields[fields.length - 1]));
  }
  await subscriber.client.subscribe(library);
  await subscriber.client.psubscribe(pattern);
  if (hasShardChannels) await subscriber.client.ssubscribe(library);
} else {
  const addMessage = (/** @type {string} */ message) => received.push(message);
  await subscriber.client.subscribe(library, addMessage);
  await subscriber.client.pSubscribe(pattern, addMessage);
  await subscriber.client.sSubscribe(library, addMessage);
}

await publisher.client.publish(library, "plain");
await publisher.runCommand(["SPUBLISH", library, "sharded"]);
await publisher.runTransaction([
  ["PSETEX", `{${library}}seat`, "1", "held"],
  ["PUBLISH", library, "queued"],
]);
while (!received.includes("expired")) await setTimeout(10);
assert.deepEqual(received, ["plain", ...(hasShardChannels ? ["sharded"] : []), "set", "expire", "queued", "expired"]);
await subscriber.closeClient();
await publisher.closeClient();
