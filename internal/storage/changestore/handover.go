package changestore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// This file copies the logs of a node that leaves the cluster to one that stays. They are read there like its own, until they expire.

// fileHeader precedes each file of a stream. The last one is zero.
type fileHeader struct {
	Partition   slotmap.PartitionID
	Origin      uint64
	FirstNumber uint64
	After       order.Position
	IsRunStart  bool
	ByteCount   int64
}

// WriteLogs writes the files of all logs that have no Writer, for ReadLogs.
func (s *Store) WriteLogs(output io.Writer) error {
	for _, key := range s.listKeys() {
		log := s.copyLog(key)
		if log.hasWriter || len(log.segments) == 0 {
			continue
		}
		// The origin is equal if the copy is repeated.
		origin := cmp.Or(key.origin, xxhash.Sum64String(s.getPath(key, log.segments[len(log.segments)-1]))|1)
		for _, listed := range log.segments {
			if err := s.writeFile(output, s.getPath(key, listed), fileHeader{key.partition, origin, listed.firstNumber, listed.after, listed.isRunStart, 0}); err != nil {
				return err
			}
		}
	}
	return binary.Write(output, binary.BigEndian, fileHeader{})
}

func (s *Store) writeFile(output io.Writer, path string, header fileHeader) error {
	file, err := s.options.FileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) { // It has expired. A reader notices a missing segment by the numbers of the blocks.
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	if err != nil {
		return err
	}
	header.ByteCount = info.Size()
	if err := binary.Write(output, binary.BigEndian, header); err != nil {
		return err
	}
	_, err = io.CopyN(output, file, header.ByteCount)
	return err
}

// ReadLogs stores the files of another node's WriteLogs durably. Their retention starts again.
func (s *Store) ReadLogs(input io.Reader) error {
	for received := map[logKey]bool{}; ; {
		var header fileHeader
		if err := binary.Read(input, binary.BigEndian, &header); err != nil {
			return err
		}
		if header.Origin == 0 {
			for key := range received {
				if err := cmp.Or(diskfile.SyncDirectory(s.options.FileSystem, s.getDirectory(key)), s.listSegments(key)); err != nil {
					return err
				}
			}
			return nil
		}
		if s.isDiskFull() {
			return fmt.Errorf("the disk of %s is almost full", s.options.Directory)
		}
		key := logKey{header.Partition, header.Origin}
		received[key] = true
		if err := s.readFile(input, key, header); err != nil {
			return err
		}
	}
}

func (s *Store) readFile(input io.Reader, key logKey, header fileHeader) error {
	if err := diskfile.CreateDirectory(s.options.FileSystem, s.getDirectory(key)); err != nil {
		return err
	}
	file, err := s.options.FileSystem.Create(s.getPath(key, segment{firstNumber: header.FirstNumber, after: header.After, isRunStart: header.IsRunStart}), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, input, header.ByteCount)
	return cmp.Or(err, file.SyncData(), file.Close())
}
