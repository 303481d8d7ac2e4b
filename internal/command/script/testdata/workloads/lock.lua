-- A reentrant lock. ARGV holds the owner, the lifetime and the time.
local owner, lifetime, operation = ARGV[1], ARGV[2], tonumber(ARGV[3]) % 3
if operation == 0 then
  if redis.call('exists', KEYS[1]) == 0 or redis.call('hexists', KEYS[1], owner) == 1 then
    local count = redis.call('hincrby', KEYS[1], owner, 1)
    redis.call('pexpire', KEYS[1], lifetime)
    return count
  end
  return nil
elseif not redis.call('hget', KEYS[1], owner) then
  return redis.error_reply('NOTOWNER ' .. owner)
elseif operation == 1 then
  return redis.call('pexpire', KEYS[1], lifetime + redis.call('pttl', KEYS[1]))
elseif redis.call('hincrby', KEYS[1], owner, -1) <= 0 then
  redis.pcall('del', KEYS[1])
end
return redis.status_reply('RELEASED')
