package statemachine

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// writeBurst writes about 72 MiB.
func (s *changingSource) writeBurst() {
	for range 3 * maxQueuedChangeBytes >> 23 { // about 3 MiB each
		s.changeRows(64, 64<<10)
	}
}

func (s *changingSource) listSpillFiles(t *testing.T) []string {
	return s.disk.ListFiles(t, s.spillDirectory, "")
}

// The receiver stalls once, during the burst. Its rate is unlimited otherwise.
func TestTransferSurvivesWriteBurst(t *testing.T) {
	source, target := newChangingSource(t, largeLimits), newChangingSource(t, largeLimits)
	source.changeRows(4000, 1500)
	writeBurst := sync.OnceFunc(source.writeBurst)
	var stream bytes.Buffer
	testutil.RequireNoError(t, source.takeSnapshotWithChanges(t).WriteThrottled(&stream, nil, func(int) { writeBurst() }))
	if paths := source.listSpillFiles(t); len(paths) > 0 {
		t.Errorf("the files %q remain after they were sent", paths)
	}
	staged, err := target.ReceiveSnapshot(&stream, nil)
	testutil.RequireNoError(t, err)
	_, err = target.Install(staged)
	testutil.RequireNoError(t, err)
	if actual, expected := computeMachineDigest(target.Machine), computeMachineDigest(source.Machine); actual != expected {
		t.Errorf("the digest is %x, expected %x", actual, expected)
	}
}

func TestSentBurstsDoNotCountTowardTheSpillLimit(t *testing.T) {
	source, remainingCount := newChangingSource(t, largeLimits), 3
	source.changeRows(4000, 1500)
	testutil.RequireNoError(t, source.takeSnapshotWithChanges(t).WriteThrottled(io.Discard, nil, func(int) {
		if remainingCount--; remainingCount >= 0 {
			source.writeBurst()
		}
	}))
}

// sizedStore reports sizeBytes as its size.
type sizedStore struct {
	tokenStore
	sizeBytes uint64
}

func (s sizedStore) GetSizeBytes() uint64 { return s.sizeBytes }

func TestSpillIsLimitedToTheSizeOfTheStore(t *testing.T) {
	for sizeBytes, expected := range map[uint64]error{0: errTransferTooSlow, 2 * minSpillLimitBytes: nil} {
		source := newChangingSource(t, largeLimits)
		source.store = sizedStore{source.store, sizeBytes}
		snapshot := source.takeSnapshotWithChanges(t)
		source.writeBurst()
		source.writeBurst()
		testutil.RequireNoError(t, writeSnapshot(snapshot, io.Discard))
		if err := snapshot.changes.err; !errors.Is(err, expected) {
			t.Errorf("the queue has the error %v for a store of %d bytes, expected %v", err, sizeBytes, expected)
		}
	}
}

func TestDamagedSpillFailsOnlyTheTransfer(t *testing.T) {
	for expected, damageSpill := range map[error]func(*changingSource){
		ErrInvalidSnapshot: func(s *changingSource) { s.disk.FlipBit(t, s.listSpillFiles(t)[1], 1000) },
		io.ErrUnexpectedEOF: func(s *changingSource) {
			s.disk.EditFile(t, s.listSpillFiles(t)[1], func([]byte) []byte { return nil })
		},
		syscall.ENOSPC: func(s *changingSource) {
			s.disk.SetHook(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWrite && strings.HasPrefix(operation.Path, s.spillDirectory) {
					return syscall.ENOSPC
				}
				return nil
			})
			s.changeRows(512, 64<<10)
		},
	} {
		source := newChangingSource(t, largeLimits)
		snapshot := source.takeSnapshotWithChanges(t)
		source.writeBurst()
		damageSpill(source)
		err := writeSnapshot(snapshot, io.Discard)
		if snapshot.Close(); !errors.Is(err, expected) || len(source.listSpillFiles(t)) > 0 {
			t.Errorf("writeSnapshot returned %v and left the files %q, expected %v and none", err, source.listSpillFiles(t), expected)
		}
		source.changeRows(1, 1)
	}
}

func TestOpenDeletesTheSpillOfACrashedTransfer(t *testing.T) {
	source := newChangingSource(t, largeLimits)
	source.takeSnapshotWithChanges(t)
	source.changeRows(512, 64<<10)
	disk := source.disk.Clone(100)
	path := disk.ListFiles(t, source.spillDirectory, "")[0]
	recovered, _ := openMachine(t, disk, largeLimits)
	if _, err := disk.Stat(path); err == nil {
		t.Errorf("%s exists after Open", path)
	}
	testutil.RequireNoError(t, recovered.Close())
}
