package changestore

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/keychange"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// testLog is the store and the writer of partition 0.
type testLog struct {
	t          *testing.T
	fileSystem *vfs.MemFS
	store      *Store
	writer     *Writer
}

func newPosition(timestamp int) order.Position {
	return order.Position{Epoch: 1, Timestamp: order.Timestamp(timestamp)}
}

func runWithLog(t *testing.T, body func(l *testLog)) {
	synctest.Test(t, func(t *testing.T) {
		l := &testLog{t: t, fileSystem: vfs.NewCrashableMem()}
		l.openAt(0)
		body(l)
		l.closeLog()
	})
}

func (l *testLog) openAt(checkpoint int) {
	var err error
	l.store, err = Open(Options{l.fileSystem, "changes", time.Hour, slog.New(slog.DiscardHandler), func([]byte) slotmap.Table { return nil }})
	testutil.RequireNoError(l.t, err)
	l.writer, err = l.store.OpenWriter(0)
	testutil.RequireNoError(l.t, err)
	l.writer.ResumeAt(newPosition(checkpoint))
}

func (l *testLog) closeLog() {
	l.writer.Close()
	l.store.Close()
}

// addBlock returns once the block is written, but not synced.
func (l *testLog) addBlock(checkpoint, complete int, executed ...int) {
	for _, timestamp := range executed {
		l.writer.AddProposal(keychange.Proposal{Position: newPosition(timestamp), Changes: []byte("change")})
	}
	l.writer.AddCheckpoint(newPosition(checkpoint), newPosition(complete), nil)
	time.Sleep(2 * writeInterval)
}

// readAll reads in the smallest batches, until the log ends.
func (l *testLog) readAll(after int) (timestamps []int, _ error) {
	for position := newPosition(after); ; {
		batch, err := l.store.ReadBatch(0, position, 1)
		if err != nil || batch.Through == position {
			return timestamps, err
		}
		for _, p := range batch.Proposals {
			timestamps = append(timestamps, int(p.Position.Timestamp))
		}
		position = batch.Through
	}
}

func (l *testLog) requireChanges(after int, expectedErr error, expected ...int) {
	l.t.Helper()
	if actual, err := l.readAll(after); !errors.Is(err, expectedErr) || !slices.Equal(actual, expected) {
		l.t.Errorf("the changes after %d are %v, %v; expected %v, %v", after, actual, err, expected, expectedErr)
	}
}

func TestBatchWaitsForASuspendedProposal(t *testing.T) {
	runWithLog(t, func(l *testLog) {
		l.addBlock(20, 20, 30, 10)
		l.addBlock(40, 24, 35)
		time.Sleep(2 * time.Minute)
		l.addBlock(60, 24, 50)
		l.requireChanges(0, nil, 10)
		l.addBlock(70, 70, 25)
		l.requireChanges(0, nil, 10, 25, 30, 35, 50)
		l.requireChanges(30, nil, 35, 50)
	})
}

func TestPowerLossLosesOnlyWhatTheReplicaExecutesAgain(t *testing.T) {
	runWithLog(t, func(l *testLog) {
		l.addBlock(20, 20, 10, 30)
		l.writer.Sync()
		l.addBlock(40, 40, 35)
		crashed := l.fileSystem.CrashClone(vfs.CrashCloneCfg{})
		l.closeLog()
		l.fileSystem = crashed
		l.openAt(20)
		l.addBlock(50, 50, 30, 35, 45)
		l.requireChanges(0, nil, 10, 30, 35, 45)
	})
}

func TestReadEndsAtAGap(t *testing.T) {
	for name, skipTo := range map[string]func(l *testLog, position int){
		"snapshot": func(l *testLog, position int) { l.writer.SkipTo(newPosition(position)) },
		"run without change_retention": func(l *testLog, position int) {
			l.closeLog()
			l.openAt(position)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(l *testLog) {
				l.addBlock(20, 20, 10)
				skipTo(l, 40)
				l.addBlock(60, 60, 50)
				l.requireChanges(0, ErrNotRetained, 10)
				l.requireChanges(39, ErrNotRetained)
				l.requireChanges(40, nil, 50)
			})
		})
	}
}

func TestDamagedBlockIsNotSkipped(t *testing.T) {
	runWithLog(t, func(l *testLog) {
		l.addBlock(20, 20, 10)
		l.addBlock(40, 40, 30)
		log := l.store.copyLog(logKey{})
		time.Sleep(2 * time.Minute)
		l.addBlock(60, 60, 50)
		file, err := l.fileSystem.OpenReadWrite(l.store.getPath(logKey{}, log.segments[0]), vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(l.t, err)
		_, err = file.WriteAt([]byte("damage"), log.openHeaders[len(log.openHeaders)-1].offset-10)
		testutil.RequireNoError(l.t, errors.Join(err, file.Close()))
		l.requireChanges(0, ErrNotRetained, 10)
		l.requireChanges(40, nil, 50)
	})
}

func TestSegmentsExpire(t *testing.T) {
	runWithLog(t, func(l *testLog) {
		for _, timestamp := range []int{10, 20, 30, 40} {
			l.addBlock(timestamp, timestamp, timestamp)
			time.Sleep(25 * time.Minute)
		}
		l.requireChanges(0, ErrNotRetained)
		l.requireChanges(10, nil, 20, 30, 40)
		if names, err := l.fileSystem.List(l.store.getDirectory(logKey{})); err != nil || len(names) != 3 {
			l.t.Errorf("the files are %q, %v; expected 3", names, err)
		}
	})
}
