// Usage: node bullmq.js ioredis|ioredis-cluster HOST PORT REMOTE_ADDRESS
// The producer connects to HOST and PORT. The workers and the event listener connect to another site.
import assert from "node:assert/strict";
import { once } from "node:events";
import { FlowProducer, Queue, QueueEvents, Worker } from "bullmq";
import Redis from "ioredis";

const [library, host, port, remoteAddress] = process.argv.slice(2);
const queueName = "tickets";

/** @type {(address: string) => {connection: Redis | import("ioredis").Cluster, prefix: string}} */
function createOptions(address) {
  const url = `redis://${address}`;
  const connection = library === "ioredis" ? new Redis(url, { maxRetriesPerRequest: null }) : new Redis.Cluster([url]);
  return { connection, prefix: `{${library}}` };
}

/** @type {import("bullmq").Processor<{seat: number}, number>} */
async function processJob(job) {
  if (job.name === "failing" || (job.name === "retried" && job.attemptsMade === 0)) throw new Error("the printer is offline");
  await job.updateProgress(50);
  await job.log("printed");
  return Object.values(await job.getChildrenValues()).reduce((sum, seat) => sum + seat, job.data.seat);
}

const [local, remote] = [createOptions(`${host}:${port}`), createOptions(remoteAddress)];
const queue = new Queue(queueName, local);
const flows = new FlowProducer(local);
const events = new QueueEvents(queueName, { ...remote, lastEventId: "0" });
const worker = new Worker(queueName, processJob, { ...remote, concurrency: 8, autorun: false, stalledInterval: 1000 });
const abandoningWorker = new Worker(queueName, null, { ...remote, lockDuration: 500 });
/** @type {(import("node:events").EventEmitter & {close: () => Promise<void>})[]} */
const components = [worker, abandoningWorker, events, flows, queue];
for (const component of components) component.on("error", assert.ifError);

// The job with the best priority stalls, because its first worker never renews the lock.
const ordinary = await queue.add("ordinary", { seat: 1 }, { priority: 9 });
const stalled = await queue.add("stalled", { seat: 2 }, { priority: 1 });
assert.equal((await abandoningWorker.getNextJob("token"))?.id, stalled.id);
const stalledEvent = once(events, "stalled");

const batch = await queue.addBulk(Array.from({ length: 20 }, (_, seat) => ({ name: "batch", data: { seat } })));
const delayed = await queue.add("delayed", { seat: 3 }, { delay: 500 });
const retried = await queue.add("retried", { seat: 4 }, { attempts: 2, backoff: 100 });
const unique = await queue.add("unique", { seat: 5 }, { deduplication: { id: "order5" } });
assert.equal((await queue.add("unique", { seat: 6 }, { deduplication: { id: "order5" } })).id, unique.id);
const failing = await queue.add("failing", { seat: 7 });
const children = [10, 20].map((seat) => ({ name: "child", queueName, data: { seat } }));
const flow = await flows.add({ name: "parent", queueName, data: { seat: 100 }, children });

const workerRun = worker.run();
const completing = [ordinary, stalled, delayed, retried, unique, ...batch];
for (const job of completing) assert.equal(await job.waitUntilFinished(events), job.data.seat);
assert.equal((await stalledEvent)[0].jobId, stalled.id);
assert.equal(await flow.job.waitUntilFinished(events), 130);
await assert.rejects(failing.waitUntilFinished(events), /the printer is offline/);
assert.deepEqual(await queue.getJobCounts("completed", "failed", "active"), { completed: completing.length + 3, failed: 1, active: 0 });
assert.deepEqual((await queue.getJobLogs(String(ordinary.id))).logs, ["printed"]);

await queue.pause();
const paused = await queue.add("paused", { seat: 8 });
assert.equal(await paused.getState(), "waiting");
await queue.resume();
assert.equal(await paused.waitUntilFinished(events), 8);

const scheduledEvent = once(events, "completed");
await queue.upsertJobScheduler("reminder", { every: 200, limit: 1 }, { data: { seat: 9 } });
assert.equal((await scheduledEvent)[0].returnvalue, 9);

await worker.close();
await workerRun;
assert.deepEqual(await queue.clean(0, 0, "failed"), [failing.id]);
assert.ok((await queue.trimEvents(0)) > 100);
await queue.obliterate();
assert.equal(await queue.getCompletedCount(), 0);
for (const component of components) await component.close();
await Promise.all([local.connection.quit(), remote.connection.quit()]);
