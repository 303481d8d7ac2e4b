// Package datadir manages a node's data directory: the shared log, the stores, the stored membership, the logs of
// stopped replicas and the quarantine of damaged files.
package datadir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/waitqueue"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/changestore"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/storage/wal"
)

const (
	// deletedName is the name of a store while it is deleted, so that no partial store is ever opened.
	deletedName = "deleted"
	storeFormat = "partition-%d"
)

// ErrRepairable means that the node found damage on its disk. A new process
// reads the files again, and if they are still damaged, quarantines them and copies the data from its peers.
var ErrRepairable = errors.New("the node must restart to repair its data")

// dropRecord invalidates a partition's earlier log records. No replica's record has the format version 0.
var dropRecord = []byte{0}

// Options configure a Directory.
type Options struct {
	// FileSystem is nil for the operating system's.
	FileSystem vfs.FS
	// Memory holds the disk proofs.
	Memory *diskproof.Memory
	Logger *slog.Logger
	// OnFailure receives the errors of the log and the stores after they are open.
	OnFailure func(error)
	// CheckRedundancy returns an error unless other nodes serve the given partitions without this one.
	CheckRedundancy func([]placement.PartitionID) error
	// ClusterVersion is the node's. Nil selects the latest.
	ClusterVersion *version.Active
}

// GetFileSystem returns FileSystem or its default.
func (o *Options) GetFileSystem() vfs.FS { return cmp.Or(o.FileSystem, vfs.Default) }

// Directory is a node's data directory. The caller serializes the methods that concern partitions.
type Directory struct {
	Options
	Path  string
	Cache *store.Cache
	// Waiters is notified of the keys that the machines execute.
	Waiters waitqueue.Table
	// Changes is nil without change_retention.
	Changes *changestore.Store
	// Log is nil until OpenLog.
	Log *wal.Log

	lock      io.Closer
	layout    layout
	logFailed chan struct{} // closed when the log fails
	// records has an entry for each partition with records in the log. It holds those that were replayed
	// until a replica takes them.
	records map[placement.PartitionID][]replica.Record

	nodeName string
	// previousPath is the Path of the last run on these files, or empty.
	previousPath string
	// isOutdated means that the node has run on another directory since it last ran on these files.
	isOutdated bool
}

// Open locks the data directory. The caller then calls OpenLog.
func Open(cluster *config.Cluster, self config.NodeID, options Options) (*Directory, error) {
	d := &Directory{Options: options, Path: cluster.Nodes[self].DataDirectory, Cache: store.NewCache(cluster.CacheBytes), nodeName: cluster.Nodes[self].Name}
	var err error
	if d.lock, err = diskfile.LockDirectory(d.GetFileSystem(), d.Path); err != nil {
		return nil, err
	}
	if err := errors.Join(d.checkLayout(describeLayout(cluster, self)), d.GetFileSystem().RemoveAll(filepath.Join(d.Path, deletedName))); err != nil {
		return nil, err
	}
	if d.previousPath, err = saveEntry(d.GetFileSystem(), cluster, self); err != nil {
		return d, err
	}
	return d, d.openChanges(cluster)
}

// OpenLog replays the log. Like OpenMachine, it replaces damaged files with empty ones.
func (d *Directory) OpenLog() error {
	d.logFailed = make(chan struct{})
	options := wal.Options{FileSystem: d.FileSystem, OnFailure: func(err error) {
		d.OnFailure(err)
		close(d.logFailed)
	}}
	var dropOffsets map[uint16]wal.Offset
	err := d.openOrReplace(d.getLogDirectory(), func(directory string) (err error) {
		d.records, dropOffsets = map[placement.PartitionID][]replica.Record{}, map[uint16]wal.Offset{}
		d.Log, err = wal.Open(directory, options, func(partition uint16, offset wal.Offset, record []byte) error {
			if id := placement.PartitionID(partition); bytes.Equal(record, dropRecord) {
				delete(d.records, id)
				dropOffsets[partition] = offset
			} else {
				d.records[id] = append(d.records[id], replica.Record{Offset: replica.LogOffset(offset), Data: record})
			}
			return nil
		})
		return err
	})
	if err != nil {
		return err
	}
	for partition, offset := range dropOffsets {
		d.Log.Release(partition, offset+1)
	}
	if d.isOutdated {
		return d.Log.SetCopy(true)
	}
	return nil
}

func (d *Directory) getLogDirectory() string { return filepath.Join(d.Path, "wal") }

// GetStoreDirectory returns the path of a partition's store.
func (d *Directory) GetStoreDirectory(id placement.PartitionID) string {
	return filepath.Join(d.Path, fmt.Sprintf(storeFormat, id))
}

func (d *Directory) buildMachineOptions(id placement.PartitionID) statemachine.Options {
	return statemachine.Options{Partition: id, Cache: d.Cache, Waiters: &d.Waiters, FileSystem: d.FileSystem, OnFailure: d.OnFailure, ClusterVersion: d.ClusterVersion}
}

// OpenMachine opens or creates the store of a partition. The error wraps store.ErrMalformedRow if a store that cannot be
// replaced has failed with it twice.
func (d *Directory) OpenMachine(id placement.PartitionID) (opened *statemachine.Machine, checkpoint statemachine.Checkpoint, err error) {
	openStore := func(directory string) (err error) {
		opened, checkpoint, err = statemachine.OpenWithChanges(directory, d.buildMachineOptions(id), d.Changes)
		return err
	}
	if err = d.openOrReplace(d.GetStoreDirectory(id), openStore); errors.Is(err, store.ErrMalformedRow) {
		if err = d.recordMalformedRetry(id, err); err == nil {
			err = d.openOrReplace(d.GetStoreDirectory(id), openStore)
		}
	}
	return opened, checkpoint, err
}

// TakeRecords returns the replayed records of a partition whose replica starts, and will add more.
func (d *Directory) TakeRecords(id placement.PartitionID) []replica.Record {
	records := d.records[id]
	d.records[id] = nil
	return records
}

// ListPartitions returns the partitions that have a store or log records. One may appear twice.
func (d *Directory) ListPartitions() ([]placement.PartitionID, error) {
	ids := slices.Collect(maps.Keys(d.records))
	names, err := d.GetFileSystem().List(d.Path)
	for _, name := range names {
		var id placement.PartitionID
		if _, err := fmt.Sscanf(name, storeFormat, &id); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// DropRecords invalidates the log records of a partition whose replica does not run.
func (d *Directory) DropRecords(id placement.PartitionID) error {
	if _, hasRecords := d.records[id]; !hasRecords {
		return nil
	}
	delete(d.records, id)
	return d.appendDropRecord(id)
}

// appendDropRecord returns once the record is synced.
func (d *Directory) appendDropRecord(id placement.PartitionID) error {
	synced := make(chan struct{})
	offset := d.Log.Append(uint16(id), dropRecord, func() { close(synced) })
	select {
	case <-synced:
	case <-d.logFailed:
		return errors.New("the write-ahead log has failed")
	}
	d.Log.Release(uint16(id), offset+1)
	return nil
}

// CheckUnlocked returns an error while a store, or a snapshot of it, is open. It creates a missing directory.
func (d *Directory) CheckUnlocked(id placement.PartitionID) error {
	lock, err := diskfile.LockDirectory(d.GetFileSystem(), d.GetStoreDirectory(id))
	if err != nil {
		return err
	}
	return lock.Close()
}

// DeleteStore also deletes a damaged copy that was quarantined. It does nothing while an open snapshot keeps the
// store locked, since the reader would find tables missing and stop the node.
func (d *Directory) DeleteStore(id placement.PartitionID) error {
	directory, deleted := d.GetStoreDirectory(id), filepath.Join(d.Path, deletedName)
	if err := d.CheckUnlocked(id); err != nil {
		d.Logger.Info("deferring the deletion of a store", "partition", id, "cause", err)
		return nil
	}
	d.Logger.Info("deleting the store of a replica that has left this node", "partition", id)
	if err := d.GetFileSystem().Rename(directory, deleted); err != nil {
		return err
	}
	if err := d.deleteStoppedLog(id); err != nil { // It syncs the rename too.
		return err
	}
	d.deleteQuarantinedCopies(directory)
	return d.GetFileSystem().RemoveAll(deleted)
}

// EraseUnusedLog deletes the files of the log, and its quarantined copies, once no partition has a store or a record here.
func (d *Directory) EraseUnusedLog() error {
	if ids, err := d.ListPartitions(); err != nil || len(ids) > 0 {
		return err
	}
	d.deleteQuarantinedCopies(d.getLogDirectory())
	return d.Log.Erase()
}

// Close follows the closing of all machines.
func (d *Directory) Close() (err error) {
	if d.Changes != nil {
		d.Changes.Close()
	}
	if d.Log != nil {
		err = d.Log.Close()
	}
	return errors.Join(err, d.lock.Close())
}
