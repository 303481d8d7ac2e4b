package statemachine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// maxSnapshotRequests bounds the calls of OpenView that wait for their position. Overflow delivers an error.
const maxSnapshotRequests = 64

var (
	// ErrPositionPassed reports that the machine's checkpoint is already above a requested position.
	ErrPositionPassed = errors.New("the checkpoint has passed the position")
	errClosed         = errors.New("machine is closed")
)

// ViewOptions selects the snapshot of OpenView. The zero value selects the last checkpoint, with its metadata.
// Position, IncludesSuspended, StreamsChanges and TrackedSlots exclude each other, since changes follow only a checkpoint.
type ViewOptions struct {
	// Position selects the rows exactly there, without metadata, once a checkpoint reaches it. The result is
	// ErrPositionPassed if the last checkpoint, or one installed meanwhile, is above it.
	Position order.Position
	// IncludesSuspended adds the results that suspended proposals have had since the last checkpoint.
	// The journal has those at the next position, which no checkpoint reaches without a majority.
	IncludesSuspended bool
	// StreamsChanges makes the snapshot's stream also carry the checkpoints that reach the store until it ends.
	// The receiver then needs no log from the time of the transfer.
	StreamsChanges bool
	// TrackedSlots makes the snapshot note which of their records and tokens change after it.
	TrackedSlots slotmap.Table
	// Previous, unless it is nil, is a snapshot with TrackedSlots. It notes no change after the new snapshot, its successor.
	Previous *Snapshot
}

func (o ViewOptions) validateFields() error {
	selections := []bool{o.Position != order.Position{}, o.IncludesSuspended, o.StreamsChanges, o.TrackedSlots != nil}
	if count := len(slices.DeleteFunc(selections, func(isSet bool) bool { return !isSet })); count > 1 {
		return fmt.Errorf("the view options %+v have %d fields that exclude each other", o, count)
	}
	return nil
}

type snapshotRequest struct {
	position order.Position
	deliver  func(*Snapshot, error)
}

// OpenView calls deliver once, on a new goroutine, with a snapshot or an error. Only a Position or invalid options cause an error.
func (m *Machine) OpenView(options ViewOptions, deliver func(*Snapshot, error)) {
	if err := options.validateFields(); err != nil {
		go deliver(nil, err)
		return
	}
	if options.Position != (order.Position{}) {
		m.addSnapshotRequest(snapshotRequest{options.Position, deliver})
		return
	}
	if options.Previous != nil {
		m.endTracking(options.Previous)
	}
	snapshot := &Snapshot{header: m.checkpoint}
	switch {
	case options.IncludesSuspended:
		m.addJournaledRows(snapshot, m.checkpoint.Position.GetNext())
	case options.StreamsChanges:
		snapshot.changes = m.newTransferQueue()
	case options.TrackedSlots != nil:
		snapshot.changes = m.startTracking(options.TrackedSlots)
	}
	m.submitSnapshot(snapshot, deliver)
}

// addJournaledRows adds the results above the last checkpoint and at or below through.
func (m *Machine) addJournaledRows(snapshot *Snapshot, through order.Position) {
	snapshot.header.keyCount += m.overlay.journal.copyChanges(through, &snapshot.newerRows)
}

func (m *Machine) addSnapshotRequest(request snapshotRequest) {
	if len(m.snapshotRequests) == maxSnapshotRequests {
		go request.deliver(nil, fmt.Errorf("%d snapshot requests are waiting already", maxSnapshotRequests))
		return
	}
	m.snapshotRequests = append(m.snapshotRequests, request)
	m.settleSnapshotRequests()
}

// settleSnapshotRequests answers the requests at or below the last checkpoint.
func (m *Machine) settleSnapshotRequests() {
	m.failSnapshotRequests(m.checkpoint.Position, ErrPositionPassed)
	m.serveSnapshotRequests(m.checkpoint.Position)
}

// failSnapshotRequests fails the requests below limit.
func (m *Machine) failSnapshotRequests(limit order.Position, cause error) {
	m.snapshotRequests = slices.DeleteFunc(m.snapshotRequests, func(request snapshotRequest) bool {
		isFailed := request.position.IsBefore(limit)
		if isFailed {
			go request.deliver(nil, fmt.Errorf("snapshot at %v, with the checkpoint at %v: %w", request.position, m.checkpoint.Position, cause))
		}
		return isFailed
	})
}

// serveSnapshotRequests serves the requests at or below executed, each from the last checkpoint plus
// a part of the journal. The store never holds such a state, because it has no metadata to restart from.
func (m *Machine) serveSnapshotRequests(executed order.Position) {
	m.snapshotRequests = slices.DeleteFunc(m.snapshotRequests, func(request snapshotRequest) bool {
		if executed.IsBefore(request.position) {
			return false
		}
		snapshot := &Snapshot{header: m.checkpoint}
		snapshot.header.Checkpoint = Checkpoint{Position: request.position}
		m.addJournaledRows(snapshot, request.position)
		m.submitSnapshot(snapshot, request.deliver)
		return true
	})
}

func (m *Machine) submitSnapshot(snapshot *Snapshot, deliver func(*Snapshot, error)) {
	m.SubmitRows()
	m.jobs <- func() {
		snapshot.newerWrites = copyWrites(snapshot.newerRows.buildWrites(m.store))
		snapshot.newerRows = batch{}
		snapshot.rows = m.store.NewSnapshot()
		if snapshot.changes != nil {
			m.changeQueues = append(m.changeQueues, snapshot.changes)
		}
		go deliver(snapshot, nil)
	}
}
