-- Adds a delayed job with a priority, promotes due jobs, and takes the next one.
local call = redis.call
local prefix, now = string.match(KEYS[1], '^({.-}):') .. ':', tonumber(ARGV[3])

local function iterateBatches(count, size)
  local last = 0
  return function()
    if last >= count then return end
    local first = last + 1
    last = math.min(last + size, count)
    return first, last
  end
end

local function addJob(options)
  local id = call('INCR', prefix .. 'id')
  call('HSET', prefix .. id, 'data', cjson.encode({ARGV[1], {attempts = options.attempts}}), 'priority', options['priority'])
  call('ZADD', prefix .. 'delayed', (now + 100 * 2 ^ options.attempts) * 0x1000 + bit.band(id, 0xfff), id)
  call('XADD', prefix .. 'events', 'MAXLEN', 10, id .. '-0', 'event', 'added')
end

local function promoteJobs()
  local due = call('ZRANGEBYSCORE', prefix .. 'delayed', 0, (now + 1) * 0x1000 - 1, 'LIMIT', 0, 1000)
  table.sort(due, function(a, b) return call('HGET', prefix .. a, 'priority') < call('HGET', prefix .. b, 'priority') end)
  for first, last in iterateBatches(#due, 2) do
    call('ZREM', prefix .. 'delayed', unpack(due, first, last))
    call('LPUSH', prefix .. 'waiting', unpack(due, first, last))
  end
end

addJob(cmsgpack.unpack(cmsgpack.pack({attempts = now % 5, priority = now % 3})))
promoteJobs()
local id = call('RPOPLPUSH', prefix .. 'waiting', prefix .. 'active')
if not id then return {0, call('ZRANGE', prefix .. 'delayed', 0, 0, 'WITHSCORES')[2] / 0x1000} end
return {id, cjson.decode(call('HGET', prefix .. id, 'data'))[2].attempts, call('HGETALL', prefix .. id), call('XRANGE', prefix .. 'events', '-', '+')}
