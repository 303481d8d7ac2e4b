-- Reads a map, a set, a double and pairs, in either protocol.
redis.setresp(2 + ARGV[3] % 2)
redis.call('HSET', 'hash', 'field', ARGV[1])
redis.call('SADD', 'set', 'member')
redis.call('ZADD', 'scores', ARGV[3] / 8, ARGV[1])
local replies = {
  redis.call('HGETALL', 'hash'), redis.call('SMEMBERS', 'set'), redis.call('ZSCORE', 'scores', ARGV[1]),
  redis.call('ZRANGE', 'scores', 0, -1, 'WITHSCORES'), redis.call('HMGET', 'hash', 'field', 'missing'),
}
return {cjson.encode(replies), replies}
