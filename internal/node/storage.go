package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/storage/wal"
)

const (
	layoutFormatVersion = 2
	// deletedName is the name of a store while it is deleted, so that no partial store is ever opened.
	deletedName = "deleted"
	storeFormat = "partition-%d"
)

// dropRecord invalidates a partition's earlier log records. No replica's record has the format version 0.
var dropRecord = []byte{0}

// storage is a node's data directory.
type storage struct {
	host      Host
	directory string
	logger    *slog.Logger
	onFailure func(error)
	lock      io.Closer
	cache     *store.Cache
	log       *wal.Log
	logFailed chan struct{} // closed when the log fails
	// checkRedundancy returns an error unless other nodes serve the given partitions without this one.
	checkRedundancy func([]placement.PartitionID) error
	// records has an entry for each partition with records in the log. It holds those that were replayed
	// until a replica takes them.
	records map[placement.PartitionID][]replica.Record
}

// openStorage locks the data directory. The caller then calls openLog.
func openStorage(host Host, cluster *config.Cluster, self config.NodeID, logger *slog.Logger, onFailure func(error), checkRedundancy func([]placement.PartitionID) error) (*storage, error) {
	s := &storage{host: host, directory: cluster.Nodes[self].DataDirectory, logger: logger, onFailure: onFailure, checkRedundancy: checkRedundancy, cache: store.NewCache(cluster.CacheBytes)}
	var err error
	if s.lock, err = diskfile.LockDirectory(s.host.getFileSystem(), s.directory); err != nil {
		return nil, err
	}
	if err := errors.Join(s.checkLayout(describeLayout(cluster, self)), s.host.getFileSystem().RemoveAll(filepath.Join(s.directory, deletedName))); err != nil {
		return nil, err
	}
	return s, saveEntry(s.host.getFileSystem(), cluster, self)
}

// openLog replays the log. Like openMachine, it replaces damaged files with empty ones.
func (s *storage) openLog() error {
	s.logFailed = make(chan struct{})
	options := wal.Options{FileSystem: s.host.FileSystem, OnFailure: func(err error) {
		s.onFailure(err)
		close(s.logFailed)
	}}
	var dropOffsets map[uint16]wal.Offset
	err := s.openOrReplace(s.getLogDirectory(), func(directory string) (err error) {
		s.records, dropOffsets = map[placement.PartitionID][]replica.Record{}, map[uint16]wal.Offset{}
		s.log, err = wal.Open(directory, options, func(partition uint16, offset wal.Offset, record []byte) error {
			if id := placement.PartitionID(partition); bytes.Equal(record, dropRecord) {
				delete(s.records, id)
				dropOffsets[partition] = offset
			} else {
				s.records[id] = append(s.records[id], replica.Record{Offset: replica.LogOffset(offset), Data: record})
			}
			return nil
		})
		return err
	})
	if err != nil {
		return err
	}
	for partition, offset := range dropOffsets {
		s.log.Release(partition, offset+1)
	}
	return nil
}

func (s *storage) getLogDirectory() string { return filepath.Join(s.directory, "wal") }

func (s *storage) getStoreDirectory(id placement.PartitionID) string {
	return filepath.Join(s.directory, fmt.Sprintf(storeFormat, id))
}

func (s *storage) buildMachineOptions(id placement.PartitionID) statemachine.Options {
	return statemachine.Options{Partition: id, Cache: s.cache, FileSystem: s.host.FileSystem, OnFailure: s.onFailure}
}

func (s *storage) openMachine(id placement.PartitionID) (opened *statemachine.Machine, checkpoint statemachine.Checkpoint, err error) {
	err = s.openOrReplace(s.getStoreDirectory(id), func(directory string) (err error) {
		opened, checkpoint, err = statemachine.Open(directory, s.buildMachineOptions(id))
		return err
	})
	return opened, checkpoint, err
}

// takeRecords returns the replayed records of a partition whose replica starts, and will add more.
func (s *storage) takeRecords(id placement.PartitionID) []replica.Record {
	records := s.records[id]
	s.records[id] = nil
	return records
}

// listPartitions returns the partitions that have a store or log records. One may appear twice.
func (s *storage) listPartitions() ([]placement.PartitionID, error) {
	ids := slices.Collect(maps.Keys(s.records))
	names, err := s.host.getFileSystem().List(s.directory)
	for _, name := range names {
		var id placement.PartitionID
		if _, err := fmt.Sscanf(name, storeFormat, &id); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// dropRecords invalidates the log records of a partition whose replica does not run.
func (s *storage) dropRecords(id placement.PartitionID) error {
	if _, hasRecords := s.records[id]; !hasRecords {
		return nil
	}
	delete(s.records, id)
	return s.appendDropRecord(id)
}

// appendDropRecord returns once the record is synced.
func (s *storage) appendDropRecord(id placement.PartitionID) error {
	synced := make(chan struct{})
	offset := s.log.Append(uint16(id), dropRecord, func() { close(synced) })
	select {
	case <-synced:
	case <-s.logFailed:
		return errors.New("the write-ahead log has failed")
	}
	s.log.Release(uint16(id), offset+1)
	return nil
}

// checkUnlocked returns an error while a store, or a snapshot of it, is open. It creates a missing directory.
func (s *storage) checkUnlocked(id placement.PartitionID) error {
	lock, err := diskfile.LockDirectory(s.host.getFileSystem(), s.getStoreDirectory(id))
	if err != nil {
		return err
	}
	return lock.Close()
}

// deleteStore also deletes a damaged copy that was quarantined. It does nothing while an open snapshot keeps the
// store locked, since the reader would find tables missing and stop the node.
func (s *storage) deleteStore(id placement.PartitionID) error {
	directory, deleted := s.getStoreDirectory(id), filepath.Join(s.directory, deletedName)
	if err := s.checkUnlocked(id); err != nil {
		s.logger.Info("deferring the deletion of a store", "partition", id, "cause", err)
		return nil
	}
	s.logger.Info("deleting the store of a replica that has left this node", "partition", id)
	if err := s.host.getFileSystem().Rename(directory, deleted); err != nil {
		return err
	}
	if err := s.deleteStoppedLog(id); err != nil { // It syncs the rename too.
		return err
	}
	s.deleteQuarantinedCopies(directory)
	return s.host.getFileSystem().RemoveAll(deleted)
}

// describeLayout returns the part of the configuration that cannot change for a data directory.
func describeLayout(cluster *config.Cluster, self config.NodeID) string {
	own := cluster.Nodes[self]
	return fmt.Sprintf("cluster %q, site %q with index %d of %d, node %q", cluster.Name, own.Site, cluster.GetSite(self), len(cluster.Sites), own.Name)
}

// checkLayout refuses a directory that was written for another layout, and records the layout otherwise.
func (s *storage) checkLayout(expected string) error {
	path := filepath.Join(s.directory, "layout")
	var stored string
	exists, err := diskfile.Read(s.host.getFileSystem(), path, layoutFormatVersion, func(c *codec.Coder) { codec.String(c, &stored) })
	switch {
	case errors.Is(err, diskfile.ErrDamaged):
		s.logger.Warn("rewriting a damaged layout file", "error", err)
	case err != nil:
		return err
	case exists && stored != expected:
		return fmt.Errorf("%s holds the data of [%s], but the configuration describes [%s]", s.directory, stored, expected)
	case exists:
		return nil
	}
	return diskfile.Write(s.host.getFileSystem(), path, layoutFormatVersion, func(c *codec.Coder) { codec.String(c, &expected) })
}

// close follows the closing of all machines.
func (s *storage) close() error {
	err := s.log.Close()
	s.cache.Close()
	return errors.Join(err, s.lock.Close())
}
