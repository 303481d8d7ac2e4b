// Loses the connection after WATCH while another client takes the last unit of a stock. Sends EXEC only if WATCH has succeeded.
import assert from "node:assert/strict";
import { once } from "node:events";
import Redis from "ioredis";

const [, host, port, key] = process.argv.slice(2);
const [buyer, rival] = [0, 1].map(() => new Redis(`redis://${host}:${port}`));

await rival.set(key, 1);
const isWatched = await buyer.watch(key).catch((error) => assert.match(error.message, /WATCH .*onetrip_exec/));
await rival.decr(key);
buyer.stream.destroy();
await once(buyer, "ready");
if (isWatched) await buyer.multi().decr(key).exec();
await Promise.all([buyer.quit(), rival.quit()]);
