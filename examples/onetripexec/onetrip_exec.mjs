// Encodes a transaction as one FCALL onetrip_exec. Copy this file into your program, and send the result with
//   ioredis:      client.fcall("onetrip_exec", keys.length, ...keys, ...args)
//   node-redis:   client.fCall("onetrip_exec", { keys, arguments: args })
//   valkey-glide: client.fcall("onetrip_exec", keys, args)

/** @typedef {(string | number | bigint | { key: string })[]} Command A command's name and arguments, with each key as `{ key }`. */

/** @type {(...commands: Command[]) => { keys: string[], args: string[] }} */
export function encodeCommands(...commands) {
  /** @type {Map<string, number>} */
  const keyIndexes = new Map();
  const args = commands.flatMap((command) => [command.length, ...command]).map((argument) => {
    if (typeof argument === "string" || typeof argument === "number" || typeof argument === "bigint") return String(argument);
    if (typeof argument?.key !== "string") throw new TypeError(`argument ${argument} is not a string, a number or { key: string }`);
    if (!keyIndexes.has(argument.key)) keyIndexes.set(argument.key, keyIndexes.size + 1);
    return String(keyIndexes.get(argument.key));
  });
  return { keys: [...keyIndexes.keys()], args };
}
