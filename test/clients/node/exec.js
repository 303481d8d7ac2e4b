// Usage: node exec.js LIBRARY HOST PORT. Holds a seat through the helper for onetrip_exec.
import assert from "node:assert/strict";
import { GlideClient, GlideClusterClient } from "@valkey/valkey-glide";
import { encodeCommands } from "../../../examples/onetripexec/onetrip_exec.mjs";
import { connectClient } from "./connect.js";

const [library, host, port] = process.argv.slice(2);

/** @type {() => Promise<(call: ReturnType<typeof encodeCommands>) => Promise<unknown>>} */
async function connectCaller() {
  if (library.startsWith("glide")) {
    const client = await (library === "glide" ? GlideClient : GlideClusterClient).createClient({ addresses: [{ host, port: Number(port) }], requestTimeout: 5000 });
    return ({ keys, args }) => client.fcall("onetrip_exec", keys, args);
  }
  const { client } = await connectClient(library, host, port);
  if (library.startsWith("ioredis")) return ({ keys, args }) => client.fcall("onetrip_exec", keys.length, ...keys, ...args);
  return ({ keys, args }) => client.fCall("onetrip_exec", { keys, arguments: args });
}

const sendCall = await connectCaller();
const [seat, stock] = ["seat", "stock"].map((name) => ({ key: `{exec-${library}}${name}` }));
/** @type {(token: string) => Promise<unknown>} */
const holdSeat = (token) => sendCall(encodeCommands(
  ["TOKEN", stock, token], ["CHECK", seat, "ABSENT"], ["DECRBY", stock, 1], ["SET", seat, seat.key, "PX", 600000], ["ONEXPIRE", seat, stock, 1],
));

const replies = ["OK", "OK", -1, "OK", "OK"];
assert.deepEqual([await holdSeat("first"), await holdSeat("first")], [replies, replies]);
await assert.rejects(holdSeat("second"), /CHECKFAILED:? 1 /);
assert.deepEqual(await sendCall(encodeCommands(["RESOLVE", stock, "first", 5])), [["committed", replies]]);
assert.deepEqual(await sendCall(encodeCommands(["MGET", stock, seat])), [["-1", seat.key]]);
assert.deepEqual(await sendCall(encodeCommands(["INCR", { key: `{a}${library}` }], ["DECR", { key: `{b}${library}` }])), [1, -1]);
for (const argument of [Buffer.from("value"), new Date(), undefined, null]) {
  // @ts-expect-error A program without a type check can pass these.
  assert.throws(() => encodeCommands(["SET", seat, argument]), /is not a string/);
}
process.exit(0);
