// Adapts each library, with its default settings, to one interface. A command is an array of strings.
import Redis from "ioredis";
import { createClient, createCluster } from "redis";

/**
 * @typedef {string[]} Command
 * @typedef {object} Adapter
 * @property {any} client The library's own client.
 * @property {(command: Command) => Promise<unknown>} runCommand
 * @property {(commands: Command[]) => Promise<unknown[] | undefined>} runPipeline
 * @property {(commands: Command[]) => Promise<unknown[] | undefined>} runTransaction
 * @property {() => Promise<unknown>} closeClient
 */

/** @type {(client: Redis | import("ioredis").Cluster) => Adapter} */
function adaptIoredis(client) {
  client.on("error", console.error);
  /** @type {(batch: import("ioredis").ChainableCommander, commands: Command[]) => Promise<unknown[] | undefined>} */
  const executeBatch = async (batch, commands) => {
    for (const [name, ...rest] of commands) batch.call(name, ...rest);
    return (await batch.exec())?.map(([error, reply]) => {
      if (error) throw error;
      return reply;
    });
  };
  return {
    client,
    runCommand: ([name, ...rest]) => client.call(name, ...rest),
    runPipeline: (commands) => executeBatch(client.pipeline(), commands),
    runTransaction: (commands) => executeBatch(client.multi(), commands),
    closeClient: () => client.quit(),
  };
}

/**
 * getRouting returns the arguments that precede a command in the library's generic calls.
 * @type {(client: any, getRouting: (command: Command) => unknown[]) => Promise<Adapter>}
 */
async function adaptNodeRedis(client, getRouting) {
  await client.on("error", console.error).connect();
  /** @type {(commands: Command[]) => any} */
  const createBatch = (commands) =>
    commands.reduce((batch, command) => batch.addCommand(...getRouting(command), command), client.multi());
  return {
    client,
    runCommand: (command) => client.sendCommand(...getRouting(command), command),
    runPipeline: (commands) => createBatch(commands).execAsPipeline(),
    runTransaction: (commands) => createBatch(commands).exec(),
    closeClient: () => client.close(),
  };
}

/** @type {(library: string, host: string, port: string) => Adapter | Promise<Adapter>} */
export function connectClient(library, host, port) {
  const url = `redis://${host}:${port}`;
  /** @type {Record<string, () => Adapter | Promise<Adapter>>} */
  const connectors = {
    ioredis: () => adaptIoredis(new Redis(url)),
    "ioredis-cluster": () => adaptIoredis(new Redis.Cluster([url])),
    "node-redis": () => adaptNodeRedis(createClient({ url }), () => []),
    "node-redis-cluster": () => adaptNodeRedis(createCluster({ rootNodes: [{ url }] }), (command) => [command[1], false]),
  };
  return connectors[library]();
}
