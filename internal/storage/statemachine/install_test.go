package statemachine

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyErrorsOfTheLocalDiskAreStagingErrors(t *testing.T) {
	disk := disktest.New(1)
	m, _ := openMachine(t, disk, largeLimits)
	defer func() { testutil.RequireNoError(t, m.Close()) }()
	stream, _ := history{{key: "a"}}.exportState(t, 1)
	var unordered bytes.Buffer
	writer := frameWriter{output: &unordered}
	writer.writeBytes(append([]byte(streamMagic), formats.SnapshotStream.SelectVersion(formats.MinCluster)))
	frame := writer.writeFrame(append(make([]byte, frameHeaderSize), m.checkpoint.encodeFields()...))
	writer.writeFrame(writer.writeFrame(appendRow(appendRow(append(frame, frameOfRows), []byte("b"), nil), []byte("a"), nil)))
	for name, invalid := range map[string][]byte{"truncated": stream[:len(stream)-1], "unordered": unordered.Bytes()} {
		if _, err := m.ReceiveSnapshot(bytes.NewReader(invalid), nil); err == nil || errors.Is(err, ErrStaging) {
			t.Errorf("the %s stream gives the error %v, expected one other than ErrStaging", name, err)
		}
	}
	for _, fileName := range []string{"generation-", sortedrun.FilePrefix} {
		disk.SetHook(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpMkdirAll) && strings.Contains(operation.Path, fileName) {
				return syscall.ENOSPC
			}
			return nil
		})
		if _, err := m.ReceiveSnapshot(bytes.NewReader(stream), nil); !errors.Is(err, ErrStaging) || !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("a full disk at the file %s gives the error %v, expected ErrStaging and ENOSPC", fileName, err)
		}
	}
	disk.SetHook(nil)
}

func TestReceivedPositionFollowsTheStream(t *testing.T) {
	source, target := newChangingSource(t, largeLimits), newChangingSource(t, largeLimits)
	source.changeRows(1, 1)
	snapshot := source.takeSnapshotWithChanges(t)
	source.changeRows(1, 1)
	var stream bytes.Buffer
	testutil.RequireNoError(t, writeSnapshot(snapshot, &stream))
	staged, err := target.ReceiveSnapshot(&stream, nil)
	testutil.RequireNoError(t, err)
	if first, last := target.GetReceivedPositions(); first != getPosition(1) || last != getPosition(2) {
		t.Errorf("the positions are %v and %v, expected %v and %v", first, last, getPosition(1), getPosition(2))
	}
	staged.Discard()
	if first, last := target.GetReceivedPositions(); first != (order.Position{}) || last != first {
		t.Errorf("after Discard the positions are %v and %v, expected zero", first, last)
	}
}

// mismatchedSnapshot reports that the row table differs in every row.
type mismatchedSnapshot struct{ store.Snapshot }

func (mismatchedSnapshot) IsServedAsStored(_, _ []byte) bool { return false }

func TestDigestCoversTheRowTable(t *testing.T) {
	source := newChangingSource(t, largeLimits)
	source.changeRows(10, 1)
	snapshot := source.takeSnapshotWithChanges(t)
	intact := computeDigest(snapshot)
	if snapshot.rows = (mismatchedSnapshot{snapshot.rows}); computeDigest(snapshot) == intact {
		t.Errorf("the digest stays %x although the row table differs", intact)
	}
}

// unstoredRowSnapshot reports a row that is only in the row table.
type unstoredRowSnapshot struct{ store.Snapshot }

func (unstoredRowSnapshot) FindUnstoredKey(func() bool) []byte { return []byte("unstored") }

func TestDigestCoversRowThatIsOnlyInTheRowTable(t *testing.T) {
	source := newChangingSource(t, largeLimits)
	source.changeRows(10, 1)
	snapshot := source.takeSnapshotWithChanges(t)
	intact := computeDigest(snapshot)
	if snapshot.rows = (unstoredRowSnapshot{snapshot.rows}); computeDigest(snapshot) == intact {
		t.Errorf("the digest stays %x although the row table has an unstored row", intact)
	}
}

func TestEvictCachedRowsRemovesUnstoredRow(t *testing.T) {
	source, key := newChangingSource(t, largeLimits), []byte("unstored")
	cached := source.overlay.addRow(key)
	cached.version = version{value: []byte("corrupted"), exists: true}
	source.overlay.cacheRow(cached)
	if _, exists := source.overlay.getValue(key); !exists {
		t.Fatalf("the cached row %q is not read", key)
	}
	source.EvictCachedRows()
	if value, exists := source.overlay.getValue(key); exists {
		t.Errorf("the row %q is still %q, expected none", key, value)
	}
}
