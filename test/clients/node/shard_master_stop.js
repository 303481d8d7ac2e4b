// Subscribes node-redis's cluster client, cuts off its site, and kills the client's master meanwhile.
// Prints an error unless the shard channel delivers after the outage.
import { execFile } from "node:child_process";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { createClient, createCluster } from "redis";

const [, host, firstPort, secondAddress, publisherAddress, executable, dataDirectory] = process.argv.slice(2);
const siteAddresses = [`${host}:${firstPort}`, secondAddress];
const refreshTimeoutMs = 12_000, outageAfterRefreshMs = 4000, recoveryTimeoutMs = 18_000, deliveryTimeoutMs = 3000;

/** @type {(...action: string[]) => Promise<unknown>} */
const applyFault = (...action) => promisify(execFile)(executable, ["fault", "--data-dir", dataDirectory, ...action]);
/** @type {(address: string) => Promise<any>} */
const connectToNode = (address) => createClient({ url: `redis://${address}` }).on("error", () => {}).connect();
const publisher = await connectToNode(publisherAddress);

/** @type {Set<string>} */
const receivers = new Set();

/** @type {(receiver: string, timeoutMs: number) => Promise<boolean>} */
async function waitForDelivery(receiver, timeoutMs) {
  receivers.delete(receiver);
  for (const deadline = Date.now() + timeoutMs; !receivers.has(receiver) && Date.now() < deadline; await setTimeout(100)) {
    await publisher.sPublish("shard", "1").catch(() => {}); // The cluster may still be recovering.
  }
  return receivers.has(receiver);
}

const subscriber = createCluster({ rootNodes: siteAddresses.map((address) => ({ url: `redis://${address}` })) }).on("error", () => {});
await subscriber.connect();
const masterIndex = siteAddresses.indexOf(subscriber.masters[0].address);
if (subscriber.masters.length !== 1 || masterIndex < 0) throw new Error(`the masters are ${subscriber.masters.map(({ address }) => address)}; expected one of ${siteAddresses}`);
await subscriber.sSubscribe("shard", () => receivers.add("cluster"));
// The plain client shows when the surviving node delivers again.
await (await connectToNode(siteAddresses[1 - masterIndex])).sSubscribe("shard", () => receivers.add("plain"));
if (!(await waitForDelivery("cluster", recoveryTimeoutMs))) throw new Error("SSUBSCRIBE delivers nothing before the outage");

await applyFault("partition", "site0");
await applyFault("kill", `site0/${masterIndex}`);
// The library refreshes its topology 5 s after a disconnection, and then subscribes at the new master.
for (const deadline = Date.now() + refreshTimeoutMs; subscriber.masters[0].address === siteAddresses[masterIndex] && Date.now() < deadline; ) await setTimeout(100);
await setTimeout(outageAfterRefreshMs);
await applyFault("heal");
if (!(await waitForDelivery("plain", recoveryTimeoutMs))) console.log(`the plain client gets no message within ${recoveryTimeoutMs} ms of the outage`);
else if (!(await waitForDelivery("cluster", deliveryTimeoutMs))) console.log(`the cluster client gets no message ${deliveryTimeoutMs} ms after the plain client has resumed`);
process.exit(0);
