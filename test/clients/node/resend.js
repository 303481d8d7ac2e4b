// Usage: node resend.js LIBRARY HOST PORT ONCE|TOKEN KEY
// Takes 2 from the stock of 1000 in KEY, through a proxy that drops the first reply.
import assert from "node:assert/strict";
import { encodeCommands } from "../../../examples/onetripexec/onetrip_exec.mjs";
import { connectClient } from "./connect.js";

const [library, host, port, method, key] = process.argv.slice(2);
const { client, runCommand, runTransaction, closeClient } = await connectClient(library, host, port);
const token = `${key}-token`;
const decrement = ["DECRBY", key, "2"];
/** @type {() => Promise<unknown>} */
async function decrementStock() {
  if (method === "ONCE") return runCommand(["ONCE", token, ...decrement]);
  if (library !== "ioredis") return (await runTransaction([["TOKEN", key, token], decrement]))?.[1];
  const { keys, args } = encodeCommands(["TOKEN", { key }, token], ["DECRBY", { key }, 2]);
  return (await client.fcall("onetrip_exec", keys.length, ...keys, ...args))[1];
}

// ioredis resends a single command by itself. node-redis reports the disconnect, and the application resends.
if (library === "node-redis") await assert.rejects(decrementStock());
assert.equal(await decrementStock(), 998);
await closeClient();
