package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
)

// runBeyondEarlierLimit checks that the reply to line is the error of a limit under cluster version 1, and then returns that of the latest.
func (d *database) runBeyondEarlierLimit(line string) string {
	d.t.Helper()
	setClusterVersion(d.t, 1)
	if !strings.Contains(d.runLine(line), "exceeds the limit") {
		d.t.Errorf("%.60s is within the limits of cluster version 1", line)
	}
	setClusterVersion(d.t, formats.MaxCluster)
	return d.runLine(line)
}

func TestReadaheadCoversOftenUpdatedSetsAndThoseOutsideKEYS(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	var members strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&members, " customer:%d", index)
	}
	d.runScript("SADD {a}set" + members.String() + "\n SADD {b}set" + members.String())
	if reply := d.runBeyondEarlierLimit("EVAL return(redis.call('SINTERCARD',2,'{a}set','{b}set')) 2 {a} {b}"); reply != ":2000" {
		t.Errorf("the script got %q, expected 2000", reply)
	}
	for _, key := range []string{"{a}set", "{b}set"} {
		for range 5 {
			d.runScript("MULTI " + strings.Repeat("SADD "+key+" x; SREM "+key+" x;", 1000))
		}
	}
	if reply := d.runBeyondEarlierLimit("SINTERSTORE {a}common {a}set {b}set"); reply != ":2000" {
		t.Errorf("SINTERSTORE got %q, expected 2000", reply)
	}
}

func TestGroupReadRequestsThePagesOfAllStreamsTogether(t *testing.T) {
	const streamCount, maxRoundCount = 48, 12
	d := newPartitionedDatabase(t, 2)
	keys := ""
	for index := range streamCount {
		key := fmt.Sprintf("{%d}outbox", index)
		keys += " " + key
		d.runScript("MULTI XGROUP CREATE " + key + " g 0 MKSTREAM;" + strings.Repeat("XADD "+key+" * f "+strings.Repeat("v", 400)+";", 900) + "XREADGROUP GROUP g c COUNT 300 STREAMS " + key + " >")
	}
	reply := d.runBeyondEarlierLimit("XREADGROUP GROUP g c COUNT 1 STREAMS" + keys + strings.Repeat(" >", streamCount))
	if actual := strings.Count(reply, "outbox"); actual != streamCount || d.roundCount > maxRoundCount {
		t.Errorf("%d streams in %d rounds, expected %d in at most %d: %.200s", actual, d.roundCount, streamCount, maxRoundCount, reply)
	}
}

func TestReadOfManyStreamsReturnsAPrefix(t *testing.T) {
	const streamCount = 9
	d, keys := newDatabase(t), ""
	for index := range streamCount {
		key := fmt.Sprintf("{e}outbox%d", index)
		keys += " " + key
		d.runScript("MULTI XGROUP CREATE " + key + " g 0 MKSTREAM; XADD " + key + " 1 f " + strings.Repeat("v", 1<<20-100))
	}
	const read = "XREADGROUP GROUP g c STREAMS"
	line := read + keys + strings.Repeat(" >", streamCount)
	for index, reply := range []string{d.runBeyondEarlierLimit(line), d.runLine(line), d.runLine(line), d.runBeyondEarlierLimit(read + keys + strings.Repeat(" 0", streamCount))} {
		if first := fmt.Sprint("outbox", 3*(index%3)); strings.Count(reply, "outbox") != 3 || !strings.Contains(reply, first) {
			t.Errorf("read %d got %.100q, expected three streams from %s on", index, reply, first)
		}
	}
}

func TestReadOfScatteredPendingEntriesReturnsAPrefix(t *testing.T) {
	const entryCount, batchSize = 10_000, 500
	d := newDatabase(t)
	d.runScript("XGROUP CREATE outbox g 0 MKSTREAM")
	for range entryCount / batchSize {
		d.runScript("MULTI " + strings.Repeat("XADD outbox * f v; XREADGROUP GROUP g c STREAMS outbox >;"+strings.Repeat("XADD outbox * f "+strings.Repeat("v", 200)+";", 6)+"XREADGROUP GROUP g c NOACK STREAMS outbox >;", batchSize))
	}
	if actual := strings.Count(d.runBeyondEarlierLimit("XREADGROUP GROUP g c STREAMS outbox 0"), " f v"); actual < entryCount/4 || actual == entryCount {
		t.Errorf("the read returned %d of %d pending entries, expected a prefix of at least a quarter", actual, entryCount)
	}
}
