// Usage: node keyspace.js LIBRARY HOST PORT KEY_COUNT TAGGED_COUNT
import assert from "node:assert/strict";
import { connectClient } from "./connect.js";

const [library, host, port, keyCount, taggedCount] = process.argv.slice(2);
const { client, closeClient } = await connectClient(library, host, port);
const isIoredis = library.startsWith("ioredis");

/** @type {(nodes: any[], pattern: string, expectedCount: string) => Promise<void>} */
async function checkScan(nodes, pattern, expectedCount) {
  /** @type {string[]} */
  const keys = [];
  for (const node of nodes) {
    for await (const page of isIoredis ? node.scanStream({ match: pattern }) : node.scanIterator({ MATCH: pattern })) keys.push(...page);
  }
  assert.equal(keys.length, Number(expectedCount));
  assert.equal(new Set(keys).size, keys.length);
}

assert.equal(await (isIoredis ? client.dbsize() : client.dbSize()), Number(keyCount));
const scannedNodes = library === "ioredis-cluster" ? client.nodes("master") : [client];
await checkScan(scannedNodes, "*", keyCount);
await checkScan(scannedNodes, "{tag}*", taggedCount);
if (library === "node-redis-cluster") {
  // After a slot moves, any master may be the one to which a program sends a tagged SCAN.
  for (const master of client.masters) await checkScan([await client.nodeClient(master)], "{tag}*", taggedCount);
}
await closeClient();
