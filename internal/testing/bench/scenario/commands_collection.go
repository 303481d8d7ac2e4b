package scenario

import "slices"

// largeMemberCount is the size of a large collection in a case, and of a seat map.
const largeMemberCount = 5000

// fillStreamScript adds an entry for each argument, with the IDs from 1-0 on. A word of a case has no space.
const fillStreamScript = "table.foreachi(ARGV,function(index,seat)redis.call('XADD',KEYS[1],index,'seat',seat)end)"

// listCollectionCases returns the commandCases of sorted sets, hashes, sets, lists, bitmaps and streams.
func listCollectionCases() []string {
	return slices.Concat(
		buildCases("ZADD $KEY $SCORED",
			"ZINCRBY $KEY 1 $MEMBER", "ZREM $KEY $MEMBERS", "ZCARD $KEY", "ZSCORE $KEY $MEMBER", "ZMSCORE $KEY $MEMBERS",
			"ZRANK $KEY $MEMBER", "ZREVRANK $KEY $MEMBER", "ZRANDMEMBER $KEY $COUNT", "ZSCAN $KEY 0 COUNT $COUNT",
			"ZRANGE $KEY 0 -1 WITHSCORES", "ZREVRANGE $KEY 0 -1", "ZRANGEBYSCORE $KEY 0 1", "ZREVRANGEBYSCORE $KEY 1 0",
			"ZRANGEBYLEX $KEY - +", "ZREVRANGEBYLEX $KEY + -", "ZRANGESTORE $OTHER $KEY 0 -1", "ZCOUNT $KEY 0 1", "ZLEXCOUNT $KEY - +",
			"ZREMRANGEBYRANK $KEY 1 -1", "ZREMRANGEBYSCORE $KEY 0 1", "ZREMRANGEBYLEX $KEY - +",
			"ZPOPMIN $KEY", "ZPOPMAX $KEY $COUNT", "ZMPOP 1 $KEY MIN COUNT $COUNT", "BZPOPMIN $KEY 1", "BZPOPMAX $KEY 1", "BZMPOP 1 1 $KEY MIN COUNT $COUNT",
			"ZUNION 2 $KEY $KEY", "ZINTER 2 $KEY $KEY", "ZDIFF 2 $KEY $OTHER", "ZINTERCARD 2 $KEY $KEY",
			"ZUNIONSTORE $OTHER 2 $KEY $KEY", "ZINTERSTORE $OTHER 2 $KEY $KEY", "ZDIFFSTORE $OTHER 2 $KEY $OTHER"),
		buildCases("HSET $KEY $FIELDS",
			"HMSET $KEY $FIELDS", "HSETNX $KEY field $VALUE", "HINCRBY $KEY field 2", "HINCRBYFLOAT $KEY field $FLOAT",
			"HDEL $KEY $MEMBERS", "HGETDEL $KEY FIELDS 1 $MEMBER", "HLEN $KEY", "HGET $KEY $MEMBER", "HMGET $KEY $MEMBERS", "HEXISTS $KEY $MEMBER",
			"HSTRLEN $KEY $MEMBER", "HGETALL $KEY", "HKEYS $KEY", "HVALS $KEY", "HRANDFIELD $KEY $COUNT", "HSCAN $KEY 0 COUNT $COUNT"),
		buildCases("SADD $KEY $MEMBERS",
			"SREM $KEY $MEMBERS", "SMOVE $KEY $OTHER $MEMBER", "SPOP $KEY $COUNT", "SCARD $KEY", "SISMEMBER $KEY $MEMBER", "SMISMEMBER $KEY $MEMBERS",
			"SMEMBERS $KEY", "SRANDMEMBER $KEY $COUNT", "SSCAN $KEY 0 COUNT $COUNT", "SUNION $KEY $KEY", "SINTER $KEY $KEY", "SDIFF $KEY $OTHER",
			"SINTERCARD 2 $KEY $KEY", "SUNIONSTORE $OTHER $KEY $KEY", "SINTERSTORE $OTHER $KEY $KEY", "SDIFFSTORE $OTHER $KEY $OTHER"),
		buildCases("RPUSH $KEY $MEMBERS",
			"LPUSH $KEY $VALUE", "LPUSHX $KEY $MEMBERS", "RPUSHX $KEY $MEMBER", "LSET $KEY 1 $VALUE", "LTRIM $KEY 0 0",
			"LINSERT $KEY BEFORE $MEMBER element", "LREM $KEY 0 $MEMBER", "LLEN $KEY", "LINDEX $KEY -1", "LRANGE $KEY 0 -1", "LPOS $KEY $MEMBER",
			"LPOP $KEY", "RPOP $KEY $COUNT", "LMOVE $KEY $OTHER LEFT RIGHT", "RPOPLPUSH $KEY $OTHER", "LMPOP 1 $KEY LEFT COUNT $COUNT",
			"BLPOP $KEY 1", "BRPOP $KEY 1", "BLMOVE $KEY $OTHER LEFT RIGHT 1", "BRPOPLPUSH $KEY $OTHER 1", "BLMPOP 1 1 $KEY LEFT COUNT $COUNT"),
		buildCases("SETBIT $KEY $BIT 1",
			"GETBIT $KEY $BIT", "BITCOUNT $KEY", "BITPOS $KEY 1", "BITOP XOR $OTHER $KEY $KEY", "BITFIELD $KEY INCRBY u8 0 1", "BITFIELD_RO $KEY GET u8 0"),
		[]string{"XADD $KEY * $FIELDS"},
		buildCases("EVAL "+fillStreamScript+" 1 $STREAM $MEMBERS; XGROUP CREATE $STREAM new 0; XGROUP CREATE $STREAM old 0; XREADGROUP GROUP old ana STREAMS $STREAM >",
			"XLEN $STREAM", "XRANGE $STREAM - +", "XREVRANGE $STREAM + -", "XREAD BLOCK 1 STREAMS $STREAM 0", "XBACKLOG STREAMS $STREAM 0",
			"XDEL $STREAM 2", "XDELEX $STREAM DELREF IDS 1 2", "XTRIM $STREAM MAXLEN 1", "XSETID $STREAM 9999", "XGROUP DELCONSUMER $STREAM old ana", "XGROUP DESTROY $STREAM old",
			"XREADGROUP GROUP new ana BLOCK 1 STREAMS $STREAM >", "XACK $STREAM old 2", "XACKDEL $STREAM old IDS 1 2", "XPENDING $STREAM old - + $COUNT",
			"XCLAIM $STREAM old bob 0 2", "XAUTOCLAIM $STREAM old bob 0 - COUNT $COUNT", "XINFO STREAM $STREAM FULL COUNT $COUNT")[1:],
	)
}

// buildCases returns a case that times setup, and one for each of timedCommands after setup.
func buildCases(setup string, timedCommands ...string) []string {
	cases := []string{setup}
	for _, timed := range timedCommands {
		cases = append(cases, setup+" => "+timed)
	}
	return cases
}
