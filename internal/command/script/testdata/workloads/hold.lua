-- Holds four seats with ten calls.
for i = 1, 4 do
  if redis.call('EXISTS', KEYS[i]) == 1 then return redis.error_reply('TAKEN ' .. KEYS[i]) end
end
for i = 1, 4 do redis.call('SET', KEYS[i], 'held:' .. ARGV[1], 'PX', ARGV[2]) end
local remaining = redis.call('INCRBY', KEYS[5], -4)
redis.call('SET', KEYS[6], ARGV[1], 'PX', ARGV[2])
return {1, remaining}
