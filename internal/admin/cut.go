package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// CutLeaseDuration is how long the replicas keep the snapshots of a cut after its creation or its last renewal.
const CutLeaseDuration = 2 * time.Minute

// ErrCutLost refuses a read of a cut whose snapshot of a partition no reachable replica has.
var ErrCutLost = errors.New("the snapshot of the cut no longer exists")

// CutID names a PinnedCut. It is random.
type CutID uint64

// PinnedCut is a consistent cut whose snapshots the replicas keep open. It has every write that was acknowledged before its request.
type PinnedCut struct {
	cut.Cut
	ID CutID `json:"id"`
	// KeyCount counts a key twice while its slot moves.
	KeyCount int64 `json:"key_count"`
}

// CutSnapshot names one partition's snapshot in a PinnedCut.
type CutSnapshot struct {
	ID        CutID               `json:"id"`
	Partition slotmap.PartitionID `json:"partition"`
	Position  order.Position      `json:"position"`
}

// CutLease renews the lease of a PinnedCut, or ends it.
type CutLease struct {
	ID         CutID `json:"id"`
	IsReleased bool  `json:"is_released,omitempty"`
	// IsForChanges makes the replicas retain their changes for a ChangeRead, instead of a snapshot. The client chooses the ID.
	IsForChanges bool `json:"is_for_changes,omitempty"`
	// IsForSalvage renews the lease of PinnedSurvivors, which needs no majority.
	IsForSalvage bool `json:"is_for_salvage,omitempty"`
}

// FindSnapshot returns the snapshot that has the rows of firstSlot, and the last consecutive slot for which that holds too.
func (c *PinnedCut) FindSnapshot(firstSlot uint16) (_ *CutSnapshot, lastSlot uint16) {
	owner := c.Slots.FindRun(firstSlot).Owner
	for next := firstSlot; next < slotmap.SlotCount && c.Slots.FindRun(next).Owner == owner; next++ {
		lastSlot = next
	}
	return &CutSnapshot{c.ID, owner, c.Positions[owner]}, lastSlot
}

// CreateCut calls DataServer.CreateCut.
func (c Client) CreateCut(ctx context.Context) (created PinnedCut, err error) {
	err = c.Call(ctx, http.MethodPost, "/data/cut", struct{}{}, &created)
	return created, err
}

// UpdateCutLease calls DataServer.UpdateCutLease.
func (c Client) UpdateCutLease(ctx context.Context, lease CutLease) error {
	return c.Call(ctx, http.MethodPost, "/data/cut-lease", lease, nil)
}
