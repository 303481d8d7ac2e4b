package node

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/wal"
)

// This file lets a salvage read a store whose log was quarantined. The damage can hide later epochs, but the ownership
// of an epoch is immutable, so that of the checkpoint's own epoch describes the store's rows.

const loggedEpochsFormatVersion = 1

func (s *storage) getLoggedEpochsPath(id placement.PartitionID) string {
	return filepath.Join(s.getStoreDirectory(id), "logged-epochs")
}

func serializeLoggedEpochs(epochs *[]replica.LoggedEpoch) func(*codec.Coder) {
	return func(c *codec.Coder) {
		codec.Slice(c, epochs, func(c *codec.Coder, logged *replica.LoggedEpoch) {
			codec.Unsigned(c, &logged.Epoch)
			slotmap.SerializeOwnership(c, &logged.Ownership)
		})
	}
}

// saveLoggedEpochs keeps the epochs in the intact records of the damaged log with their stores. It only logs a
// failure, because a repair from the peers does not need them.
func (s *storage) saveLoggedEpochs() {
	fileSystem, epochs := s.host.getFileSystem(), map[placement.PartitionID][]replica.LoggedEpoch{}
	err := wal.ScanIntactRecords(fileSystem, s.getLogDirectory(), func(partition uint16, record []byte) {
		id := placement.PartitionID(partition)
		epochs[id] = replica.AppendLoggedEpochs(epochs[id], record, s.siteCount)
	})
	for _, id := range slices.Sorted(maps.Keys(epochs)) {
		if _, statErr := fileSystem.Stat(s.getStoreDirectory(id)); statErr == nil && len(epochs[id]) > 0 {
			err = errors.Join(err, diskfile.Write(fileSystem, s.getLoggedEpochsPath(id), loggedEpochsFormatVersion, serializeLoggedEpochs(new(epochs[id]))))
		}
	}
	if err != nil {
		s.logger.Warn("cannot store the epochs of the damaged log", "error", err)
	}
}

// readLoggedOwnership returns an error that wraps errNoData unless saveLoggedEpochs has stored epoch.
func (s *storage) readLoggedOwnership(id placement.PartitionID, epoch order.Epoch) (*slotmap.Ownership, error) {
	var epochs []replica.LoggedEpoch
	_, err := diskfile.Read(s.host.getFileSystem(), s.getLoggedEpochsPath(id), loggedEpochsFormatVersion, serializeLoggedEpochs(&epochs))
	index := slices.IndexFunc(epochs, func(logged replica.LoggedEpoch) bool { return logged.Epoch == epoch })
	if err != nil || index < 0 {
		return nil, errors.Join(errNoData, err)
	}
	return &epochs[index].Ownership, nil
}
