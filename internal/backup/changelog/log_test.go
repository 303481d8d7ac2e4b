package changelog

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func getTimestamp(milliseconds int) order.Timestamp { return 1e18 + order.Timestamp(milliseconds)*1e6 }
func getTime(milliseconds int) time.Time {
	return time.Unix(0, int64(getTimestamp(milliseconds))).UTC()
}
func getPosition(milliseconds int) order.Position {
	return order.Position{Epoch: 1, Timestamp: getTimestamp(milliseconds)}
}

// newBase returns a cut at time 0. Each partition but the last has one slot.
func newBase(partitionCount slotmap.PartitionID) cut.Cut {
	base := cut.Cut{Positions: cut.Positions{}}
	for id := range partitionCount {
		base.Positions[id], base.Slots = getPosition(0), append(base.Slots, slotmap.Run{First: uint16(id), Last: uint16(id), Owner: id, Version: 1})
	}
	base.Slots[partitionCount-1].Last = slotmap.SlotCount - 1
	return base
}

func newBatch(id slotmap.PartitionID, after, through int, proposals ...changestream.Proposal) *changestream.Batch {
	return &changestream.Batch{Partition: id, Proposals: proposals, Range: changehistory.Range{
		After: getPosition(after), Through: getPosition(through), AfterTime: getTimestamp(after), ThroughTime: getTimestamp(through),
	}}
}

// writeLog syncs after each of the first syncedCount batches, and returns the path of the log.
func writeLog(t *testing.T, base cut.Cut, syncedCount int, batches ...*changestream.Batch) (string, error) {
	writer, err := CreateWriter(t.TempDir(), base)
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, writer.Close()) }()
	for index, batch := range batches {
		var stream bytes.Buffer
		testutil.RequireNoError(t, changestream.WriteBatch(&stream, batch))
		encoded, err := changestream.ReadEncodedBatch(&stream)
		testutil.RequireNoError(t, err)
		if err = writer.AppendBatch(batch, encoded); err == nil && index < syncedCount {
			_, _, err = writer.Sync()
		}
		if err != nil {
			return "", err
		}
	}
	return writer.file.Name(), nil
}

func openLog(t *testing.T, path string, base cut.Cut) *Log {
	log, err := OpenLog(t.Context(), filepath.Dir(path), base, io.Discard)
	testutil.RequireNoError(t, err)
	t.Cleanup(log.Close)
	return log
}

func TestWriterRefusesGapsAndRepetitions(t *testing.T) {
	t.Parallel()
	for _, after := range []int{9, 11} {
		_, err := writeLog(t, newBase(1), 0, newBatch(0, 0, 10), newBatch(0, after, 20))
		testutil.RequireError(t, err, "do not continue")
	}
}

func TestTornTailShortensCoverageAndCorruptionIsReported(t *testing.T) {
	t.Parallel()
	base := newBase(1)
	path, err := writeLog(t, base, 2, newBatch(0, 0, 10), newBatch(0, 10, 20), newBatch(0, 20, 30), newBatch(0, 30, 40))
	testutil.RequireNoError(t, err)
	frames := openLog(t, path, base).frames[0]
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	for offset := range content {
		intactCount := len(slices.DeleteFunc(slices.Clone(frames), func(frame frameSummary) bool { return frame.offset > int64(offset) })) - 1
		var expected Coverage
		if intactCount > 0 {
			expected = Coverage{getTime(0), getTime(10*intactCount - 1)}
		}
		flipped := slices.Clone(content)
		flipped[offset] ^= 0x10
		for _, variant := range [][]byte{content[:offset], flipped} {
			testutil.RequireNoError(t, os.Remove(path))
			testutil.RequireNoError(t, os.WriteFile(path, variant, 0o600))
			if log := openLog(t, path, base); log.Coverage != expected || (log.Corruption != nil) != (len(variant) > offset && intactCount < 2) {
				t.Fatalf("a log of %d bytes that differs at byte %d covers %v with corruption %v; expected %v", len(variant), offset, log.Coverage, log.Corruption, expected)
			}
		}
	}
}

func TestPositionsSplitNoTransactionAndNeedCoverage(t *testing.T) {
	t.Parallel()
	newPiece := func(position, unixTime int, partner slotmap.PartitionID) changestream.Proposal {
		return changestream.Proposal{Position: getPosition(position), Time: getTimestamp(unixTime), Requirements: []changestream.Requirement{{Partition: partner, Position: getPosition(position)}}}
	}
	// The clock of partition 2 dates the transaction at 10 later. That at 12 follows it in partition 1.
	base := newBase(3)
	path, err := writeLog(t, base, 0, newBatch(0, 0, 50, newPiece(12, 12, 1)), newBatch(1, 0, 11, newPiece(10, 10, 2)),
		newBatch(1, 11, 40, newPiece(12, 12, 0)), newBatch(2, 0, 30, newPiece(10, 20, 1)))
	testutil.RequireNoError(t, err)
	log := openLog(t, path, base)
	getPrevious := func(milliseconds int) order.Position {
		return order.Position{Epoch: 1, Timestamp: getTimestamp(milliseconds) - 1}
	}
	neither, both := cut.Positions{0: getPrevious(12), 1: getPrevious(10), 2: getPrevious(10)}, cut.Positions{0: getPosition(50), 1: getPosition(40), 2: getPosition(30)}
	for until := range 30 {
		expected := neither
		if until >= 20 {
			expected = both
		}
		if actual, _, err := log.FindState(getTime(until)); err != nil || !maps.Equal(actual, expected) {
			t.Errorf("the positions at %d ms are %v, %v; expected %v", until, actual, err, expected)
		}
	}
	for _, until := range []int{-1, 30} {
		_, _, err := log.FindState(getTime(until))
		testutil.RequireError(t, err, "it covers 2001-09-09T01:46:40.000Z to 2001-09-09T01:46:40.029Z")
	}
}

func listBackupRows(state *commandtest.State, slots rowstream.SlotRange, unixOffset time.Duration) (rows []rowformat.Row) {
	rowformat.ScanRows(command.ApplyTombstones(state, 0, false), slots.FirstSlot, slots.LastSlot, func(row rowformat.Row) bool {
		if !row.IsTransient() {
			rows = append(rows, row.ConvertToUnixTime(unixOffset).Clone())
		}
		return true
	})
	return rows
}

// executeRandomCommand returns the changes of a write at the given time. One in 100 raises the token bound instead.
func executeRandomCommand(t *testing.T, random *rand.Rand, state *commandtest.State, milliseconds int) (changes []changehistory.RowChange) {
	templates := []string{"SET {a}hold@ v PX 9000", "ONEXPIRE {a}hold@ {a}stock 2", "SET {a}stock 5 PX 3000", "DEL {a}hold@", "ONCE token@ INCR {a}stock",
		"HSET {a}hash @ " + strings.Repeat("v", 3000), "XADD {a}stream * field @", "DEL {a}hash", "SET {a}large @" + strings.Repeat("v", 30000)}
	line := strings.ReplaceAll(templates[random.IntN(len(templates))], "@", fmt.Sprint(random.IntN(3)+milliseconds/50000))
	operation, err := command.Compile(commandtest.SplitArguments(line), command.Options{TokenRetention: time.Second})
	testutil.RequireNoError(t, err)
	payload, _ := command.AddTimeBounds(formats.MaxCluster, order.NewInstant(getTimestamp(milliseconds)), operation.Payload)
	previous := state.Clone().Rows
	if random.IntN(100) == 0 {
		encoder, now := codec.NewEncoder(nil), getTime(milliseconds).UnixMilli()
		rowformat.SerializeBoundRecord(encoder, &rowformat.BoundRecord{Next: rowformat.TokenLifetime{CreatedAt: now, Deadline: now}})
		state.Set([]byte(rowformat.TokenBoundKey), encoder.GetBytes())
	} else {
		commandtest.ApplyPayload(state, getPosition(milliseconds), append(operation.Keys, order.HashKey([]byte("{a}stock"))), payload)
	}
	union := maps.Clone(previous)
	maps.Copy(union, state.Rows)
	for key := range union {
		if key[0] != rowformat.IndexPrefix && !bytes.Equal(previous[key], state.Rows[key]) {
			changes = append(changes, changehistory.RowChange{Row: rowformat.Row{StorageKey: []byte(key), Value: state.Rows[key]}.Clone()})
		}
	}
	return changes
}

func TestReplayEqualsABackupAtEachTime(t *testing.T) {
	t.Parallel()
	const unixOffset, secondCount = time.Hour, 400
	random, state, base, slot := rand.New(rand.NewPCG(1, 0)), commandtest.NewState(), newBase(1), slotmap.GetSlot([]byte("a"))
	slots := rowstream.SlotRange{FirstSlot: slot, LastSlot: slot}
	var batches []*changestream.Batch
	var expected [][]rowformat.Row
	for now := -200_000; now <= secondCount*1000; now += 1000 {
		changes := executeRandomCommand(t, random, state, now)
		if now > 0 {
			batch := newBatch(0, now-1000, now, changestream.Proposal{Position: getPosition(now), Time: getTimestamp(now), Changes: changes})
			batch.UnixOffset, batches = unixOffset, append(batches, batch)
		}
		if now >= 0 {
			expected = append(expected, listBackupRows(state, slots, unixOffset))
		}
	}
	path, err := writeLog(t, base, 0, batches...)
	testutil.RequireNoError(t, err)
	log := openLog(t, path, base)
	for second := 0; second < secondCount; second += 7 {
		positions, _, err := log.FindState(getTime(second * 1000))
		testutil.RequireNoError(t, err)
		spillFile, err := os.CreateTemp(filepath.Dir(path), "")
		testutil.RequireNoError(t, err)
		replay, err := log.PrepareReplay(t.Context(), positions, []rowstream.SlotRange{slots}, spillFile, io.Discard)
		testutil.RequireNoError(t, err)
		var actual []rowformat.Row
		testutil.RequireNoError(t, replay.ScanRows(slots, func(visit func(rowformat.Row) error) error {
			for _, row := range expected[0] {
				testutil.RequireNoError(t, visit(row))
			}
			return nil
		}, func(row rowformat.Row) error {
			actual = append(actual, row.Clone())
			return nil
		}))
		isEqual := func(a, b rowformat.Row) bool {
			return bytes.Equal(a.StorageKey, b.StorageKey) && bytes.Equal(a.Value, b.Value)
		}
		if testutil.RequireNoError(t, spillFile.Close()); !slices.EqualFunc(actual, expected[second], isEqual) {
			t.Fatalf("the rows at %d s are %.40q, expected %.40q", second, actual, expected[second])
		}
	}
}
