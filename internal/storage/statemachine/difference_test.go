package statemachine

import (
	"bytes"
	"crypto/aes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// transferDifference installs the state of source at target, and returns the bytes that target received.
func transferDifference(t *testing.T, source, target *changingSource, throttle func(int)) (receivedBytes int) {
	sender, receiver := net.Pipe()
	snapshot, results := source.takeSnapshotWithChanges(t), make(chan error)
	go func() { results <- errors.Join(snapshot.WriteThrottled(sender, sender, throttle), sender.Close()) }()
	rows := takeSnapshot(target.Machine)
	defer rows.Close()
	base := rows.NewTransferBase(receiver)
	defer base.Close()
	var stream bytes.Buffer
	staged, err := target.ReceiveSnapshot(io.TeeReader(receiver, &stream), base)
	testutil.RequireNoError(t, errors.Join(err, receiver.Close(), <-results))
	defer staged.Discard()
	_, err = target.Install(staged)
	testutil.RequireNoError(t, err)
	if actual, expected := computeMachineDigest(target.Machine), computeMachineDigest(source.Machine); actual != expected {
		t.Fatalf("the digest is %x after the transfer, expected %x", actual, expected)
	}
	return stream.Len()
}

// writeRange sets every step-th row from first until end to value, or deletes it if value is nil. It returns the bytes that it has set.
func (s *changingSource) writeRange(first, end, step int, value []byte) (byteCount int) {
	s.index++
	state := s.beginExecution(getPosition(s.index))
	for index := first; index < end; index += step {
		if key := fmt.Appendf(nil, "row-%07d", index); value == nil {
			state.Delete(key)
		} else {
			state.Set(key, value)
			byteCount += len(key) + len(value)
		}
	}
	s.Checkpoint(getPosition(s.index), nil)
	return byteCount
}

func TestReturningReplicaReceivesLittleMoreThanTheChangedRows(t *testing.T) {
	t.Parallel()
	const rowCount = (hashWindow + 5) * maxHashedRows
	source, target := newChangingSource(t, largeLimits), newChangingSource(t, largeLimits)
	source.writeRange(0, 2*rowCount, 2, []byte("first value"))
	target.writeRange(0, 2*rowCount, 2, []byte("first value"))
	source.writeRange(1000, 1000+6*maxHashedRows, 1, nil)
	source.writeRange(2*rowCount-6*maxHashedRows, 2*rowCount, 1, nil)
	changedBytes := source.writeRange(0, rowCount, 37, []byte("other value"))
	if receivedBytes := transferDifference(t, source, target, func(int) {}); receivedBytes > changedBytes*3/2 {
		t.Errorf("the replica received %d bytes for %d changed ones", receivedBytes, changedBytes)
	}
}

func TestTransferReplacesAnyBaseDuringWrites(t *testing.T) {
	for _, writeCounts := range [][2]int{{0, 0}, {0, 500}, {500, 0}, {4000, 4000}, {4000, 3000}, {1000, 4000}} {
		source, target := newChangingSource(t, largeLimits), newChangingSource(t, smallLimits)
		source.changeRows(writeCounts[0], 1500)
		target.changeRows(writeCounts[1], 1500)
		transferDifference(t, source, target, func(int) { source.changeRows(20, 1500) })
	}
}

// FuzzReadHashes checks that no frame of hashes stops the sender.
func FuzzReadHashes(f *testing.F) {
	encoder := codec.NewEncoder(nil)
	(&hashFrame{hashKey: make([]byte, aes.BlockSize), lastKey: []byte("z"), hashes: []uint64{1, 1}}).serializeFields(encoder)
	f.Add(encoder.GetBytes())
	f.Fuzz(func(t *testing.T, payload []byte) {
		var hashes bytes.Buffer
		writer := frameWriter{output: &hashes}
		writer.writeFrame(append(make([]byte, frameHeaderSize), payload...))
		writer.writeFrame(make([]byte, frameHeaderSize+3)) // the last frame
		source := newChangingSource(t, largeLimits)
		source.changeRows(3, 1)
		var keySizeError aes.KeySizeError
		if err := source.takeSnapshotWithChanges(t).WriteThrottled(io.Discard, &hashes, func(int) {}); err != nil && !errors.Is(err, ErrInvalidSnapshot) && !errors.As(err, &keySizeError) {
			t.Fatal(err)
		}
	})
}

func TestRowsReplacedDuringTransferReleaseTheReceiversDiskSpace(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const rowCount, valueSize = 140, 1 << 20
	source, target := newChangingSource(t, largeLimits), newChangingSource(t, largeLimits)
	for index := range rowCount {
		source.writeRange(index, index+1, 1, make([]byte, valueSize))
	}
	replaceRows := sync.OnceFunc(func() {
		source.writeRange(0, rowCount, 1, []byte("short"))
		source.writeRange(0, rowCount, 3, nil)
		source.waitUntilApplied()
	})
	transferDifference(t, source, target, func(int) { replaceRows() })
	testutil.WaitUntil(t, "the receiver's files hold no long value", func() bool { return target.store.GetSizeBytes() < valueSize })
}
