package machine

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/store"
)

// ReadCheckpoint evaluates the payload of a STALEGET on exactly the rows of the last checkpoint, and calls done with
// the reply, on another goroutine. Later checkpoints wait for it, so the caller must bound the reads in progress.
func (m *Machine) ReadCheckpoint(now order.Interval, payload []byte, done func(reply []byte)) {
	m.SubmitRows()
	m.jobs <- func() {
		m.readers.Go(func() error {
			reply, _ := command.Read(&checkpointState{store: m.store, payload: payload}, now, payload)
			done(reply)
			return nil
		})
	}
}

// waitForReaders runs on the writer, before it changes or closes the store.
func (m *Machine) waitForReaders() { _ = m.readers.Wait() } // No reader returns an error.

// checkpointState is the command.State of one STALEGET, which calls only Get.
type checkpointState struct {
	command.State
	store   store.Store
	payload []byte
	// value is the last resident row. A STALEGET has copied it to its reply before the next Get.
	value []byte
	// diskRows is filled at the first row that is not resident. An absent row is nil.
	diskRows map[string][]byte
}

func (s *checkpointState) Get(storageKey []byte) (value []byte, exists bool) {
	var isKnown bool
	if s.value, exists, isKnown = s.store.GetResident(s.value[:0], storageKey); isKnown {
		return s.value, exists
	}
	if s.diskRows == nil {
		s.loadDiskRows()
	}
	if value, isKnown = s.diskRows[string(storageKey)]; isKnown {
		return value, value != nil
	}
	return s.store.Get(string(storageKey))
}

// loadDiskRows reads up to maxPrefetchBatchBytes of the payload's other rows in one sorted pass.
func (s *checkpointState) loadDiskRows() {
	var keys []string
	command.VisitStorageKeys(s.payload, func(storageKey []byte) {
		var isKnown bool
		if s.value, _, isKnown = s.store.GetResident(s.value[:0], storageKey); !isKnown {
			keys = append(keys, string(storageKey))
		}
	})
	slices.Sort(keys)
	keys, s.diskRows = slices.Compact(keys), make(map[string][]byte, len(keys))
	byteCount := 0
	s.store.GetMany(keys, func(index int, value []byte, exists bool) bool {
		if !exists {
			value = nil
		}
		s.diskRows[keys[index]] = value
		byteCount += len(value)
		return byteCount < maxPrefetchBatchBytes
	})
}
