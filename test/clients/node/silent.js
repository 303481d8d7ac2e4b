// Pauses the master of an ioredis cluster client, and prints whether a later write commits within the wait.
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";

const [, host, port, processIDsByPort, redisOptions, waitMilliseconds] = process.argv.slice(2);
const client = new Redis.Cluster([`redis://${host}:${port}`], { redisOptions: JSON.parse(redisOptions) });
client.on("error", () => {});
await client.set("seat", "free");

/** @type {() => Promise<string>} */
const retryWrite = () => client.set("seat", "sold").then(() => "committed", () => setTimeout(100).then(retryWrite));

/** @type {number} */
const masterID = JSON.parse(processIDsByPort)[String(client.nodes("master")[0].options.port)];
process.kill(masterID, "SIGSTOP");
await setTimeout(1000); // The signal stops the threads asynchronously.
console.log(await Promise.race([retryWrite(), setTimeout(Number(waitMilliseconds), "timed out")]));
process.kill(masterID, "SIGCONT");
process.exit(0);
