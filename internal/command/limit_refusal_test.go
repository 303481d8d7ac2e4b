package command_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkLimitRefusal returns an error if reply contains limitText. It fails the test for any other reply but expected.
func checkLimitRefusal(t *testing.T, reply, expected, limitText string) error {
	t.Helper()
	if strings.Contains(reply, limitText) {
		return fmt.Errorf("reply %q, expected %q", reply, expected)
	}
	if reply != expected {
		t.Fatalf("reply %.200q, expected %q", reply, expected)
	}
	return nil
}

func TestRangeRemovalOfLongMembersIsWithinWorkLimit(t *testing.T) {
	database := newDatabase(t)
	for index := range 13 {
		database.runCommand([][]byte{[]byte("ZADD"), []byte("z"), []byte(strconv.Itoa(index)), []byte(strings.Repeat(fmt.Sprintf("%02d", index), 1<<19))})
	}
	database.runScript("ZCARD z => :13")
	database.version = fourthReleaseVersion
	if checkLimitRefusal(t, database.runLine("ZREMRANGEBYRANK z 1 11"), ":11", "exceeds the limit") == nil {
		t.Fatal("the removal is within the limit of cluster version 1")
	}
	database.version = 0
	database.runScript("ZCARD z => :13\nZREMRANGEBYRANK z 1 11 => :11\nZCARD z => :2")
	database.verifyPages()
	database.sweepPages()
	database.verifyPages()
}

func TestLongMembersOfARemovedRangeCanBeAddedBeforeTheSweep(t *testing.T) {
	const memberCount = 600
	database := newDatabase(t)
	buildMember := func(index int) string { return strings.Repeat(fmt.Sprintf("%04d", index), 1+index%3*(8<<10)) }
	for index := range memberCount {
		database.runScript(fmt.Sprintf("ZADD z %d %s => :1", index, buildMember(index)))
	}
	database.runScript("ZREMRANGEBYRANK z 2 596 => :595\nZREMRANGEBYRANK z 2 2 => :1")
	readded, removed := buildMember(2), buildMember(596)
	database.runScript("ZSCORE z " + readded + " => nil\nZADD z 2 " + readded + " => :1")
	for range 2 {
		database.verifyPages()
		database.runScript("ZCARD z => :5\nZSCORE z " + readded + " => \xffd$1 2\nZSCORE z " + removed + " => nil")
		database.sweepPages()
	}
}

func TestReplacingKeysOfFullLuaTableIsWithinStepLimit(t *testing.T) {
	const source = `
		local entries, keyCount = {}, tonumber(ARGV[1])
		for index = 1, keyCount do entries['key' .. index] = true end
		for index = 1, 5000 do
			entries['key' .. index] = nil
			entries['key' .. (index + keyCount)] = true
		end
		local remainingCount = 0
		for _ in pairs(entries) do remainingCount = remainingCount + 1 end
		return remainingCount`
	replaceKeys := func(keyCount string) string {
		return formatReply(newDatabase(t).runCommand([][]byte{[]byte("EVAL"), []byte(source), []byte("1"), []byte("key"), []byte(keyCount)}))
	}
	if reply := replaceKeys("1100"); reply != ":1100" {
		t.Fatalf("keyCount 1100: reply %q, expected :1100", reply)
	}
	testutil.RequireNoError(t, checkLimitRefusal(t, replaceKeys("1024"), ":1024", "allocations"))
}
