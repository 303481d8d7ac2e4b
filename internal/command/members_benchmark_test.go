package command_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// memberBenchmarkCases has commands in which each # is a random number below the member count.
var memberBenchmarkCases = []string{
	"ZADD {e}z 5 m#", "ZREM {e}z m#", "ZRANK {e}z m#", "ZSCORE {e}z m#", "ZPOPMIN {e}z 4", "ZRANGE {e}z # +inf BYSCORE LIMIT 0 10",
	"ZREMRANGEBYSCORE {e}z 0 #", "HSET {e}h m# value", "HINCRBY {e}h m# 1", "HGET {e}h m#", "SADD {e}s n#", "SISMEMBER {e}s m#", "SPOP {e}s",
	"RPUSH {e}l m#", "LPOP {e}l", "LINDEX {e}l #", "LSET {e}l # value", "SETBIT {e}b # 1", "GETBIT {e}b #", "BITCOUNT {e}b",
	"LREM {e}l 0 m#", "SPOP {e}s 5000", "SINTERCARD 2 {e}s {e}s LIMIT 50000", "ZRANGESTORE {e}copy {e}z 0 39999",
}

// BenchmarkMembers compiles and executes a command, and discards the rows that it writes.
func BenchmarkMembers(b *testing.B) {
	for _, memberCount := range []int{10, 1000, 1_000_000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			database := newDatabase(b)
			fillCollections(database, memberCount)
			for _, line := range memberBenchmarkCases {
				b.Run(line, func(b *testing.B) { timeMemberCommand(b, database, line, memberCount) })
			}
		})
	}
}

func fillCollections(database *database, memberCount int) {
	database.runScript(fmt.Sprintf("SETBIT {e}b %d 0", memberCount))
	for prefix, format := range map[string]string{"ZADD {e}z": " %[1]d m%[1]d", "HSET {e}h": " m%[1]d %[1]d", "SADD {e}s": " m%d", "RPUSH {e}l": " m%d"} {
		for start := 0; start < memberCount; start += 1000 {
			line := []byte(prefix)
			for index := start; index < min(start+1000, memberCount); index++ {
				line = fmt.Appendf(line, format, index)
			}
			database.runScript(string(line))
		}
	}
}

func timeMemberCommand(b *testing.B, database *database, line string, memberCount int) {
	var state command.State = frozenState{database.state}
	requests := make([][][]byte, 100_000)
	for index := range requests {
		requests[index] = commandtest.SplitArguments(strings.ReplaceAll(line, "#", fmt.Sprint(rand.IntN(memberCount))))
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		operation, err := command.Compile(requests[index%len(requests)], command.Options{})
		var reply []byte
		if operation.Kind == command.KindRead {
			reply, _ = command.Read(state, formats.MaxCluster, order.NewInstant(startTime), operation.Payload)
		} else if err == nil {
			payload, _ := command.AddTimeBounds(formats.MaxCluster, order.NewInstant(startTime), operation.Payload)
			reply, _, err = command.Execute(state, order.Position{Epoch: 1, Timestamp: startTime + order.Timestamp(index)}, operation.Keys, payload, true)
		}
		if err != nil || reply[0] == '-' {
			b.Fatalf("reply %q and error %v, expected no error", reply, err)
		}
	}
}
