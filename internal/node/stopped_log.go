package node

import (
	"errors"
	"io/fs"
	"math"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// A stopped log is a file with the log records of a replica that a move has stopped. In the shared log they would
// retain the other partitions' records for as long as the move is interrupted.

const (
	stoppedLogFormatVersion = 1
	// unusedPartitionID is above every ID that a membership allocates.
	unusedPartitionID placement.PartitionID = math.MaxUint16
	// maxUnsyncedRestoreBytes bounds the records of a stopped log that another partition's sync can queue behind.
	maxUnsyncedRestoreBytes = 1 << 20
)

func (s *storage) getStoppedLogPath(id placement.PartitionID) string {
	return s.getStoreDirectory(id) + ".stopped-log"
}

func serializeStoppedLog(records *[][]byte) func(*codec.Coder) {
	return func(c *codec.Coder) {
		codec.Slice(c, records, func(c *codec.Coder, record *[]byte) { codec.Bytes(c, record) })
	}
}

func (s *storage) writeStoppedLog(id placement.PartitionID, records [][]byte) error {
	return diskfile.Write(s.host.getFileSystem(), s.getStoppedLogPath(id), stoppedLogFormatVersion, serializeStoppedLog(&records))
}

// readStoppedLog returns no records if the file is missing or damaged, and the replica is then a new incarnation. An
// unreadable file may be intact, so it is an error unless checkRedundancy succeeds.
func (s *storage) readStoppedLog(id placement.PartitionID) (records [][]byte, err error) {
	_, err = diskfile.Read(s.host.getFileSystem(), s.getStoppedLogPath(id), stoppedLogFormatVersion, serializeStoppedLog(&records))
	if !errors.Is(err, diskfile.ErrDamaged) || errors.Is(err, diskfile.ErrUnreadable) && s.checkRedundancy([]placement.PartitionID{id}) != nil {
		return records, err
	}
	s.logger.Warn("deleting the damaged log of a stopped replica", "partition", id, "error", err)
	return nil, s.deleteStoppedLog(id)
}

func (s *storage) deleteStoppedLog(id placement.PartitionID) error {
	if err := s.deleteFile(s.getStoppedLogPath(id)); err != nil {
		return err
	}
	return s.deleteFile(s.getCopyMarkerPath(id))
}

// deleteFile durably deletes a file of diskfile.Write in the data directory.
func (s *storage) deleteFile(path string) error {
	fileSystem := s.host.getFileSystem()
	return errors.Join(fileSystem.RemoveAll(path), fileSystem.RemoveAll(path+".tmp"), diskfile.SyncDirectory(fileSystem, s.directory))
}

// syncLog returns once every appended record is synced, and its callback has run.
func (s *storage) syncLog() error { return s.appendDropRecord(unusedPartitionID) }

// saveStoppedLog copies the records that the shared log has of a partition whose replica does not run.
func (s *storage) saveStoppedLog(id placement.PartitionID) error {
	if _, hasRecords := s.records[id]; !hasRecords {
		return nil
	}
	if _, err := s.host.getFileSystem().Stat(s.getStoppedLogPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err // An existing file is complete, and the records may be those of an interrupted restoreStoppedLog.
	}
	if err := s.syncLog(); err != nil {
		return err
	}
	records, err := s.log.ReadRecords(uint16(id))
	if err != nil || len(records) == 0 {
		return err
	}
	return s.writeStoppedLog(id, records)
}

// restoreStoppedLog moves a stopped log, if there is one, into the shared log for takeRecords. It deletes the file
// before the replica can add a record, so after a crash it starts again.
func (s *storage) restoreStoppedLog(id placement.PartitionID) (isRestored bool, err error) {
	records, err := s.readStoppedLog(id)
	if err != nil || len(records) == 0 {
		return false, err
	}
	if err := s.dropRecords(id); err != nil {
		return false, err
	}
	unsyncedBytes := 0
	for index, record := range records {
		s.records[id] = append(s.records[id], replica.Record{Offset: replica.LogOffset(s.log.Append(uint16(id), record, nil)), Data: record})
		if unsyncedBytes += len(record); unsyncedBytes >= maxUnsyncedRestoreBytes || index == len(records)-1 {
			if unsyncedBytes, err = 0, s.syncLog(); err != nil {
				return false, err
			}
		}
	}
	return true, s.deleteStoppedLog(id)
}
