// Usage: node commands.js LIBRARY HOST PORT
import assert from "node:assert/strict";
import { WatchError } from "redis";
import { connectClient } from "./connect.js";

const [library, host, port] = process.argv.slice(2);
const { client, runCommand, runPipeline, runTransaction, closeClient } = await connectClient(library, host, port);
const stock = `{${library}}stock`;
const counter = `{${library}}counter`;

assert.equal(await client.get(stock), null);
assert.equal(await client.set(stock, "3"), "OK");
assert.deepEqual(await runCommand(["MGET", stock, counter]), ["3", null]);

const counts = Array.from({ length: 500 }, (_, index) => index + 1);
assert.deepEqual(await runPipeline(counts.map(() => ["INCR", counter])), counts);
assert.deepEqual(await Promise.all(counts.map((count) => client.incr(`${library}:${count}`))), counts.map(() => 1));

const decrementStock = [["CHECK", stock, "GE", "2"], ["DECRBY", stock, "2"]];
await assert.rejects(runTransaction(decrementStock), /EXECABORT|CHECK was not run/); // exec.js has the form that these libraries must use.
assert.deepEqual(await runTransaction([["DECRBY", stock, "2"]]), [1]);
assert.equal(await client.get(stock), "1");

if (library === "node-redis") {
  await client.watch(stock);
  assert.deepEqual(await runTransaction([["INCR", stock]]), [2]);
  await client.watch(stock);
  await client.set(stock, "7");
  await assert.rejects(runTransaction([["INCR", stock]]), WatchError);
  assert.equal(await client.get(stock), "7");
}

assert.equal(await client.set(stock, "1"), "OK");
await assert.rejects(runPipeline(decrementStock), /CHECK was not run/);
assert.equal(await client.get(stock), "1");
await closeClient();
