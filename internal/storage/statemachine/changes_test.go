package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// changingSource is a machine whose rows change at each of its checkpoints.
type changingSource struct {
	*Machine
	disk   *disktest.Disk
	random *rand.Rand
	index  int // of the last checkpoint
}

func newChangingSource(t *testing.T, limits memoryLimits) *changingSource {
	disk := disktest.New(1)
	disk.SetAvailableBytes(1 << 40)
	m, _ := openMachine(t, disk, limits)
	t.Cleanup(func() { testutil.RequireNoError(t, m.Close()) })
	return &changingSource{Machine: m, disk: disk, random: rand.New(rand.NewPCG(1, 1))}
}

// changeRows sets or deletes writeCount of 2,000 keys, and waits until the store has that checkpoint.
func (s *changingSource) changeRows(writeCount, valueSize int) {
	s.index++
	state := s.beginExecution(getPosition(s.index))
	for range writeCount {
		key := fmt.Appendf(nil, "key-%04d", s.random.IntN(2000))
		if _, exists := state.Get(key); exists {
			state.AddKeyCount(-1)
		}
		if s.random.IntN(4) == 0 {
			state.Delete(key)
		} else {
			state.Set(key, append(make([]byte, valueSize), formatMetadata(s.index)...))
			state.AddKeyCount(1)
		}
	}
	s.Checkpoint(getPosition(s.index), formatMetadata(s.index))
	s.waitUntilApplied()
}

func (s *changingSource) takeSnapshotWithChanges(t *testing.T) *Snapshot {
	snapshots := make(chan *Snapshot, 1)
	s.OpenView(ViewOptions{StreamsChanges: true}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
	snapshot := <-snapshots
	t.Cleanup(snapshot.Close)
	return snapshot
}

func computeMachineDigest(m *Machine) uint64 {
	snapshot := takeSnapshot(m)
	defer snapshot.Close()
	return computeDigest(snapshot)
}

// The changes exceed the receiver's runs several times, and hit rows both before and after the stream's cursor.
func TestStreamEndsAtTheSendersLastCheckpoint(t *testing.T) {
	for _, limits := range []memoryLimits{smallLimits, largeLimits} {
		source := newChangingSource(t, limits)
		source.changeRows(4000, 1500)
		var stream bytes.Buffer
		err := source.takeSnapshotWithChanges(t).WriteThrottled(&stream, nil, func(int) {
			source.changeRows(200, 1500)
			source.changeRows(200, 1500)
		})
		testutil.RequireNoError(t, err)

		disk := disktest.New(2)
		target, _ := openMachine(t, disk, limits)
		staged, err := target.ReceiveSnapshot(&stream, nil)
		testutil.RequireNoError(t, err)
		installed, err := target.Install(staged)
		testutil.RequireNoError(t, err)
		recovered, checkpoint := openMachine(t, disk.Clone(0), limits)
		for _, c := range []Checkpoint{installed, checkpoint} {
			if source.index < 10 || c.Position != getPosition(source.index) || !bytes.Equal(c.Metadata, formatMetadata(source.index)) {
				t.Fatalf("the checkpoint is %v %q, expected that of index %d, at least 10", c.Position, c.Metadata, source.index)
			}
		}
		for _, m := range []*Machine{target, recovered} {
			if actual, expected := computeMachineDigest(m), computeMachineDigest(source.Machine); actual != expected {
				t.Errorf("the digest is %x, expected %x", actual, expected)
			}
			testutil.RequireNoError(t, m.Close())
		}
	}
}

func TestStalledTransferOmitsChangesInsteadOfBlockingTheWriter(t *testing.T) {
	source := newChangingSource(t, largeLimits)
	source.disk.SetAvailableBytes(maxQueuedChangeBytes)
	snapshot := source.takeSnapshotWithChanges(t)
	source.writeBurst()
	testutil.RequireNoError(t, writeSnapshot(snapshot, io.Discard))
	if err := snapshot.changes.err; !errors.Is(err, errTransferTooSlow) || len(source.changeQueues) > 0 || len(source.listSpillFiles(t)) > 0 {
		t.Fatalf("the queue has the error %v, with %d queues; expected errTransferTooSlow, no queue and no file", err, len(source.changeQueues))
	}
}

func TestInstallFailsTheSendersTransfers(t *testing.T) {
	source := newChangingSource(t, largeLimits)
	snapshot := source.takeSnapshotWithChanges(t)
	stream, _ := history{{key: "a"}}.exportState(t, 1)
	staged, err := source.ReceiveSnapshot(bytes.NewReader(stream), nil)
	testutil.RequireNoError(t, err)
	_, err = source.Install(staged)
	testutil.RequireNoError(t, err)
	if err := writeSnapshot(snapshot, io.Discard); !errors.Is(err, errRowsReplaced) {
		t.Fatalf("writeSnapshot returned %v, expected errRowsReplaced", err)
	}
}
