package dataserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// This file pins the snapshots of a salvage, and finds the transactions that they split (rule X23).

const (
	methodPinSurvivor rpc.Method = "pin-survivor"
	methodFindSplits  rpc.Method = "find-splits"
	// maxSplitKeyBytes bounds the keys that one survivor names, each with keyOverheadBytes.
	maxSplitKeyBytes, keyOverheadBytes = 2 << 20, 8
	// comparisonTimeout lets an operator salvage stores whose input rows take longer to scan than the client waits.
	comparisonTimeout = admin.IdleTimeout / 2
)

type splitQuery struct {
	Snapshot admin.CutSnapshot `json:"snapshot"`
	// Extents has every partition that is not retired. That of one without data is zero.
	Extents map[placement.PartitionID]transaction.SnapshotExtent `json:"extents"`
}

// PinSurvivors implements admin.DataServer.
func (s *Server) PinSurvivors(ctx context.Context, _ struct{}) (pinned admin.PinnedSurvivors, err error) {
	if pinned.Survivors, err = s.FindSurvivors(ctx, struct{}{}); err != nil {
		return pinned, err
	}
	pinned.ID = admin.CutID(rand.Uint64() | 1)
	if err = s.pinAndCompare(ctx, &pinned); err != nil {
		go s.broadcastLease(ctx, admin.CutLease{ID: pinned.ID, IsReleased: true})
	}
	return pinned, err
}

func (s *Server) pinAndCompare(ctx context.Context, pinned *admin.PinnedSurvivors) error {
	nodes, extents := map[placement.PartitionID]string{}, map[placement.PartitionID]transaction.SnapshotExtent{}
	for _, survivor := range pinned.Survivors {
		if survivor.Node == "" {
			continue
		}
		if nodes[survivor.Partition] = survivor.Node; survivor.Extent.Complete.Epoch == 0 {
			return admin.NewEarlierSurvivorError(survivor.Node)
		}
	}
	ids := slices.Sorted(maps.Keys(nodes))
	survivors, err := mapPartitions(ids, func(id placement.PartitionID) (admin.Survivor, error) {
		return rpc.CallNamedNode[admin.Survivor](ctx, s.Calls, nodes[id], methodPinSurvivor, admin.CutSnapshot{ID: pinned.ID, Partition: id})
	})
	if err != nil {
		return fmt.Errorf("%w: pin a survivor: %w", admin.ErrUnavailable, err)
	}
	for index, found := range pinned.Survivors {
		if survivor, isPinned := survivors[found.Partition]; isPinned {
			pinned.Survivors[index] = survivor
		}
		if extents[found.Partition] = pinned.Survivors[index].Extent; pinned.Survivors[index].IsRestoring {
			extents[found.Partition] = transaction.SnapshotExtent{}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	splits, err := mapPartitions(ids, func(id placement.PartitionID) ([]admin.Split, error) {
		query := splitQuery{admin.CutSnapshot{ID: pinned.ID, Partition: id, Position: survivors[id].Position}, extents}
		return rpc.CallNamedNode[[]admin.Split](ctx, s.Calls, nodes[id], methodFindSplits, query)
	})
	if pinned.IsUnchecked = err != nil && ctx.Err() != nil; err != nil && !pinned.IsUnchecked {
		return fmt.Errorf("%w: compare the survivors: %s", admin.ErrUnavailable, err.Error()) // A wrapped admin.ErrCutLost would end the client's retries.
	}
	for _, id := range ids {
		pinned.Splits = append(pinned.Splits, splits[id]...)
	}
	return nil
}

// pinSurvivor describes the local replica, and pins its snapshot unless name.ID is zero.
func (s *Server) pinSurvivor(ctx context.Context, name admin.CutSnapshot) (survivor admin.Survivor, err error) {
	err = s.useLastCheckpoint(ctx, name.Partition, name.ID, func(snapshot *statemachine.Snapshot) (err error) {
		survivor, err = s.describeSurvivor(name.Partition, snapshot)
		return err
	})
	return survivor, err
}

// usePinnedSurvivor returns admin.ErrCutLost if the snapshot is gone. A store without a replica needs no pin, since it does not change.
func (s *Server) usePinnedSurvivor(name admin.CutSnapshot, use func(*statemachine.Snapshot) error) error {
	local := s.Views.GetPartitions()[name.Partition]
	if local == nil {
		return s.Replicas.UseStoppedStore(name.Partition, func(snapshot *statemachine.Snapshot) error {
			if snapshot.GetCheckpoint().Position != name.Position {
				return admin.ErrCutLost
			}
			return use(snapshot)
		})
	}
	err := local.UsePin(partition.PinID(name.ID), name.Position, func(pin *partition.Pin) error { return use(pin.Snapshot) })
	if errors.Is(err, partition.ErrNoPin) {
		return admin.ErrCutLost
	}
	return err
}

func (s *Server) findSplits(_ context.Context, query splitQuery) (splits []admin.Split, err error) {
	delete(query.Extents, query.Snapshot.Partition)
	found, keys, keyBytes := map[placement.PartitionID]admin.Split{}, map[placement.PartitionID]map[string]bool{}, 0
	var inputError error
	addTransaction := func(partner placement.PartitionID, input []byte) {
		split, isKnown := found[partner]
		if !isKnown {
			split, keys[partner] = admin.Split{Partition: query.Snapshot.Partition, Partner: partner}, map[string]bool{}
		}
		if split.IsIncomplete = split.IsIncomplete || input == nil; input != nil {
			split.TransactionCount++
		}
		inputError = cmp.Or(inputError, command.VisitInputKeys(input, func(name []byte) {
			switch {
			case keys[partner][string(name)]:
			case keyBytes >= maxSplitKeyBytes:
				split.IsIncomplete = true
			default:
				keys[partner][string(name)], keyBytes = true, keyBytes+len(name)+keyOverheadBytes
				split.Keys = append(split.Keys, bytes.Clone(name))
			}
		}))
		found[partner] = split
	}
	err = s.usePinnedSurvivor(query.Snapshot, func(snapshot *statemachine.Snapshot) error {
		return transaction.VisitSplitTransactions(snapshot.ScanExchangeRows, query.Extents, addTransaction)
	})
	for _, partner := range slices.Sorted(maps.Keys(found)) {
		slices.SortFunc(found[partner].Keys, bytes.Compare)
		splits = append(splits, found[partner])
	}
	return splits, cmp.Or(err, inputError)
}
