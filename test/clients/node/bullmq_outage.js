// Usage: node bullmq_outage.js ioredis HOST PORT EXECUTABLE DATA_DIRECTORY
// A job's processor returns while site0 is cut off. The site is reconnected once the job's result has been refused.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { setTimeout } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import Redis from "ioredis";

const [, host, port, executable, dataDirectory] = process.argv.slice(2);
/** @type {(...action: string[]) => unknown} */
const applyFault = (...action) => execFileSync(executable, ["fault", "--data-dir", dataDirectory, ...action], { stdio: "pipe" });
const connection = new Redis(`redis://${host}:${port}`, { maxRetriesPerRequest: null });
const options = { connection, prefix: "{jobs}" };
const refusalPattern = /^(NOQUORUM|OVERLOADED|UNKNOWN) /;

/** @type {import("bullmq").Processor} */
async function processJob(job) {
  applyFault("partition", "site0");
  while (await connection.incr("{jobs}probe").then(() => true, (error) => !error.message.startsWith("NOQUORUM"))) await setTimeout(10);
  const moveToCompleted = job.moveToCompleted.bind(job);
  job.moveToCompleted = async (...parameters) => {
    job.moveToCompleted = moveToCompleted;
    try {
      await moveToCompleted(...parameters);
    } catch (error) {
      assert.match(/** @type {Error} */ (error).message, refusalPattern);
      applyFault("heal");
      while (await connection.incr("{jobs}probe").then(() => false, () => true)) await setTimeout(10);
      throw error;
    }
    assert.fail("the result was recorded without a majority");
  };
  return "printed";
}

const job = await new Queue("tickets", options).add("print", {});
const worker = new Worker("tickets", processJob, { ...options, runRetryDelay: 100, lockDuration: 120_000 }).on("error", () => {});
const outcome = await new Promise((resolve) => {
  worker.on("completed", (finished, result) => resolve(`job ${finished.id}: ${result}`)).on("failed", (_, error) => resolve(error.message));
});
assert.equal(outcome, `job ${job.id}: printed`);
process.exit(0);
