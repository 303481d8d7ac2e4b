// Usage: node resend.js LIBRARY HOST PORT KEY
// Takes 2 from the stock of 1000 in KEY, through a proxy that drops the first reply.
import assert from "node:assert/strict";
import { encodeCommands } from "../../../examples/onetripexec/onetrip_exec.mjs";
import { connectClient } from "./connect.js";

const [library, host, port, key] = process.argv.slice(2);
const { client, closeClient } = await connectClient(library, host, port);
const { keys, args } = encodeCommands(["TOKEN", { key }, `${key}-token`], ["DECRBY", { key }, 2]);
/** @type {() => Promise<unknown>} */
async function decrementStock() {
  if (library === "node-redis") return (await client.fCall("onetrip_exec", { keys, arguments: args }))[1];
  return (await client.fcall("onetrip_exec", keys.length, ...keys, ...args))[1];
}

// ioredis resends a single command by itself. node-redis reports the disconnect, and the application resends.
if (library === "node-redis") await assert.rejects(decrementStock());
assert.equal(await decrementStock(), 998);
await closeClient();
