package clients

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// findInDocument returns the first group of each match of pattern, and fails the test if there is none.
func findInDocument(t *testing.T, path, pattern string) (groups []string) {
	t.Helper()
	page, err := os.ReadFile("../../" + path)
	testutil.RequireNoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(page), -1) {
		groups = append(groups, match[1])
	}
	if len(groups) == 0 {
		t.Fatalf("%s has no match of %s", path, pattern)
	}
	return groups
}

func findDurations(t *testing.T, path, pattern string, unit time.Duration) (durations []time.Duration) {
	t.Helper()
	for _, text := range findInDocument(t, path, pattern) {
		count, err := strconv.Atoi(text)
		testutil.RequireNoError(t, err)
		durations = append(durations, time.Duration(count)*unit)
	}
	return durations
}

func TestDocumentedReadTimeoutsCoverDocumentedBlockingReads(t *testing.T) {
	const maxReplyDelay = 4 * time.Second
	timeouts := append(findDurations(t, "docs/clients.md", `socket_timeout=(\d+)`, time.Second),
		findDurations(t, "docs/clients.md", `socketTimeout: (\d+)`, time.Millisecond)...)
	waits := append(findDurations(t, "docs/collections.md", `(?m)^BLMOVE .* (\d+)$`, time.Second),
		findDurations(t, "docs/streams.md", `(?m)^XREAD.* BLOCK (\d+)`, time.Millisecond)...)
	for _, timeout := range timeouts {
		for _, wait := range waits {
			if timeout <= wait+maxReplyDelay {
				t.Errorf("the read timeout of %v does not exceed a wait of %v and %v", timeout, wait, maxReplyDelay)
			}
		}
	}
}

func TestReadmeWritesNoKeyOfTheBookingGuide(t *testing.T) {
	guideTags := strings.Join(findInDocument(t, "docs/booking.md", `(\{\w+\}):`), " ")
	for _, tag := range findInDocument(t, "README.md", `(\{\w+\}):`) {
		if strings.Contains(guideTags, tag) {
			t.Errorf("both pages use the hash tag %s in the same data directory", tag)
		}
	}
}

func TestDocumentedRetryHelperRepeatsAfterEachConnectionError(t *testing.T) {
	skipWithoutPythonModule(t, "redis")
	runRetryHelper(t)
}

func runRetryHelper(t *testing.T, arguments ...string) {
	t.Helper()
	helper := findInDocument(t, "docs/clients.md", "(?s)```python\n(import time\n[^`]*def run_with_retries.*?)```")[0]
	t.Log(runProgram(t, helper, "env", append([]string{"PYTHONPATH=../../examples/onetripexec", "python3", "python/retry_helper.py"}, arguments...)...))
}

func TestDocumentedRetryHelperCompletesAtAnotherSite(t *testing.T) {
	t.Parallel()
	skipWithoutPythonModule(t, "redis")
	cluster := clustertest.Start(t, localcluster.Options{})
	arguments := []string{clustertest.BuildExecutable(t), cluster.GetDataDirectory()}
	for _, node := range cluster.GetFile().Nodes {
		arguments = append(arguments, node.ClientAddress)
	}
	runRetryHelper(t, arguments...)
}
