package backup

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startSkewedCluster returns a restarted cluster without site1, in which the wall clock of site2 is off by skewMilliseconds.
// Without isOpen only the processes restart, so any holdovers that they have stored close the interval (rule T2).
// With isOpen five sites reboot, site3 has that skew too, and no stored bound refutes a late clock (rule T8).
func startSkewedCluster(t *testing.T, nodesPerSite int, skewMilliseconds string, isOpen bool) *testCluster {
	if !isOpen {
		c := startCluster(t, nodesPerSite)
		c.ApplyFault("kill", "site0", "site1", "site2")
		c.ApplyFault("skew-clock", skewMilliseconds, "site2")
		c.ApplyFault("start", "site0", "site2")
		return c
	}
	c := startSites(t, 5, nodesPerSite)
	c.runCommands([]any{"DEL", "{a}absent"}, []any{"DEL", "{b}absent"})
	c.ApplyFault("power-off", "site0", "site1", "site2", "site3", "site4")
	for _, node := range c.GetFile().Nodes {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "time-bound")))
	}
	c.ApplyFault("skew-clock", skewMilliseconds, "site2", "site3")
	c.ApplyFault("start", "site0", "site2", "site3", "site4")
	return c
}

// expectOpenInterval checks that the interval of the node at nodeIndex is over an hour wide.
func (c *testCluster) expectOpenInterval(nodeIndex int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		target, err := c.getOptions(nodeIndex).Client.GetDataTarget(c.t.Context())
		if err == nil && (!target.IsClockRunning || target.Uncertainty <= time.Hour) {
			return fmt.Errorf("the node has IsClockRunning=%v and Uncertainty=%v; expected true and over 1h", target.IsClockRunning, target.Uncertainty)
		}
		return err
	})
}

// expectRemainingTime checks that key expires within maxRemaining, and not more than ten minutes before that.
// It runs setCommands after each refusal by rule T14. Under an open interval only the process that set a relative deadline
// reports it, and a node forwards its clients' writes to another site while its replica does not serve.
func (c *testCluster) expectRemainingTime(key string, maxRemaining time.Duration, setCommands ...[]any) {
	c.t.Helper()
	client := c.connectClient()
	var remaining time.Duration
	waitUntil(c.t, func() (err error) {
		if remaining, err = client.PTTL(c.t.Context(), key).Result(); err != nil && strings.Contains(err.Error(), "agreed on the time of this deadline") {
			c.runCommands(setCommands...)
		}
		return err
	})
	if remaining > maxRemaining || remaining < maxRemaining-10*time.Minute {
		c.t.Errorf("the PTTL of %s is %v; expected a little less than %v", key, remaining, maxRemaining)
	}
}

func TestTransfersFromAnOpenIntervalKeepEveryDeadline(t *testing.T) {
	runInParallel(t)
	checkTransferredDeadlines(t, true)
}

func TestTransfersAfterARestartWithSkewKeepEveryDeadline(t *testing.T) {
	runInParallel(t)
	checkTransferredDeadlines(t, false)
}

func checkTransferredDeadlines(t *testing.T, isOpen bool) {
	for _, skew := range []string{"7200000", "-7200000"} {
		t.Run(skew, func(t *testing.T) {
			source, target := startSkewedCluster(t, 1, skew, isOpen), startCluster(t, 1)
			deadline := time.Now().Add(time.Hour).UnixMilli()
			setRelative := []any{"SET", "relative", 1, "EX", 3600}
			source.runCommands([]any{"SET", "absolute", 1, "PXAT", deadline}, setRelative, []any{"ONCE", "order", "INCR", "orders"})
			source.runCommands([]any{"SET", "{e}stock", 97}, []any{"SET", "{e}long", 1, "PXAT", deadline}, []any{"ONEXPIRE", "{e}long", "{e}stock", 1},
				[]any{"SET", "{e}short", 1, "PXAT", deadline}, []any{"ONEXPIRE", "{e}short", "{e}stock", 3})
			source.runCommands([]any{"PEXPIREAT", "{e}short", time.Now().Add(2 * time.Second).UnixMilli()})
			source.expectRemainingTime("relative", time.Hour, setRelative)
			if isOpen {
				source.expectOpenInterval(2)
			}
			directory := t.TempDir()
			_, err := CreateBackup(t.Context(), source.getOptions(2), directory)
			testutil.RequireNoError(t, err)
			if exported, err := parseLine([]byte(source.exportLines("absolute")[0])); err != nil || exported.DeadlineMilliseconds != deadline {
				t.Fatalf("the exported key is %+v, %v; expected the deadline %d", exported, err, deadline)
			}

			_, err = RestoreBackup(t.Context(), target.getOptions(1), directory)
			testutil.RequireNoError(t, err)
			target.expectReply(fmt.Sprint(deadline), "PEXPIRETIME", "absolute")
			if restored, err := readReply(t, target.connectClient(), "PEXPIRETIME", "relative").Int64(); err != nil || restored < deadline {
				t.Errorf("the restored deadline is %d, %v; expected at least %d", restored, err, deadline)
			}
			target.expectReply("[committed 1]", "RESOLVE", "orders", "order", 600)
			target.expectReply(fmt.Sprint(deadline), "PEXPIRETIME", "{e}long")
			target.expectReply("100", "GET", "{e}stock")
		})
	}
}

// readBackupStart returns the start of the only provisional deadline in a new backup.
func (c *testCluster) readBackupStart() (start order.Uptime) {
	backup := storedBackup{directory: c.t.TempDir()}
	manifest, err := CreateBackup(c.t.Context(), c.getOptions(len(c.GetFile().Nodes)-1), backup.directory)
	testutil.RequireNoError(c.t, err)
	for _, listed := range manifest.Files {
		testutil.RequireNoError(c.t, backup.scanFile(listed, func(row rowformat.Row) error {
			row.AdvanceProvisionalStarts(func(stored order.Uptime) time.Duration { start = stored; return 0 })
			return nil
		}))
	}
	return start
}

func TestBackupAdvancesTheStartOfAProvisionalDeadline(t *testing.T) {
	runInParallel(t)
	source := startSites(t, 5, 1)
	source.runCommands([]any{"SET", "hold", 1})
	// No holdover survives the reboot, and no three of the four clocks agree.
	source.ApplyFault("power-off", "site0", "site1", "site2", "site3", "site4")
	source.ApplyFault("skew-clock", "7200000", "site1", "site2")
	source.ApplyFault("start", "site1", "site2", "site3", "site4")
	source.runCommands([]any{"SET", "hold", 1, "EX", 3600})
	first := source.readBackupStart()
	if first.Process == 0 {
		t.Fatal("the backup has no provisional deadline")
	}
	waitUntil(t, func() error {
		if later := source.readBackupStart(); later.Elapsed <= first.Elapsed {
			return fmt.Errorf("a later backup has the start %+v; expected one after %+v", later, first)
		}
		return nil
	})
}

func TestSalvageAtAWrongWallClockKeepsEveryDeadline(t *testing.T) {
	runInParallel(t)
	checkSalvagedDeadlines(t, false)
}

func TestSalvageFromAnOpenIntervalKeepsEveryDeadline(t *testing.T) {
	runInParallel(t)
	checkSalvagedDeadlines(t, true)
}

func checkSalvagedDeadlines(t *testing.T, isOpen bool) {
	source := startSkewedCluster(t, 2, "-7200000", isOpen)
	keys := []string{"{b}salvaged", "{a}filled"} // in partitions 0 and 1
	source.runCommands([]any{"SET", keys[0], 1, "EX", 3600}, []any{"SET", keys[1], 1, "EX", 3600})
	if isOpen {
		source.expectOpenInterval(4)
	}
	earlier, directory := t.TempDir(), t.TempDir()
	_, err := CreateBackup(t.Context(), source.getOptions(4), earlier)
	testutil.RequireNoError(t, err)
	// A salvage may lack the last write. This later one makes site2/0 sync its log after it has executed the first.
	source.runCommands([]any{"DEL", "{b}absent"})
	source.ApplyFault("kill", "site2/0")
	source.ApplyFault("wipe", "site0", "site1", "site2/1")
	if isOpen {
		source.ApplyFault("wipe", "site3", "site4")
	}
	source.ApplyFault("skew-clock", "7200000", "site2")
	source.ApplyFault("start", "site2")
	waitUntil(t, func() error {
		_, err := source.getOptions(4).Client.FindSurvivors(t.Context())
		return err
	})
	if manifest, err := SalvageBackup(t.Context(), SalvageOptions{Options: source.getOptions(4), EarlierDirectory: earlier}, directory); err != nil || manifest.KeyCount != int64(len(keys)) {
		t.Fatalf("the salvage returned %+v, %v; expected %d keys", manifest, err, len(keys))
	}
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	_, err = RestoreBackup(t.Context(), target.getOptions(2), directory)
	testutil.RequireNoError(t, err)
	for _, key := range keys {
		target.expectRemainingTime(key, time.Hour)
	}
}

func TestTransfersIgnoreTheWallClockOfAStartingNode(t *testing.T) {
	runInParallel(t)
	source, target := startCluster(t, 1), startCluster(t, 1)
	source.runCommands([]any{"SET", "restored", 1, "EX", 3600})
	directory := t.TempDir()
	_, err := CreateBackup(t.Context(), source.getOptions(0), directory)
	testutil.RequireNoError(t, err)
	// site0 is two hours ahead, and answers the first request before it has a majority.
	restartTarget := func() Options {
		target.ApplyFault("kill", "site0", "site1", "site2")
		target.ApplyFault("skew-clock", "7200000", "site0")
		target.ApplyFault("start", "site0")
		waitUntil(t, func() error { return target.getOptions(0).Client.CheckHealth(t.Context()) })
		startOthers := sync.OnceFunc(func() { target.ApplyFault("start", "site1", "site2") })
		return target.interceptResponsesUntilFailover("/data/target", func(*http.Response) { startOthers() })
	}
	_, err = RestoreBackup(t.Context(), restartTarget(), directory)
	testutil.RequireNoError(t, err)
	target.expectRemainingTime("restored", time.Hour)

	var exported bytes.Buffer
	_, err = Export(t.Context(), restartTarget(), nil, &exported)
	testutil.RequireNoError(t, err)
	requireContains(t, exported.String(), `"restored"`)
	_, err = importFile(t.Context(), restartTarget(), writeInput(t, exported.String()), io.Discard)
	testutil.RequireNoError(t, err)
	target.expectReply("1", "GET", "restored")
}

// extractLateClockBackup returns a backup that release 358d835 wrote while its clock was five years late. It has one key with EXAT 7000000000.
func extractLateClockBackup(t *testing.T) (directory string) {
	archive, err := zip.OpenReader("testdata/release-1-late-clock.zip")
	testutil.RequireNoError(t, err)
	directory = t.TempDir()
	testutil.RequireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	return directory
}

func TestRestoreDelaysDeadlinesByTheLagOfTheFirstRelease(t *testing.T) {
	runInParallel(t)
	const expectedDeadline = 7_000_000_000 + 5*365*24*3600
	target := startCluster(t, 1)
	_, err := RestoreBackup(t.Context(), target.getOptions(0), extractLateClockBackup(t))
	testutil.RequireNoError(t, err)
	target.expectReply(fmt.Sprint(expectedDeadline), "EXPIRETIME", "absolute")
}

func TestLegacyDeadlineDelayIsTheLowerOfTwoBounds(t *testing.T) {
	const clock, maxLag = 1_800_000_000_000, 7_200_000
	for name, test := range map[string]struct{ clock, maxLag, start, expected int64 }{
		"no lag":              {clock, 0, clock + 5000, 0},
		"within the bound":    {clock, maxLag, clock + 5000, 5000},
		"after the bound":     {clock, maxLag, clock + 2*maxLag, maxLag},
		"late target":         {clock, maxLag, clock - 5000, 0},
		"unknown source time": {0, maxLag, clock, maxLag},
	} {
		source := rowstream.Header{ClockMilliseconds: test.clock, LegacyDelayMilliseconds: test.maxLag}
		if delay := computeDeadlineDelay(source, time.UnixMilli(test.start)); delay != test.expected {
			t.Errorf("%s: the delay is %d ms, expected %d", name, delay, test.expected)
		}
	}
}

// createEmptyBackup returns three files of 100 slots each, with different headers.
func createEmptyBackup(t *testing.T) *storedBackup {
	earlier := &storedBackup{Manifest: &Manifest{}, directory: t.TempDir()}
	for index := range uint16(3) {
		slots := rowstream.SlotRange{FirstSlot: 100 * index, LastSlot: 100*index + 99}
		header := rowstream.Header{SlotRange: slots, ClockMilliseconds: 1000 + int64(index), LegacyDelayMilliseconds: int64(index)}
		file, err := os.Create(getPartPath(earlier.directory, slots.FirstSlot))
		testutil.RequireNoError(t, err)
		output := &partWriter{file: file}
		testutil.RequireNoError(t, output.resetFile())
		testutil.RequireNoError(t, errors.Join(rowstream.NewWriter(output, header).Close(), output.compressor.Close(), file.Close()))
		earlier.Files = append(earlier.Files, backupFile{part: part{Header: header}})
	}
	return earlier
}

func copyHeader(t *testing.T, earlier *storedBackup, slots rowstream.SlotRange) rowstream.Header {
	var stream bytes.Buffer
	testutil.RequireNoError(t, earlier.copyRows(slots, &stream))
	header, err := rowstream.Read(&stream, nil)
	testutil.RequireNoError(t, err)
	return header
}

func TestFillFromEndsItsStreamWithTheFileOfTheFirstSlot(t *testing.T) {
	earlier := createEmptyBackup(t)
	expected := earlier.Files[1].Header
	expected.FirstSlot = 150
	if header := copyHeader(t, earlier, rowstream.SlotRange{FirstSlot: 150, LastSlot: 255}); header != expected {
		t.Errorf("the header is %+v; expected %+v", header, expected)
	}
}
