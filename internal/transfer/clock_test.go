package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/rowstream"
	"github.com/vurelia/onetrip/internal/testutil"
)

// restartAfterOutage restarts all nodes, and sets the wall clocks of skewedSites two hours ahead meanwhile.
func (c *testCluster) restartAfterOutage(shouldResetClock bool, skewedSites ...string) {
	c.ApplyFault("kill", "site0", "site1", "site2")
	c.ApplyFault("skew-clock", append([]string{"7200000"}, skewedSites...)...)
	for _, node := range c.GetFile().Nodes {
		if shouldResetClock {
			testutil.RequireNoError(c.t, os.Remove(filepath.Join(node.DataDirectory, "clock")))
		}
	}
	c.ApplyFault("start", "site0", "site2")
	c.runCommands([]any{"DEL", "probe"})
	c.ApplyFault("start", "site1")
}

func TestClockLagExpiresNothingEarlyInRestoreAndNoTokenInReset(t *testing.T) {
	source, target := startCluster(t, 1), startCluster(t, 1)
	source.runCommands([]any{"ONCE", "old", "INCR", "orders"})
	// After an outage of two hours, the first majority includes site0, whose wall clock has stood still.
	source.restartAfterOutage(false, "site1", "site2")
	source.runCommands([]any{"ONCE", "recent", "INCR", "orders"}, []any{"SET", "hold", "held", "EX", 3600})
	source.expectReply("[committed 1]", "RESOLVE", "orders", "old", 7200) // It is retained only because of the lag.
	directory := filepath.Join(t.TempDir(), "backup")
	_, err := CreateBackup(t.Context(), source.getOptions(2), directory)
	testutil.RequireNoError(t, err)

	target.restartAfterOutage(false, "site0", "site1", "site2")
	_, err = RestoreBackup(t.Context(), target.getOptions(2), directory)
	testutil.RequireNoError(t, err)
	source.restartAfterOutage(true, "site0")

	for _, c := range []*testCluster{target, source} {
		c.expectReply("[forgotten]", "RESOLVE", "orders", "old", 7200) // The sweep has run.
		c.expectReply("[committed 2]", "RESOLVE", "orders", "recent", 600)
	}
	client := target.connectClient()
	var remaining time.Duration
	waitUntil(t, func() (err error) {
		remaining, err = client.PTTL(t.Context(), "hold").Result()
		return err
	})
	if (remaining - time.Hour).Abs() > 20*time.Minute {
		t.Errorf("after the restore, PTTL is %v; expected about 1h", remaining)
	}
}

// expectRemainingTime checks that key expires within maxRemaining, and not more than ten minutes before that.
func (c *testCluster) expectRemainingTime(key string, maxRemaining time.Duration) {
	c.t.Helper()
	client := c.connectClient()
	var remaining time.Duration
	waitUntil(c.t, func() (err error) {
		remaining, err = client.PTTL(c.t.Context(), key).Result()
		return err
	})
	if remaining > maxRemaining || remaining < maxRemaining-10*time.Minute {
		c.t.Errorf("the PTTL of %s is %v; expected a little less than %v", key, remaining, maxRemaining)
	}
}

// startClusterWithLagBound returns a cluster whose clock has the true time and a lag bound of two hours: it
// restarted with the wall clock of site2 that far ahead, and site1 is down.
func startClusterWithLagBound(t *testing.T, nodesPerSite int) *testCluster {
	c := startCluster(t, nodesPerSite)
	c.ApplyFault("kill", "site0", "site1", "site2")
	c.ApplyFault("skew-clock", "7200000", "site2")
	c.ApplyFault("start", "site0", "site2")
	return c
}

func TestLagBoundDelaysNoRefundBeyondItsRemainingTime(t *testing.T) {
	source, target := startClusterWithLagBound(t, 1), startCluster(t, 1)
	deadline := time.Now().Add(time.Hour).UnixMilli()
	source.runCommands(
		[]any{"SET", "{e}plain", 1, "PXAT", deadline}, []any{"SET", "{e}long", 1, "PXAT", deadline}, []any{"ONEXPIRE", "{e}long", "{e}stock", 1},
		[]any{"ONCE", "order", "INCR", "orders"}, []any{"SET", "{e}stock", 97}, []any{"SET", "{e}short", 1, "EX", 5}, []any{"ONEXPIRE", "{e}short", "{e}stock", 3})
	directory := t.TempDir()
	_, err := CreateBackup(t.Context(), source.getOptions(0), directory)
	testutil.RequireNoError(t, err)
	// An export cannot record the bound, so it adds all of it.
	exported, err := parseLine([]byte(source.exportLines("{e}plain")[0]))
	if delay := time.Duration(exported.DeadlineMilliseconds-deadline) * time.Millisecond; err != nil || (delay-2*time.Hour).Abs() > time.Second {
		t.Fatalf("the export delays the deadline by %v, %v; expected the bound of 2h", delay, err)
	}

	// The first run writes {e}plain, and the second one {e}long.
	client := target.connectClient()
	target.interruptTransfer(func() bool { return client.Exists(t.Context(), "{e}plain").Val() > 0 },
		func(ctx context.Context, options Options) error {
			_, err := RestoreBackup(ctx, options, directory)
			return err
		})
	_, err = RestoreBackup(t.Context(), target.getOptions(1), directory)
	testutil.RequireNoError(t, err)
	target.expectRemainingTime("{e}long", time.Hour)
	restoredDeadline, err := client.Do(t.Context(), "PEXPIRETIME", "{e}plain").Int64()
	if err != nil || restoredDeadline < deadline {
		t.Errorf("the restored deadline is %d, %v; expected at least %d", restoredDeadline, err, deadline)
	}
	target.expectReply(fmt.Sprint(restoredDeadline), "PEXPIRETIME", "{e}long")
	target.expectReply("[committed 1]", "RESOLVE", "orders", "order", 600)
	target.expectReply("100", "GET", "{e}stock")
}

// A restore two hours later on the target's clock is what a real lag of two hours looks like.
func TestSalvageKeepsTheLagBoundOfAStoppedClockAndOfAnEarlierBackup(t *testing.T) {
	source := startClusterWithLagBound(t, 2)
	keys := []string{"{b}salvaged", "{a}filled"} // in partitions 0 and 1
	source.runCommands([]any{"SET", keys[0], 1, "EX", 3600}, []any{"SET", keys[1], 1, "EX", 3600})
	earlier, directory := t.TempDir(), t.TempDir()
	_, err := CreateBackup(t.Context(), source.getOptions(4), earlier)
	testutil.RequireNoError(t, err)
	// A salvage may lack the last write. This later one makes site2/0 sync its log after it has executed the first.
	source.runCommands([]any{"DEL", "{b}absent"})
	source.ApplyFault("kill", "site2/0")
	source.ApplyFault("wipe", "site0", "site1", "site2/1")
	source.ApplyFault("start", "site2")
	waitUntil(t, func() error {
		_, err := source.getOptions(4).Client.FindSurvivors(t.Context())
		return err
	})
	if manifest, err := SalvageBackup(t.Context(), source.getOptions(4), directory, earlier); err != nil || manifest.KeyCount != int64(len(keys)) {
		t.Fatalf("the salvage returned %+v, %v; expected %d keys", manifest, err, len(keys))
	}
	testutil.RequireNoError(t, source.Stop())

	for _, isLater := range []bool{false, true} {
		target := startCluster(t, 1)
		if isLater {
			target.restartAfterOutage(false, "site0", "site1", "site2")
		}
		_, err = RestoreBackup(t.Context(), target.getOptions(2), directory)
		testutil.RequireNoError(t, err)
		for _, key := range keys {
			target.expectRemainingTime(key, time.Hour)
		}
	}
}

func TestTransfersIgnoreTheWallClockOfAStartingNode(t *testing.T) {
	source, target := startClusterWithLagBound(t, 1), startCluster(t, 1)
	source.runCommands([]any{"SET", "restored", 1, "EX", 3600})
	directory := t.TempDir()
	_, err := CreateBackup(t.Context(), source.getOptions(0), directory)
	testutil.RequireNoError(t, err)
	// The true time is two hours later than the source's clock. site0 answers the first request before it has a majority.
	target.restartAfterOutage(false, "site0", "site1", "site2")
	restartWithSkew := func(skewMilliseconds string) Options {
		target.ApplyFault("kill", "site0", "site1", "site2")
		target.ApplyFault("skew-clock", skewMilliseconds, "site0")
		target.ApplyFault("start", "site0")
		waitUntil(t, func() error { return target.getOptions(0).Client.CheckHealth(t.Context()) })
		startOthers := sync.OnceFunc(func() { target.ApplyFault("start", "site1", "site2") })
		return target.interceptResponses("/data/target", func(*http.Response) { startOthers() })
	}
	_, err = RestoreBackup(t.Context(), restartWithSkew("0"), directory)
	testutil.RequireNoError(t, err)
	target.expectRemainingTime("restored", time.Hour)

	var exported bytes.Buffer
	_, err = Export(t.Context(), restartWithSkew("14400000"), nil, &exported)
	testutil.RequireNoError(t, err)
	requireContains(t, exported.String(), `"restored"`)
	_, err = importFile(t.Context(), restartWithSkew("14400000"), writeInput(t, exported.String()), io.Discard)
	testutil.RequireNoError(t, err)
	target.expectReply("1", "GET", "restored")
}

func TestDeadlineDelayIsTheLowerOfTwoLagBounds(t *testing.T) {
	const clock, maxLag = 1_800_000_000_000, 7_200_000
	for name, test := range map[string]struct{ clock, maxLag, start, expected int64 }{
		"no lag":              {clock, 0, clock + 5000, 0},
		"within the bound":    {clock, maxLag, clock + 5000, 5000},
		"after the bound":     {clock, maxLag, clock + 2*maxLag, maxLag},
		"late target":         {clock, maxLag, clock - 5000, 0},
		"unknown source time": {0, maxLag, clock, maxLag},
	} {
		source := rowstream.Header{ClockMilliseconds: test.clock, MaxLagMilliseconds: test.maxLag}
		if delay := computeDeadlineDelay(source, time.UnixMilli(test.start)); delay != test.expected {
			t.Errorf("%s: the delay is %d ms, expected %d", name, delay, test.expected)
		}
	}
}

func TestFillFromEndsItsStreamWithTheFileOfTheFirstSlot(t *testing.T) {
	earlier := &storedBackup{Manifest: &Manifest{}, directory: t.TempDir()}
	for index := range uint16(3) {
		slots := rowstream.SlotRange{FirstSlot: 100 * index, LastSlot: 100*index + 99}
		header := rowstream.Header{SlotRange: slots, ClockMilliseconds: 1000 + int64(index), MaxLagMilliseconds: int64(index)}
		file, err := os.Create(getPartPath(earlier.directory, slots.FirstSlot))
		testutil.RequireNoError(t, err)
		output := &partWriter{file: file}
		testutil.RequireNoError(t, output.resetFile())
		testutil.RequireNoError(t, errors.Join(rowstream.NewWriter(output, header).Close(), output.compressor.Close(), file.Close()))
		earlier.Files = append(earlier.Files, backupFile{part: part{Header: header}})
	}
	var stream bytes.Buffer
	testutil.RequireNoError(t, earlier.copyRows(rowstream.SlotRange{FirstSlot: 150, LastSlot: 255}, &stream))
	expected := earlier.Files[1].Header
	expected.FirstSlot = 150
	if header, err := rowstream.Read(&stream, nil); err != nil || header != expected {
		t.Errorf("the header is %+v, %v; expected %+v", header, err, expected)
	}
}
