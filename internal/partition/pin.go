package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// ErrNoPin reports that a replica has no pinned snapshot with the given ID and position.
var ErrNoPin = errors.New("the replica has no such pinned snapshot")

// PinID names a pinned snapshot. It is random.
type PinID uint64

// Pin is a snapshot that stays open between calls, until its lease or the replica ends.
type Pin struct {
	*statemachine.Snapshot
	// Ownership is that of the epoch of the snapshot's position.
	Ownership      *slotmap.Ownership
	leaseTimer     *time.Timer
	referenceCount atomic.Int32
}

func (p *Pin) releaseReference() {
	if p != nil && p.referenceCount.Add(-1) == 0 {
		p.Close()
	}
}

// pinTable has one reference to each of its pins. The zero value is ready for use.
type pinTable struct {
	mutex    sync.Mutex
	pins     map[PinID]*Pin
	isClosed bool
}

func (t *pinTable) addPin(id PinID, pin *Pin, lease time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed || t.pins[id] != nil {
		return
	}
	if t.pins == nil {
		t.pins = map[PinID]*Pin{}
	}
	pin.referenceCount.Add(1)
	t.pins[id], pin.leaseTimer = pin, time.AfterFunc(lease, func() { t.takePin(id).releaseReference() })
}

func (t *pinTable) takePin(id PinID) *Pin {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer delete(t.pins, id)
	return t.pins[id]
}

func (t *pinTable) acquirePin(id PinID) *Pin {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pin := t.pins[id]
	if pin != nil {
		pin.referenceCount.Add(1)
	}
	return pin
}

// closePins precedes the closing of the store, whose directory an open snapshot keeps locked.
func (t *pinTable) closePins() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, pin := range t.pins {
		pin.leaseTimer.Stop()
		pin.releaseReference()
	}
	t.pins, t.isClosed = nil, true
}

// FindCurrentPosition returns the position of the replica's clock, or a later one. It is above every write that was acknowledged before the call.
func (p *Partition) FindCurrentPosition(ctx context.Context) (order.Position, error) {
	var current order.Position
	if err := p.PassBarrier(ctx); err != nil {
		return order.Position{}, err
	}
	if err := p.callOnLoop(ctx, func() error {
		current = p.replica.GetStatus().Stable.GetNext()
		current.Timestamp = max(current.Timestamp, p.now.Timestamp)
		return nil
	}); err != nil {
		return order.Position{}, err
	}
	return current, nil
}

// PinSnapshot waits until the replica reaches position, pins a snapshot there for lease, and returns its position. If the
// epoch ends first, that is the same timestamp in a later epoch.
func (p *Partition) PinSnapshot(ctx context.Context, id PinID, position order.Position, lease time.Duration) (order.Position, error) {
	var latest *Pin
	defer func() { latest.releaseReference() }()
	for isEpochFinished := true; isEpochFinished; position.Epoch++ {
		snapshot, err := p.OpenView(ctx, statemachine.ViewOptions{Position: position})
		if err != nil && !errors.Is(err, statemachine.ErrPositionPassed) {
			return order.Position{}, err
		}
		taken := &Pin{Snapshot: snapshot}
		if taken.referenceCount.Store(1); err == nil {
			latest.releaseReference()
			latest = taken
		}
		var nextPosition order.Position
		if err := p.callOnLoop(ctx, func() error {
			taken.Ownership, nextPosition = p.replica.GetEpochOwnership(position.Epoch), p.replica.GetStatus().Stable.GetNext()
			return nil
		}); err != nil {
			return order.Position{}, err
		}
		if isEpochFinished = nextPosition.Epoch > position.Epoch; !isEpochFinished && (latest == nil || latest.Ownership == nil) {
			return order.Position{}, cmp.Or(err, fmt.Errorf("the log lacks the epoch of position %v", position))
		}
	}
	p.pins.addPin(id, latest, lease)
	return latest.GetCheckpoint().Position, nil
}

// UsePin calls use with the pinned snapshot, or returns ErrNoPin unless that is at position.
func (p *Partition) UsePin(id PinID, position order.Position, use func(*Pin) error) error {
	pin := p.pins.acquirePin(id)
	defer pin.releaseReference()
	if pin == nil || pin.GetCheckpoint().Position != position {
		return ErrNoPin
	}
	return use(pin)
}

// SetPinLease makes a pinned snapshot, if it exists, end after lease. Running calls of UsePin are not affected.
func (p *Partition) SetPinLease(id PinID, lease time.Duration) {
	p.pins.mutex.Lock()
	defer p.pins.mutex.Unlock()
	if pin := p.pins.pins[id]; pin != nil {
		pin.leaseTimer.Reset(lease)
	}
}
