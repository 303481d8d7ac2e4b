// Usage: node prefixed_check.js node-redis HOST PORT. Prints an error if a transaction runs although its CHECK is false for the prefixed key.
import { createClient } from "redis";

const [, host, port] = process.argv.slice(2);
const client = await createClient({ url: `redis://${host}:${port}`, keyPrefix: "app:" }).connect();

await client.set("seat", "first");
await client.multi().addCommand(["CHECK", "seat", "ABSENT"]).set("seat", "second").exec().catch(() => null);
const owner = await client.get("seat");
if (owner !== "first") console.log(`the seat is ${owner}, expected first`);
await client.close();
