package datadir

import (
	"errors"
	"io/fs"
	"math"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// A stopped log is a file with the log records of a replica that a move has stopped. In the shared log they would
// retain the other partitions' records for as long as the move is interrupted.

const (
	// unusedPartitionID is above every ID that a membership allocates.
	unusedPartitionID placement.PartitionID = math.MaxUint16
	// maxUnsyncedRestoreBytes bounds the records of a stopped log that another partition's sync can queue behind.
	maxUnsyncedRestoreBytes = 1 << 20
)

func (d *Directory) getStoppedLogPath(id placement.PartitionID) string {
	return d.GetStoreDirectory(id) + ".stopped-log"
}

func serializeStoppedLog(records *[][]byte) func(*codec.Coder) {
	return func(c *codec.Coder) {
		codec.Slice(c, records, func(c *codec.Coder, record *[]byte) { codec.Bytes(c, record) })
	}
}

func (d *Directory) writeStoppedLog(id placement.PartitionID, records [][]byte) error {
	return diskfile.Write(d.GetFileSystem(), d.getStoppedLogPath(id), formats.StoppedLog, serializeStoppedLog(&records))
}

// ReadStoppedLog returns no records if the file is missing or damaged, and the replica is then a new incarnation. An
// unreadable file may be intact, so it is an error unless CheckRedundancy succeeds.
func (d *Directory) ReadStoppedLog(id placement.PartitionID) (records [][]byte, err error) {
	_, err = diskfile.Read(d.GetFileSystem(), d.getStoppedLogPath(id), formats.StoppedLog, serializeStoppedLog(&records))
	if !errors.Is(err, diskfile.ErrDamaged) || errors.Is(err, diskfile.ErrUnreadable) && d.CheckRedundancy([]placement.PartitionID{id}) != nil {
		return records, err
	}
	d.Logger.Warn("deleting the damaged log of a stopped replica", "partition", id, "error", err)
	return nil, d.deleteStoppedLog(id)
}

func (d *Directory) deleteStoppedLog(id placement.PartitionID) error {
	if err := d.deleteFile(d.getStoppedLogPath(id)); err != nil {
		return err
	}
	return d.deleteFile(d.getCopyMarkerPath(id))
}

// deleteFile durably deletes a file of diskfile.Write in the data directory.
func (d *Directory) deleteFile(path string) error {
	fileSystem := d.GetFileSystem()
	return errors.Join(fileSystem.RemoveAll(path), fileSystem.RemoveAll(path+".tmp"), diskfile.SyncDirectory(fileSystem, d.Path))
}

// syncLog returns once every appended record is synced, and its callback has run.
func (d *Directory) syncLog() error { return d.appendDropRecord(unusedPartitionID) }

// SaveStoppedLog copies the records that the shared log has of a partition whose replica does not run.
func (d *Directory) SaveStoppedLog(id placement.PartitionID) error {
	if _, hasRecords := d.records[id]; !hasRecords {
		return nil
	}
	if _, err := d.GetFileSystem().Stat(d.getStoppedLogPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err // An existing file is complete, and the records may be those of an interrupted RestoreStoppedLog.
	}
	if err := d.syncLog(); err != nil {
		return err
	}
	records, err := d.Log.ReadRecords(uint16(id))
	if err != nil || len(records) == 0 {
		return err
	}
	return d.writeStoppedLog(id, records)
}

// RestoreStoppedLog moves a stopped log, if there is one, into the shared log for TakeRecords. It deletes the file
// before the replica can add a record, so after a crash it starts again.
func (d *Directory) RestoreStoppedLog(id placement.PartitionID) (isRestored bool, err error) {
	records, err := d.ReadStoppedLog(id)
	if err != nil || len(records) == 0 {
		return false, err
	}
	if err := d.DropRecords(id); err != nil {
		return false, err
	}
	unsyncedBytes := 0
	for index, record := range records {
		d.records[id] = append(d.records[id], replica.Record{Offset: replica.LogOffset(d.Log.Append(uint16(id), record, nil)), Data: record})
		if unsyncedBytes += len(record); unsyncedBytes >= maxUnsyncedRestoreBytes || index == len(records)-1 {
			if unsyncedBytes, err = 0, d.syncLog(); err != nil {
				return false, err
			}
		}
	}
	return true, d.deleteStoppedLog(id)
}
