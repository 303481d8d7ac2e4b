package command_test

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
)

// templatesByFamily has the commands whose effects Redis defines exactly. The lexical ranges need equal scores.
var templatesByFamily = map[string][]string{
	"sorted sets": {
		"ZADD key scoredmembers", "ZADD key scoredmembers", "ZADD key score member", "ZADD key addoption score member",
		"ZADD key addoption addoption score member", "ZADD key addoption addoption score member score member", "ZADD key addoption CH scoredmembers",
		"ZINCRBY key score member", "ZREM key member", "ZREM key members", "ZCARD key", "ZSCORE key member", "ZMSCORE key members",
		"ZRANK key member", "ZREVRANK key member", "ZRANK key member WITHSCORE", "ZREVRANK key member WITHSCORE",
		"ZRANGE key index index", "ZRANGE key index index rangeoption", "ZRANGE key index index rangeoption rangeoption",
		"ZRANGE key bound bound BYSCORE rangeoption rangeoption", "ZREVRANGE key index index", "ZREVRANGE key index index rangeoption",
		"ZRANGEBYSCORE key bound bound", "ZRANGEBYSCORE key bound bound rangeoption", "ZREVRANGEBYSCORE key bound bound rangeoption",
		"ZRANGESTORE key key index index", "ZRANGESTORE key key bound bound BYSCORE rangeoption", "ZCOUNT key bound bound",
		"ZREMRANGEBYRANK key index index", "ZREMRANGEBYSCORE key bound bound", "ZPOPMIN key", "ZPOPMAX key", "ZPOPMIN key index", "ZPOPMAX key index",
		"ZMPOP countedkeys scoreend", "ZMPOP countedkeys scoreend COUNT index",
		"BZPOPMIN key key timeout", "BZPOPMAX key timeout", "BZMPOP timeout countedkeys scoreend COUNT index",
	},
	"lexical ranges": {
		"ZADD key unscoredmembers", "ZADD key 0 member", "ZLEXCOUNT key lexbound lexbound", "ZREMRANGEBYLEX key lexbound lexbound",
		"ZRANGEBYLEX key lexbound lexbound", "ZRANGEBYLEX key lexbound lexbound rangeoption", "ZREVRANGEBYLEX key lexbound lexbound rangeoption",
		"ZRANGE key lexbound lexbound BYLEX rangeoption rangeoption", "ZRANGESTORE key key lexbound lexbound BYLEX rangeoption",
	},
	"weighted algebra": {
		"ZADD key scoredmembers", "ZADD key scoredmembers", "ZADD key scoredmembers", "ZADD key inf member -inf member", "SADD key members", "DEL key",
		"ZUNION countedkeys", "ZUNION 2 key key algebraoption algebraoption WITHSCORES", "ZUNIONSTORE key 2 key key algebraoption",
		"ZUNIONSTORE key countedkeys AGGREGATE MAX", "ZINTER countedkeys AGGREGATE MIN", "ZINTER 2 key key algebraoption algebraoption WITHSCORES",
		"ZINTERSTORE key 2 key key algebraoption", "ZDIFF countedkeys", "ZDIFF countedkeys algebraoption", "ZDIFFSTORE key countedkeys",
		"ZINTERCARD countedkeys", "ZINTERCARD countedkeys LIMIT index", "ZINTERCARD 2 key key algebraoption",
	},
	"hashes": {
		"HSET key member value", "HSET key member member member number", "HSET key fieldvalues", "HMSET key fieldvalues", "HSETNX key member value",
		"HINCRBY key member number", "HINCRBYFLOAT key FLOAT float", "HSET key FLOAT float", "HDEL key member", "HDEL key members",
		"HGETDEL key FIELDS 2 member member", "HGETDEL key FIELDS number member", "HGETDEL key value 1 member",
		"HLEN key", "HGET key member", "HMGET key members", "HEXISTS key member", "HSTRLEN key member", "HGETALL key", "HKEYS key", "HVALS key",
	},
	"sets": {
		"SADD key member", "SADD key members", "SADD key members", "SREM key member", "SREM key members", "SMOVE key key member", "SPOP key exactcount",
		"SCARD key", "SISMEMBER key member", "SMISMEMBER key members", "SMEMBERS key", "SUNION key key key", "SINTER key key", "SDIFF key key key",
		"SUNIONSTORE key key key", "SINTERSTORE key key key key", "SDIFFSTORE key key key", "SINTERCARD countedkeys", "SINTERCARD countedkeys LIMIT index",
	},
	"lists": {
		"LPUSH key member", "RPUSH key member member", "LPUSH key members", "RPUSH key members", "LPUSHX key members", "RPUSHX key member",
		"LSET key smallindex member", "LTRIM key index index", "LINSERT key side member member", "LREM key index member", "LLEN key", "LINDEX key index",
		"LRANGE key index index", "LPOS key member", "LPOS key member positionoption", "LPOS key member positionoption positionoption positionoption",
		"LPOP key", "RPOP key", "LPOP key index", "RPOP key index", "LMOVE key key direction direction", "RPOPLPUSH key key",
		"LMPOP countedkeys direction", "LMPOP countedkeys direction COUNT index", "BLPOP key key timeout", "BRPOP key timeout",
		"BLMOVE key key direction direction timeout", "BRPOPLPUSH key key timeout", "BLMPOP timeout countedkeys direction COUNT index",
	},
	"bitmaps": {
		"SETBIT key bitoffset bit", "SETBIT key bitoffset bit", "SET key member", "GETBIT key bitoffset", "BITCOUNT key", "BITCOUNT key index index",
		"BITCOUNT key index index bitunit", "BITPOS key bit", "BITPOS key bit index", "BITPOS key bit index index", "BITPOS key bit index index bitunit",
		"BITOP bitoperation key key", "BITOP bitoperation key key key", "BITOP bitoperation key key key key", "BITOP NOT key key",
		"BITFIELD key", "BITFIELD key fieldcommand", "BITFIELD key OVERFLOW overflow fieldcommand fieldcommand", "BITFIELD_RO key fieldcommand",
	},
}

// mixedTemplates accompany each family. They change types and deadlines, and read whole collections in unspecified orders.
var mixedTemplates = []string{
	"DEL key", "DEL key", "DEL key", "DEL key key", "TYPE key", "EXISTS key", "EXPIREAT key 9000000000", "EXPIRETIME key", "EXPIRETIME key",
	"RENAME key key", "SETNX key value", "LPUSH key member", "HSET key member value", "SADD key member", "ZADD key 0 member",
	"SRANDMEMBER key exactcount", "HRANDFIELD key exactcount", "HRANDFIELD key exactcount WITHVALUES", "ZRANDMEMBER key exactcount WITHSCORES",
	"SSCAN key cursor scanoption COUNT 5000", "HSCAN key cursor scanoption COUNT 5000", "ZSCAN key cursor scanoption COUNT 5000",
}

func init() {
	maps.Copy(placeholders, map[string][]string{
		"member":         {"onemember", "onemember", "m1", "m2", "m3", "empty", "7"},
		"index":          {"smallindex", "smallindex", "smallindex", "smallindex", "smallindex", "smallindex", "number"},
		"smallindex":     {"0", "0", "1", "1", "2", "3", "5", "17", "60", "200", "-1", "-1", "-2", "-9", "-70", "-400"}, // LSET of Redis truncates to 32 bits.
		"exactcount":     {"0", "5000", "5000", "x", "9223372036854775807", "-9223372036854775808"},
		"countedkeys":    {"1 key", "2 key key", "2 key key", "2 key key", "3 key key key", "3 key key key", "0 key", "9 key", "x key", "-1 key"},
		"score":          {"0", "1", "2", "-3", "17", "1.5", "0.1", "1e3", "1e30", "2.5e-9", "inf", "-inf", "oddscore"},
		"oddscore":       {"+inf", "Infinity", "nan", "x", "empty", "1e400", "1e-400", "0e5", "0.0", "5e-324", "+2", ".5", "5.", "007", "1e", "0x10", "1_0"},
		"bound":          {"score", "score", "-inf", "+inf", "-20", "20", "(1", "(17", "(-3", "(-inf", "(inf", "(", "(x"},
		"lexbound":       {"-", "+", "-", "+", "[m1", "(m1", "[m25", "(m3", "[m7", "[", "(", "[z", "m", "empty", "+x"},
		"addoption":      {"NX", "XX", "GT", "LT", "CH", "INCR"},
		"rangeoption":    {"WITHSCORES", "WITHSCORES", "REV", "REV", "LIMIT index index", "LIMIT index index", "BYSCORE"},
		"scoreend":       {"MIN", "MAX", "MIN", "MAX", "LEFT"},
		"weight":         {"1", "2", "0.5", "3", "3", "x"},
		"algebraoption":  {"WEIGHTS weight weight", "WEIGHTS weight weight", "AGGREGATE SUM", "AGGREGATE MIN", "AGGREGATE MAX", "AGGREGATE COUNT", "AGGREGATE x", "WITHSCORES"},
		"direction":      {"LEFT", "RIGHT", "LEFT", "RIGHT", "LEFT", "RIGHT", "MIN"},
		"timeout":        {"0", "0", "1", "0.5", "1e3", "1e-9", "-1", "-0.0001", "x", "empty", "1e17"},
		"side":           {"BEFORE", "AFTER", "BEFORE", "AFTER", "x"},
		"positionoption": {"RANK index", "COUNT index", "COUNT 0", "MAXLEN index"},
		"cursor":         {"0", "0", "0", "0", "x", "18446744073709551616"},
		"scanoption":     {"MATCH m1*", "MATCH *", "MATCH m?", "MATCH empty", "NOVALUES", "COUNT index", "TYPE set"},
		"bit":            {"0", "1", "0", "1", "1", "number"},
		"bitoffset":      {"0", "1", "7", "8", "13", "63", "100", "1000", "-1", "x", "4294967296"},
		"bitunit":        {"BIT", "BIT", "BYTE", "x"},
		"bitoperation":   {"AND", "OR", "XOR", "NOT", "DIFF", "DIFF1", "ANDOR", "ONE", "x"},
		"fieldtype":      {"u1", "u4", "u8", "u63", "i1", "i5", "i16", "i63", "i64", "i64", "badfieldtype"},
		"badfieldtype":   {"u64", "i65", "i0", "x8", "I8", "empty"},
		"fieldoffset":    {"0", "3", "#0", "#2", "bitoffset"},
		"fieldoperand":   {"0", "1", "-1", "9", "-20", "300", "4611686018427387904", "-4611686018427387904", "9223372036854775807", "x"},
		"fieldcommand":   {"GET fieldtype fieldoffset", "SET fieldtype fieldoffset fieldoperand", "INCRBY fieldtype fieldoffset fieldoperand"},
		"overflow":       {"WRAP", "SAT", "SAT", "FAIL", "FAIL", "x"},
	})
}

// memberGenerators are the placeholders for random members. A batch often moves a collection between one row and several pages.
var memberGenerators = map[string]func(*generator) [][]byte{
	"onemember": func(g *generator) [][]byte { return [][]byte{g.pickMember()} },
	"members":   repeatWords(func(g *generator) [][]byte { return [][]byte{g.pickMember()} }),
	"scoredmembers": repeatWords(func(g *generator) [][]byte {
		return [][]byte{[]byte(strconv.Itoa(g.IntN(60) - 30)), g.pickMember()}
	}),
	"unscoredmembers": repeatWords(func(g *generator) [][]byte { return [][]byte{[]byte("0"), g.pickMember()} }),
	"fieldvalues":     repeatWords(func(g *generator) [][]byte { return [][]byte{g.pickMember(), g.pickMember()} }),
}

func repeatWords(generate func(*generator) [][]byte) func(*generator) [][]byte {
	return func(g *generator) (words [][]byte) {
		for range 1 + g.IntN(1<<g.IntN(10)) {
			words = append(words, generate(g)...)
		}
		return words
	}
}

// pickMember returns one of 400 members, some of which need an overflow page.
func (g *generator) pickMember() []byte {
	number := g.IntN(400)
	if number%20 == 19 {
		return fmt.Appendf(nil, "m%s%d", strings.Repeat("5", number), number)
	}
	return fmt.Appendf(nil, "m%d", number)
}
