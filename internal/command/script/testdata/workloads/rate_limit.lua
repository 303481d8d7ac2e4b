-- A token bucket, a sliding window and an exponentially decaying counter.
redis.replicate_commands()
local now = tonumber(ARGV[3]) / 1000
local rate, capacity = 0.7, 3

local state = redis.call('HMGET', KEYS[1], 'tokens', 'time', 'load')
local elapsed = math.max(0, now - (tonumber(state[2]) or now))
local tokens = math.min(capacity, (tonumber(state[1]) or capacity) + elapsed * rate)
local load = (tonumber(state[3]) or 0) * math.exp(-elapsed / 10) + 1
local allowed = tokens >= 1
if allowed then tokens = tokens - 1 end
redis.call('HSET', KEYS[1], 'tokens', tostring(tokens), 'time', now, 'load', string.format('%.9f', load))

local window = KEYS[1] .. ':window'
redis.call('ZREMRANGEBYSCORE', window, '-inf', '(' .. now - 5)
redis.call('ZADD', window, now, ARGV[1] .. ':' .. ARGV[3])
return {allowed, tostring(tokens), math.ceil((1 - tokens % 1) / rate * 1000), redis.call('ZCARD', window), tostring(load)}
