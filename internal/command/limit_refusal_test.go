package command_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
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
	knownissue.ExpectFailure(t, func() error {
		if err := checkLimitRefusal(t, database.runLine("ZREMRANGEBYRANK z 1 11"), ":11", "exceeds the limit"); err != nil {
			database.runScript("ZCARD z => :13\nZREMRANGEBYRANK z 1 4 => :4\nDEL z => :1")
			return err
		}
		database.runScript("ZCARD z => :2")
		return nil
	})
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
	knownissue.ExpectFailure(t, func() error { return checkLimitRefusal(t, replaceKeys("1024"), ":1024", "allocations") })
}
