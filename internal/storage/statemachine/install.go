package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// ErrStaging reports that the local disk failed to take a snapshot, or that the machine is closed. Another transfer would not help.
var ErrStaging = errors.New("write the snapshot to disk")

func wrapStagingError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrStaging, err)
}

// receivedPositions are those of the first and the latest checkpoint of a stream.
type receivedPositions struct{ first, last order.Position }

// GetReceivedPositions returns those of the snapshot that is being received or is staged, or zero. Any goroutine may call it.
func (m *Machine) GetReceivedPositions() (first, last order.Position) {
	if received := m.received.Load(); received != nil {
		return received.first, received.last
	}
	return first, last
}

// Staged is a received snapshot on disk. It must end with Discard; a restart discards it too.
type Staged struct {
	machine *Machine
	header  header
	loader  store.Loader
}

// GetCheckpoint returns the snapshot's position and metadata.
func (s *Staged) GetCheckpoint() Checkpoint { return s.header.Checkpoint }

// Discard deletes the snapshot, unless Install succeeded.
func (s *Staged) Discard() {
	s.machine.received.Store(nil)
	s.loader.Discard()
}

// ReceiveSnapshot reads what Snapshot.WriteThrottled wrote, and no byte more, and syncs it to disk
// beside the current rows. base is nil if the sender has no hashInput. Any goroutine may call it.
func (m *Machine) ReceiveSnapshot(input io.Reader, base *TransferBase) (*Staged, error) {
	reader := frameReader{input: input}
	received, err := reader.readHeader(m.options)
	if err != nil {
		return nil, fmt.Errorf("receive snapshot: %w", err)
	}
	loader, err := m.store.NewLoader()
	if err != nil {
		return nil, wrapStagingError(err)
	}
	staged := &Staged{m, received, loader}
	if err := staged.loadContent(&reader, base); err != nil {
		staged.Discard()
		return nil, fmt.Errorf("receive snapshot at %v: %w", staged.header.Position, err)
	}
	return staged, nil
}

// loadContent passes the frames after the header to the loader, and finishes it.
func (s *Staged) loadContent(reader *frameReader, base *TransferBase) error {
	first := s.header.Position
	s.machine.received.Store(&receivedPositions{first, first})
	var minKey []byte
	err := reader.readContent(base, func(key, value []byte) error {
		if bytes.Compare(key, minKey) < 0 {
			return fmt.Errorf("%w: its keys do not ascend", ErrInvalidSnapshot)
		}
		minKey = append(append(minKey[:0], key...), 0)
		return wrapStagingError(s.loader.Add(key, value))
	}, func(b changeBatch) error {
		later, err := decodeHeader(bytes.Clone(b.header), s.machine.options)
		if err != nil {
			return err
		}
		s.header = later
		s.machine.received.Store(&receivedPositions{first, later.Position})
		return wrapStagingError(s.loader.AddChanges(b.writes))
	})
	if err != nil {
		return err
	}
	return wrapStagingError(s.loader.Finish(s.header.encodeFields()))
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
	if m.changeWriter != nil {
		m.changeWriter.SkipTo(staged.header.Position)
	}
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
	m.history.Clear()
	m.history.lateExecutions = nil
	m.feed.FailReaders(feed.ErrSnapshot)
	m.checkpoint, m.submitted, m.unappliedBytes = staged.header, nil, 0
	m.sweep.resetScans()
	m.settleSnapshotRequests()
	return m.checkpoint.Checkpoint, nil
}
