// Usage: node resend.js LIBRARY HOST PORT ONCE|TOKEN KEY
// Takes 2 from the stock of 1000 in KEY, through a proxy that drops the first reply.
import assert from "node:assert/strict";
import { connectClient } from "./connect.js";

const [library, host, port, method, key] = process.argv.slice(2);
const { runCommand, runTransaction, closeClient } = await connectClient(library, host, port);
const token = `${key}-token`;
const decrement = ["DECRBY", key, "2"];
/** @type {() => Promise<unknown>} */
const decrementStock = async () =>
  method === "ONCE" ? runCommand(["ONCE", token, ...decrement]) : (await runTransaction([["TOKEN", key, token], decrement]))?.[1];

// ioredis resends a single command by itself. Otherwise the library reports the disconnect, and the
// application resends.
if (library === "node-redis" || method === "TOKEN") await assert.rejects(decrementStock());
assert.equal(await decrementStock(), 998);
await closeClient();
