// Adapts each library, with its default settings, to one interface. A command is an array of strings.
import Redis from "ioredis";
import { createClient, createCluster } from "redis";

function adaptIoredis(client) {
  client.on("error", console.error);
  const executeBatch = async (batch, commands) => {
    for (const [name, ...rest] of commands) batch.call(name, ...rest);
    return (await batch.exec())?.map(([error, reply]) => {
      if (error) throw error;
      return reply;
    });
  };
  return {
    client,
    runCommand: (command) => client.call(...command),
    runPipeline: (commands) => executeBatch(client.pipeline(), commands),
    runTransaction: (commands) => executeBatch(client.multi(), commands),
    closeClient: () => client.quit(),
  };
}

// getRouting returns the arguments that precede a command in the library's generic calls.
async function adaptNodeRedis(client, getRouting) {
  await client.on("error", console.error).connect();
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

export function connectClient(library, host, port) {
  const url = `redis://${host}:${port}`;
  return {
    ioredis: () => adaptIoredis(new Redis(url)),
    "ioredis-cluster": () => adaptIoredis(new Redis.Cluster([url])),
    "node-redis": () => adaptNodeRedis(createClient({ url }), () => []),
    "node-redis-cluster": () => adaptNodeRedis(createCluster({ rootNodes: [{ url }] }), (command) => [command[1], false]),
  }[library]();
}
