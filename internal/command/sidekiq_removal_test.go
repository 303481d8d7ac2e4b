package command_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	sidekiqScore = "1700000100.0"
	// The removals of Sidekiq 6, and of later releases.
	sidekiq6Removal = "ZRANGEBYSCORE schedule 1700000100.0 1700000100.0; ZREMRANGEBYSCORE schedule 1700000100.0 1700000100.0"
	sidekiq7Removal = "ZRANGE schedule 1700000100.0 1700000100.0 BYSCORE; ZREMRANGEBYSCORE schedule 1700000100.0 1700000100.0"
)

// addJobs adds jobCount members with score, whose field idField has their ID, and returns them in the set's order.
func (d *database) addJobs(score, idField string, jobCount, argumentBytes int) (jobs [][]byte) {
	for index := range jobCount {
		jobs = append(jobs, fmt.Appendf(nil, `{"class":"Mailer","args":[%d,%s,"%s"],"%s":"%024x"}`, index, score, strings.Repeat("x", argumentBytes), idField, index))
	}
	for batch := range slices.Chunk(jobs, 200) {
		arguments := [][]byte{[]byte("ZADD"), []byte("schedule")}
		for _, job := range batch {
			arguments = append(arguments, []byte(score), job)
		}
		if reply := d.runCommand(arguments); reply != fmt.Sprintf(":%d\r\n", len(batch)) {
			d.t.Fatalf("ZADD of %d jobs got %q", len(batch), reply)
		}
	}
	slices.SortFunc(jobs, bytes.Compare)
	return jobs
}

func TestSidekiqLosesNoJobWhenItMovesOne(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		removal                             string
		jobCount, argumentBytes, otherCount int
		isRefused                           bool
	}{
		"two jobs":                           {removal: sidekiq6Removal, jobCount: 2},
		"8,000 jobs":                         {removal: sidekiq6Removal, jobCount: 8000, argumentBytes: 100},
		"4,000 jobs beside others":           {removal: sidekiq7Removal, jobCount: 4000, argumentBytes: 100, otherCount: 5000},
		"beyond the work limit":              {removal: sidekiq6Removal, jobCount: 15_000, argumentBytes: 100, isRefused: true},
		"beyond the work limit with a sweep": {removal: sidekiq7Removal, jobCount: 11_000, otherCount: 300, isRefused: true},
		"beyond the size of a request":       {removal: sidekiq6Removal, jobCount: 3850, argumentBytes: 1000, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDatabase(t)
			d.addJobs("1700000200.0", "jid", test.otherCount, test.argumentBytes)
			jobs, expectedCount := d.addJobs(sidekiqScore, "jid", test.jobCount, test.argumentBytes), test.otherCount+test.jobCount
			reply := d.runTransaction(splitTransaction(test.removal))
			isRefused := strings.HasPrefix(reply, "-ERR transaction removes more Sidekiq jobs")
			if !isRefused {
				var additions [][][]byte
				for _, job := range jobs[1:] {
					additions = append(additions, [][]byte{[]byte("ZADD"), []byte("schedule"), []byte(sidekiqScore), job})
				}
				d.runTransaction(additions)
				expectedCount--
			}
			d.runScript(fmt.Sprintf("ZCARD schedule => :%d", expectedCount))
			if d.verifyPages(); isRefused != test.isRefused {
				t.Errorf("the removal got %.80q, expected isRefused = %t", reply, test.isRefused)
			}
		})
	}
}

func TestRemovalOfOneScoreIsRefusedOnlyForSidekiqAfterTheFinalization(t *testing.T) {
	for idField, version := range map[string]uint8{"id": 0, "jid": fourthReleaseVersion} {
		d := newDatabase(t)
		d.version = version
		d.addJobs(sidekiqScore, idField, 3850, 1000)
		d.runTransaction(splitTransaction(sidekiq6Removal))
		d.runScript("ZCARD schedule => :0")
	}
}

func TestRemovalOfOtherMembersWithTheFieldJidIsNotRefused(t *testing.T) {
	d := newDatabase(t)
	for index := range 3850 {
		member := fmt.Appendf(nil, `{"jid":"%024x@example.org","body":"%s"}`, index, strings.Repeat("x", 1020))
		d.runCommand([][]byte{[]byte("ZADD"), []byte("schedule"), []byte(sidekiqScore), member})
	}
	d.runScript("ZCARD schedule => :3850")
	d.runTransaction(splitTransaction(sidekiq6Removal))
	d.runScript("ZCARD schedule => :0")
}
