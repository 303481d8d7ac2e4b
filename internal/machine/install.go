package machine

import (
	"bytes"
	"fmt"
	"io"

	"github.com/vurelia/onetrip/internal/store"
)

// Staged is a received snapshot on disk. It must be installed or discarded; a restart discards it.
type Staged struct {
	header header
	loader store.Loader
}

// GetCheckpoint returns the snapshot's position and metadata.
func (s *Staged) GetCheckpoint() Checkpoint { return s.header.Checkpoint }

// Discard deletes the snapshot. It does nothing after Install succeeded.
func (s *Staged) Discard() { s.loader.Discard() }

// ReceiveSnapshot reads what Snapshot.WriteThrottled wrote, and no byte more, and syncs it to disk
// beside the current rows. Any goroutine may call it.
func (m *Machine) ReceiveSnapshot(input io.Reader) (*Staged, error) {
	reader := frameReader{input: input}
	received, err := reader.readHeader(m.options)
	if err != nil {
		return nil, fmt.Errorf("receive snapshot: %w", err)
	}
	loader, err := m.store.NewLoader()
	if err != nil {
		return nil, fmt.Errorf("stage snapshot: %w", err)
	}
	err = reader.readContent(loader.Add, func(b changeBatch) error {
		later, err := decodeHeader(bytes.Clone(b.header), m.options)
		if err != nil {
			return err
		}
		received = later
		return loader.AddChanges(b.writes)
	})
	if err == nil {
		err = loader.Finish(received.encodeFields())
	}
	if err != nil {
		loader.Discard()
		return nil, fmt.Errorf("receive snapshot at %v: %w", received.Position, err)
	}
	return &Staged{received, loader}, nil
}

// Install replaces the machine's state with staged, durably and atomically under crashes. It drops
// the results above the last checkpoint, so the caller executes everything above the returned one
// again. A snapshot below the last checkpoint is refused with ErrPositionPassed, because the log that
// leads from it to the checkpoint may be released. After an error, nothing has changed.
func (m *Machine) Install(staged *Staged) (Checkpoint, error) {
	if position := staged.header.Position; position.IsBefore(m.checkpoint.Position) {
		return Checkpoint{}, fmt.Errorf("install snapshot at %v over %v: %w", position, m.checkpoint.Position, ErrPositionPassed)
	}
	m.submitBatch()
	installed := make(chan error)
	m.jobs <- func() {
		m.failChangeQueues(errRowsReplaced)
		m.waitForReaders()
		installed <- staged.loader.Install()
	}
	if err := <-installed; err != nil {
		return Checkpoint{}, fmt.Errorf("install snapshot: %w", err)
	}
	m.overlay.dropRows()
	m.checkpoint, m.submitted, m.unappliedBytes = staged.header, nil, 0
	m.sweep.resetScans()
	m.settleSnapshotRequests()
	return m.checkpoint.Checkpoint, nil
}
