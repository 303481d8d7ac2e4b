// Usage: node libraries.js LIBRARY HOST PORT
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { RedisStore } from "connect-redis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { connectClient } from "./connect.js";

const [library, host, port] = process.argv.slice(2);
const { client, closeClient } = await connectClient(library, host, port);
const isIoredis = library.startsWith("ioredis");

const limiter = new RateLimiterRedis({ storeClient: client, useRedisPackage: !isIoredis, points: 2, duration: 600 });
assert.equal((await limiter.consume(library)).remainingPoints, 1);
assert.equal((await limiter.consume(library)).remainingPoints, 0);
await assert.rejects(limiter.consume(library), { consumedPoints: 3 });

if (isIoredis) {
  // redlock has no type declarations, so an import fails the type check.
  const Redlock = createRequire(import.meta.url)("redlock");
  const redlock = new Redlock([client], { retryCount: 0 });
  const resources = [`{${library}}a`, `{${library}}b`];
  const lock = await redlock.acquire(resources, 60_000);
  await assert.rejects(redlock.acquire(resources, 60_000), /Exceeded 0 attempts/);
  await (await lock.extend(60_000)).unlock();
  await redlock.acquire(resources, 60_000);
} else {
  const store = new RedisStore({ client });
  const session = { cookie: { originalMaxAge: null }, user: library };
  await store.set(library, session);
  await store.touch(library, session);
  assert.deepEqual(await store.get(library), session);
  assert.deepEqual(await store.ids(), [library]);
  await store.destroy(library);
  assert.equal(await store.get(library), null);
}
await closeClient();
