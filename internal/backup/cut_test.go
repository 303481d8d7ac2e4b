package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const ledgerWriterCount, ledgerAccountCount = 16, 200

// ledgerLoad transfers amounts between accounts of any slots. Each transfer also increments a counter of its writer.
type ledgerLoad struct {
	acknowledgedCounts [ledgerWriterCount]atomic.Int64
	stopLoad           func()
}

func startLedgerLoad(c *testCluster) *ledgerLoad {
	const script = "redis.call('DECRBY', KEYS[1], ARGV[1]) redis.call('INCRBY', KEYS[2], ARGV[1]) return redis.call('INCR', KEYS[3])"
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	load := &ledgerLoad{stopLoad: func() { cancel(); writers.Wait() }}
	selectAccount := func() string { return fmt.Sprint("account:", rand.N(ledgerAccountCount)) }
	for writer := range ledgerWriterCount {
		client := c.connectClient()
		writers.Go(func() {
			for ctx.Err() == nil {
				if count, err := client.Eval(ctx, script, []string{selectAccount(), selectAccount(), fmt.Sprint("count:", writer)}, rand.Int32()).Int64(); err == nil {
					load.acknowledgedCounts[writer].Store(count)
				}
			}
		})
	}
	c.t.Cleanup(load.stopLoad)
	return load
}

// getCounts waits until each writer has made a transfer, and returns the acknowledged value of each counter.
func (l *ledgerLoad) getCounts(t *testing.T) map[string]int64 {
	counts := map[string]int64{}
	waitUntil(t, func() error {
		for writer := range ledgerWriterCount {
			key := fmt.Sprint("count:", writer)
			if counts[key] = l.acknowledgedCounts[writer].Load(); counts[key] == 0 {
				return fmt.Errorf("writer %d has made no transfer", writer)
			}
		}
		return nil
	})
	return counts
}

func checkLedger(t *testing.T, lines []string, minimumCounts map[string]int64) {
	t.Helper()
	values, sum := parseIntegerValues(t, lines), int64(0)
	for account := range ledgerAccountCount {
		sum += values[fmt.Sprint("account:", account)]
	}
	if sum != 0 {
		t.Errorf("the accounts sum to %d, expected 0", sum)
	}
	for key, minimum := range minimumCounts {
		if values[key] < minimum {
			t.Errorf("%s is %d, but %d was acknowledged before", key, values[key], minimum)
		}
	}
}

func parseIntegerValues(t *testing.T, lines []string) map[string]int64 {
	values := map[string]int64{}
	for _, line := range lines {
		key, err := parseLine([]byte(line))
		testutil.RequireNoError(t, err)
		values[string(key.Name)], _ = strconv.ParseInt(string(key.Value), 10, 64)
	}
	return values
}

func TestBackupHasWholeTransfersAcrossPartitions(t *testing.T) {
	source, directory := startCluster(t, 3), t.TempDir()
	load := startLedgerLoad(source)
	counts := load.getCounts(t)
	checkLedger(t, source.exportLines(""), counts)

	killNode := sync.OnceFunc(func() { source.ApplyFault("kill", "site0/0") })
	counts = load.getCounts(t)
	_, err := CreateBackup(t.Context(), source.interceptResponsesUntilFailover("/data/read", func(*http.Response) { killNode() }), directory)
	testutil.RequireNoError(t, err)
	load.stopLoad()
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 2)
	_, err = RestoreBackup(t.Context(), target.getOptions(0), directory)
	testutil.RequireNoError(t, err)
	checkLedger(t, target.exportLines(""), counts)
	manifest, err := readManifest(directory)
	if testutil.RequireNoError(t, err); len(manifest.Cut.Positions) != 3 || !manifest.Cut.Time.After(manifest.StartTime) || manifest.Cut.Time.After(time.Now()) {
		t.Errorf("the manifest has the cut %+v, expected 3 positions and a past time after %v", manifest.Cut, manifest.StartTime)
	}
}

func TestTransferStartsAgainAfterItsCutIsLost(t *testing.T) {
	runInParallel(t)
	c, directory := startCluster(t, 1), t.TempDir()
	c.runCommands(buildSetCommands("key", 1000)...)
	expected := c.exportLines("")
	responseCount := 0
	options := c.interceptResponses("/data/read", func(response *http.Response) {
		if responseCount++; responseCount == segmentCount/2 {
			response.StatusCode = http.StatusGone
		}
	})
	var output strings.Builder
	_, err := Export(t.Context(), options, nil, &output)
	testutil.RequireNoError(t, err)
	requireEqualLines(t, slices.Sorted(strings.Lines(output.String())), expected)

	restartNodes := sync.OnceFunc(func() {
		c.ApplyFault("kill", "site0", "site1", "site2")
		c.ApplyFault("start", "site0", "site1", "site2")
	})
	_, err = CreateBackup(t.Context(), c.interceptResponsesUntilFailover("/data/read", func(*http.Response) { restartNodes() }), directory)
	testutil.RequireNoError(t, err)
	manifest, err := CheckBackup(t.Context(), directory, io.Discard)
	if testutil.RequireNoError(t, err); manifest.KeyCount != int64(len(expected)) {
		t.Errorf("the backup has %d keys, expected %d", manifest.KeyCount, len(expected))
	}
}
