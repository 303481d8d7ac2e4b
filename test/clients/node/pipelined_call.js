// Usage: node pipelined_call.js LIBRARY HOST PORT. Prints the error of a pipelined onetrip_exec on two hash slots, if it has one.
import { encodeCommands } from "../../../examples/onetripexec/onetrip_exec.mjs";
import { connectClient } from "./connect.js";

const [library, host, port] = process.argv.slice(2);
const { runPipeline, closeClient } = await connectClient(library, host, port);
const { keys, args } = encodeCommands(["INCR", { key: "{first}count" }], ["INCR", { key: "{second}count" }]);
await runPipeline([["fcall", "onetrip_exec", String(keys.length), ...keys, ...args]]).catch((error) => console.log(error.message));
await closeClient();
