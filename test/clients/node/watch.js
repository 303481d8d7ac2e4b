// Loses the connection between WATCH and EXEC while another client takes the last unit of a stock.
import { once } from "node:events";
import Redis from "ioredis";

const [, host, port, key] = process.argv.slice(2);
const [buyer, rival] = [0, 1].map(() => new Redis(`redis://${host}:${port}`));

await rival.set(key, 1);
await buyer.watch(key);
if ((await buyer.get(key)) === "1") {
  await rival.decr(key);
  buyer.stream.destroy();
  await once(buyer, "ready");
  await buyer.multi().decr(key).exec();
}
await Promise.all([buyer.quit(), rival.quit()]);
