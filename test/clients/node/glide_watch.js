// Usage: node glide_watch.js glide HOST PORT. Loses the connection after WATCH while another client takes the last unit of a stock.
// Prints an error if the watched transaction takes that unit too.
import { setTimeout } from "node:timers/promises";
import { Batch, GlideClient, Logger } from "@valkey/valkey-glide";

Logger.init("off");
const [, host, port] = process.argv.slice(2);
const options = { addresses: [{ host, port: Number(port) }], requestTimeout: 5000 };
const [buyer, rival] = await Promise.all([GlideClient.createClient(options), GlideClient.createClient(options)]);

await rival.set("stock", "1");
const isWatched = await buyer.watch(["stock"]).catch(() => false);
await rival.decr("stock");
await rival.customCommand(["CLIENT", "KILL", "ID", String(await buyer.clientId())]);
while (!(await buyer.get("stock").catch(() => null))) await setTimeout(10);
if (isWatched) await buyer.exec(new Batch(true).decr("stock"), true);
const stock = await rival.get("stock");
if (stock !== "0") console.log(`the stock is ${stock}, expected 0`);
buyer.close();
rival.close();
