// Usage: node keyspace.js LIBRARY HOST PORT KEY_COUNT TAGGED_COUNT
import assert from "node:assert/strict";
import { connectClient } from "./connect.js";

const [library, host, port, keyCount, taggedCount] = process.argv.slice(2);
const { client, closeClient } = await connectClient(library, host, port);
const isIoredis = library.startsWith("ioredis");

assert.equal(await (isIoredis ? client.dbsize() : client.dbSize()), Number(keyCount));
for (const [pattern, expectedCount] of [["*", keyCount], ["{tag}*", taggedCount]]) {
  /** @type {string[]} */
  const keys = [];
  for (const node of library === "ioredis-cluster" ? client.nodes("master") : [client]) {
    for await (const page of isIoredis ? node.scanStream({ match: pattern }) : node.scanIterator({ MATCH: pattern })) keys.push(...page);
  }
  assert.equal(keys.length, Number(expectedCount));
  assert.equal(new Set(keys).size, keys.length);
}
await closeClient();
