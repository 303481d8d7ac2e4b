// Uses a client with a keyPrefix. Grants one seat to two buyers in turn, and then sends commands whose keys would lack the prefix.
import assert from "node:assert/strict";
import Redis from "ioredis";
import { encodeCommands } from "../../../examples/onetripexec/onetrip_exec.mjs";

const [, host, port, keyPrefix, key] = process.argv.slice(2);
const client = new Redis(`redis://${host}:${port}`, { keyPrefix });

/** @type {(buyer: string) => Promise<unknown>} */
function grantSeat(buyer) {
  const { keys, args } = encodeCommands(["CHECK", { key }, "ABSENT"], ["SET", { key }, buyer]);
  return client.fcall("onetrip_exec", keys.length, ...keys, ...args);
}

await grantSeat("first");
await assert.rejects(grantSeat("second"), /CHECKFAILED/);
await assert.rejects(client.multi().call("CHECK", key, "ABSENT").set(key, "third").exec(), /EXECABORT/);
await assert.rejects(client.call("ONCE", "token", "SET", key, "unprefixed"), /keyPrefix.*onetrip_exec/);
await client.quit();
