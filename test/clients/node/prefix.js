// Grants one seat to two buyers in turn, each under a CHECK, through a client with a keyPrefix.
import Redis from "ioredis";

const [, host, port, keyPrefix, key] = process.argv.slice(2);
const client = new Redis(`redis://${host}:${port}`, { keyPrefix });

/** @type {(buyer: string) => Promise<unknown>} */
const grantSeat = (buyer) => client.multi().call("CHECK", key, "ABSENT").set(key, buyer).exec();

await grantSeat("first");
await grantSeat("second").catch(console.log);
await client.quit();
