package command_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestEvalRemembersThatAScriptNeedsItsSlot(t *testing.T) {
	line := "EVAL redis.call('GET','{e}b')--" + rand.Text() + " 1 {e}a" // The comment makes the source new to the process.
	operation, err := command.Compile(commandtest.SplitArguments(line), command.Options{})
	testutil.RequireNoError(t, err)
	for _, expected := range [][]order.KeyHash{nil, {order.GetSlotKey(slotmap.GetSlot([]byte("e")))}} {
		if actual := command.PredictSlotKeys(operation.Payload); !slices.Equal(actual, expected) {
			t.Errorf("the predicted keys are %v, expected %v", actual, expected)
		}
		newDatabase(t).runLine(line)
	}
}

func TestEvalLimitsKeysOutsideKEYS(t *testing.T) {
	d := newDatabase(t)
	for index := range 17 {
		d.runLine(fmt.Sprintf("SETRANGE {e}long%d 1000000 x", index+1))
	}
	for arguments, version := range map[string]byte{"32768 {e}": 0, "8192 {e}": fourthReleaseVersion, "17 {e}long": 0} {
		d.version = version
		reply := d.runLine("EVAL redis.call('SET','{e}',1)for--[[]]i=1,ARGV[1]do(redis.pcall)('EXISTS',ARGV[2]..i)end 1 {e} " + arguments)
		if !strings.Contains(reply, "exceeds the limit") || d.runLine("EXISTS {e}") != ":0" {
			t.Errorf("%s: reply %q, expected a limit error and no effect", arguments, reply)
		}
	}
}

// Each run of the script finds one more expired hold.
func TestEvalLimitsItsReruns(t *testing.T) {
	for holdCount, expected := range map[int]string{2: "2", 3: "-OVERLOADED"} {
		d := newDatabase(t)
		for index := range holdCount {
			d.runLine(fmt.Sprintf("MULTI SET {e}%d 1 PX 10; ONEXPIRE {e}%[1]d {e} 1", index))
		}
		d.now = d.now.Add(time.Second)
		reply := d.runLine("EVAL redis.call('EXISTS','{e}'..redis.call('GET','{e}'))return(redis.call('GET','{e}')) 1 {e}")
		if !strings.HasPrefix(reply, expected) {
			t.Errorf("%d holds: reply %q, expected %q", holdCount, reply, expected)
		}
	}
}

func TestEvalOnUndeclaredCollectionsMatchesRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	redis := startRedis(t)
	for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
		prefix := commandtest.SplitArguments(fmt.Sprintf("EVAL redis.setresp(%d)return(redis.pcall(unpack(ARGV))) 1 {t}0", protocol))
		redis.runLine(fmt.Sprintf("HELLO %d", protocol))
		for _, templates := range templatesByFamily {
			redis.runLine("FLUSHALL")
			both, random := protocolComparison{redis, newDatabase(t), protocol}, newGenerator(uint64(protocol), 4)
			for range 500 {
				called := random.generateCommand(templates)
				if registry.FindKeyword(called[0], randomCommands) >= 0 {
					continue
				}
				arguments := slices.Concat(prefix, called)
				if reply := both.database.runCommand(arguments); !strings.Contains(reply, "not in the hash slot") { // An option has become a key.
					both.requireEqual(called, reply, redis.runCommand(arguments))
				}
			}
			requireEqualReplay(t, both.database)
		}
	}
}
