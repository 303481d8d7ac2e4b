// Subscribes node-redis's cluster client, and cuts off its site. Prints an error unless the shard channel delivers afterwards.
import { execFileSync } from "node:child_process";
import { setTimeout } from "node:timers/promises";
import { createClient, createCluster } from "redis";

const [, host, port, publisherAddress, executable, dataDirectory] = process.argv.slice(2);
const outageMs = 15_000, deliveryTimeoutMs = 3000;

/** @type {(...action: string[]) => unknown} */
const applyFault = (...action) => execFileSync(executable, ["fault", "--data-dir", dataDirectory, ...action], { stdio: "pipe" });

const receivedChannels = new Set();
/** @type {(message: string, channel: string) => unknown} */
const recordChannel = (_, channel) => receivedChannels.add(channel);
const publisher = await createClient({ url: `redis://${publisherAddress}` }).on("error", () => {}).connect();

/** @type {(command: string, channel: string, timeoutMs: number) => Promise<boolean>} */
async function publishUntilReceived(command, channel, timeoutMs) {
  for (const deadline = Date.now() + timeoutMs; !receivedChannels.has(channel) && Date.now() < deadline; await setTimeout(100)) {
    await publisher.sendCommand([command, channel, "1"]).catch(() => {}); // The cluster may still be recovering.
  }
  return receivedChannels.delete(channel);
}

const subscriber = createCluster({ rootNodes: [{ url: `redis://${host}:${port}` }] }).on("error", () => {});
await subscriber.connect();
await subscriber.subscribe("plain", recordChannel);
await subscriber.sSubscribe("shard", recordChannel);
if (!(await publishUntilReceived("SPUBLISH", "shard", 15_000))) throw new Error("SSUBSCRIBE delivers nothing before the outage");
applyFault("partition", "site0");
await setTimeout(outageMs);
receivedChannels.clear();
applyFault("heal");
if (!(await publishUntilReceived("PUBLISH", "plain", 20_000))) console.log("SUBSCRIBE delivers nothing within 20 s of the outage");
else if (!(await publishUntilReceived("SPUBLISH", "shard", deliveryTimeoutMs))) console.log(`SSUBSCRIBE delivers nothing ${deliveryTimeoutMs} ms after SUBSCRIBE has resumed`);
process.exit(0);
