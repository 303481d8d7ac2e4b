package command_test

import (
	"fmt"
	"strings"
	"testing"
)

// moveGroup runs asynq's aggregation of taskCount tasks, which must be a multiple of 5,000.
func moveGroup(t *testing.T, taskCount int) (reply string) {
	test, d := batchScripts["move a group"], newDatabase(t)
	for first := 1; first < taskCount; first += 5000 {
		if reply := d.runSource("for id = tonumber(ARGV[1]), ARGV[1] + 4999 do "+test.setUp+" end", first); reply != ":1" {
			t.Fatalf("the set-up got %q", reply)
		}
	}
	return d.runSource(test.batch)
}

func TestGroupBeyondTheWorkLimitIsMoved(t *testing.T) {
	if reply := moveGroup(t, 20_000); reply != ":1" {
		t.Fatalf("reply %q, expected :1", reply)
	}
}

// Sidekiq removes all jobs of one due time, and adds all but one again in a transaction.
func TestTransactionAddsManyMembersOfOneScore(t *testing.T) {
	const jobCount = 10_000
	var commands [][][]byte
	for index := range jobCount {
		job := fmt.Appendf(nil, `{"class":"Mailer","args":[%d,"%s"]}`, index, strings.Repeat("x", 160))
		commands = append(commands, [][]byte{[]byte("ZADD"), []byte("schedule"), []byte("1"), job})
	}
	for version, expected := range map[uint8]string{0: ":10000", fourthReleaseVersion: ":0"} {
		d := newDatabase(t)
		d.version = version
		d.runTransaction(commands)
		d.runScript("ZCARD schedule => " + expected)
	}
}
