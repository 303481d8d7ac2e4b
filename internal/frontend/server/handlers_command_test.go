package server

import (
	"bytes"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// It takes the lowest of several samples, since other goroutines allocate too.
func TestLargeCommandInfoAllocatesItsReplyOnce(t *testing.T) {
	arguments := bytes.Fields([]byte("COMMAND INFO" + strings.Repeat(" auth", 12_000)))
	replyBytes, allocatedBytes := 0, uint64(math.MaxUint64)
	for range 20 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply, err := (&connection{server: new(Server)}).handleCommandInfo(arguments)
		runtime.ReadMemStats(&after)
		testutil.RequireNoError(t, err)
		replyBytes, allocatedBytes = len(reply), min(allocatedBytes, after.TotalAlloc-before.TotalAlloc)
	}
	if allocatedBytes > 3*uint64(replyBytes) {
		t.Errorf("a reply of %d bytes allocated %d; expected at most three times its size", replyBytes, allocatedBytes)
	}
}

// Cluster version 2 added MEMORY.
func TestCommandOmitsCommandsOfLaterClusterVersion(t *testing.T) {
	for clusterVersion, isExpected := range map[formats.Cluster]bool{1: false, 2: true} {
		c := &connection{server: &Server{options: Options{ClusterVersion: version.NewActive(clusterVersion)}}}
		for _, line := range []string{"COMMAND", "COMMAND LIST", "COMMAND INFO memory"} {
			reply, err := c.handleCommand(bytes.Fields([]byte(line)))
			if isListed := bytes.Contains(reply, []byte("\r\nmemory\r\n")); err != nil || isListed != isExpected {
				t.Errorf("at cluster version %d, %s lists MEMORY: %t, with the error %v; expected %t", clusterVersion, line, isListed, err, isExpected)
			}
		}
	}
}
