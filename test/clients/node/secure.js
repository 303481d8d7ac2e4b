// Usage: node secure.js LIBRARY HOST PORT DIRECTORY, with the data directory of a secure local cluster.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import Redis from "ioredis";
import { createClient, createCluster } from "redis";

const [library, host, portText, directory] = process.argv.slice(2);
const port = Number(portText);
const ca = readFileSync(`${directory}/certificates/ca.crt`);
const login = { username: "admin", password: readFileSync(`${directory}/admin.password`, "utf8").trim() };
/** @type {Record<string, () => any>} */
const connectors = {
  ioredis: () => new Redis({ host, port, ...login, tls: { ca } }),
  "ioredis-cluster": () => new Redis.Cluster([{ host, port }], { redisOptions: { ...login, tls: { ca } } }),
  "node-redis": () => createClient({ ...login, socket: { host, port, tls: true, ca } }).connect(),
  "node-redis-cluster": () =>
    createCluster({ rootNodes: [{ socket: { host, port } }], defaults: { ...login, socket: { tls: true, ca } } }).connect(),
};
const client = await connectors[library]();

const keys = Array.from({ length: 500 }, (_, index) => `${library}:${index}`);
assert.deepEqual(await Promise.all(keys.map((key) => client.incr(key))), keys.map(() => 1));
await (library.startsWith("ioredis") ? client.quit() : client.close());
