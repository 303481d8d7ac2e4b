// Usage: node own_commands.js ioredis HOST PORT
// Prints each command of the node whose keys ioredis does not know, unless it is refused outside onetrip_exec.
import assert from "node:assert/strict";
import { exists } from "@ioredis/commands";
import { Redis } from "ioredis";

const [, host, port] = process.argv.slice(2);
const client = new Redis({ host, port: Number(port), keyPrefix: "app:" });
const commands = /** @type {[string, number][]} */ (await client.call("COMMAND"));
const ownCommands = commands.filter(([name]) => !exists(name));
assert.ok(ownCommands.some(([name]) => name === "check"));
for (const [name, arity] of ownCommands) {
  const reply = await client.call(name, Array(Math.abs(arity) - 1).fill("1")).catch(String);
  if (!String(reply).includes("the keyPrefix of ioredis would skip its keys")) console.log(`${name} replied ${reply}`);
}

await client.call("DISCARD"); // The bare CHECK and TOKEN have blocked the connection's writes.
await client.xadd("outbox", "1-0", "seat", 1);
await client.set("lock", "owner");
const replies = await client.fcall("onetrip_exec", 2, "outbox", "lock", 4, "XBACKLOG", "STREAMS", 1, 0, 3, "DELIFEQ", 2, "owner");
assert.deepEqual(/** @type {unknown[]} */ (replies).flat(2), ["0-0", 1, 1]);
client.disconnect();
