package tokentable

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The manifest is the rows of kind rowformat.RowTokenManifest. Integers in its keys are big-endian.
//
//	key after the kind                          value
//	segment number                              format version, segmentState
//	segment number, run sequence, chunk index   up to maxChunkSize bytes of a run in memory
const (
	segmentKeySize = 1 + 8
	maxChunkSize   = 4000
)

// segmentState is the durable description of a segment.
type segmentState struct {
	end         int64 // the last deadline
	summary     rowformat.TokenSummary
	fileSize    uint64 // of the durable runs; the file may be longer
	recordCount uint64
}

func (s *segmentState) serializeFields(c *codec.Coder, formatVersion uint8) {
	c.ClusterVersion = uint8(formats.TokenManifest.FindClusterVersion(formatVersion))
	codec.Signed(c, &s.end, 0)
	rowformat.SerializeTokenSummary(c, &s.summary)
	codec.Unsigned(c, &s.fileSize)
	codec.Unsigned(c, &s.recordCount)
}

func (s *segment) buildKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{rowformat.RowTokenManifest}, s.number)
}

func (s *segment) buildWrite() Write {
	formatVersion := formats.TokenManifest.SelectVersion(formats.MinCluster)
	if s.isEstimated { // A later format would state the estimate as exact.
		formatVersion = formats.TokenManifest.SelectVersion(1)
	}
	encoder := codec.NewEncoder([]byte{formatVersion})
	s.serializeFields(encoder, formatVersion)
	return Write{Key: string(s.buildKey()), Value: encoder.GetBytes()}
}

// appendChunkWrites appends the writes that store or delete the rows of a run, if that is in memory.
func (r *run) appendChunkWrites(manifest []Write, isDeleted bool) []Write {
	runKey := binary.BigEndian.AppendUint64(r.segment.buildKey(), r.sequence)
	var chunkIndex uint32
	for chunk := range slices.Chunk(r.data, maxChunkSize) {
		if isDeleted {
			chunk = nil
		}
		manifest = append(manifest, Write{Key: string(binary.BigEndian.AppendUint32(runKey, chunkIndex)), Value: chunk, IsDeleted: isDeleted, IsInsertion: !isDeleted})
		chunkIndex++
	}
	return manifest
}

// ScanFunc visits the rows in [from, to) in key order until visit returns false.
type ScanFunc func(from, to []byte, visit func(key, value []byte) bool) error

// Open returns the table whose manifest scanRows reads, which must be durable, and whose files are in directory.
// It verifies the trailers of the runs; a block is verified when it is read.
func Open(fileSystem vfs.FS, directory string, indexLimitBytes int64, scanRows ScanFunc) (*Table, error) {
	t := New(fileSystem, directory)
	memoryRuns, err := t.loadManifest(scanRows)
	if err == nil {
		err = t.removeUnlistedFiles()
	}
	if err == nil {
		err = t.loadRuns(memoryRuns, indexLimitBytes)
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// loadManifest adds the segments, and returns their runs in memory without fences.
func (t *Table) loadManifest(scanRows ScanFunc) (memoryRuns []*run, err error) {
	var s *segment
	scanErr := scanRows([]byte{rowformat.RowTokenManifest}, []byte{rowformat.RowTokenManifest + 1}, func(key, value []byte) bool {
		if len(key) > segmentKeySize {
			sequence := binary.BigEndian.Uint64(key[segmentKeySize:])
			if len(memoryRuns) == 0 || memoryRuns[len(memoryRuns)-1].sequence != sequence {
				memoryRuns = append(memoryRuns, &run{segment: s, sequence: sequence})
			}
			last := memoryRuns[len(memoryRuns)-1]
			last.data, t.lastSequence = append(last.data, value...), max(t.lastSequence, sequence)
			return true
		}
		if !formats.TokenManifest.IsReadable(value[0]) {
			err = fmt.Errorf("%w: the token table has version %d; %s", diskfile.ErrVersion, value[0], formats.TokenManifest.DescribeReadable())
			return false
		}
		s = t.newSegment(binary.BigEndian.Uint64(key[1:]))
		decoder := codec.NewDecoder(value[1:])
		s.serializeFields(decoder, value[0])
		s.isEstimated = decoder.ClusterVersion < 2
		t.segments[s.end], t.lastSegmentNumber, err = s, s.number, decoder.Finish()
		return err == nil
	})
	return memoryRuns, cmp.Or(scanErr, err)
}

func (t *Table) loadRuns(memoryRuns []*run, indexLimitBytes int64) error {
	load := t.index.startBulkLoad(int(t.countRecords()), indexLimitBytes)
	var buffer []byte
	loadRun := func(r *run, end uint64) error {
		hashes, err := r.loadTrailer(end, &buffer)
		if err != nil {
			return err
		}
		if g := r.segment.getOpenGroup(); g != nil && r.data == nil {
			g.isFrozen = len(g.runs) == maxFileRunsPerGroup || g.getStoredSize()+r.getStoredSize() > fullGroupBytes
		}
		return errors.Join(t.addRun(r, hashes, load.addHashes), t.LimitIndex(indexLimitBytes))
	}
	for _, s := range t.segments {
		for end := s.fileSize; end > 0; {
			r := &run{segment: s, sequence: end}
			if err := loadRun(r, end); err != nil {
				return err
			}
			end = r.fileOffset
		}
		slices.Reverse(s.groups)
		for index, g := range s.groups {
			slices.Reverse(g.runs)
			g.isFrozen = index < len(s.groups)-1 || g.getStoredSize() >= fullGroupBytes
		}
	}
	for _, r := range memoryRuns {
		if err := loadRun(r, uint64(len(r.data))); err != nil {
			return err
		}
	}
	return load.finishLoad()
}

// IsTableFile reports whether name is that of a file which a Table creates and deletes.
func IsTableFile(name string) bool {
	return strings.HasPrefix(name, filePrefix) || strings.HasPrefix(name, indexFilePrefix)
}

func (t *Table) removeUnlistedFiles() error {
	isListed := map[string]bool{}
	for _, s := range t.segments {
		isListed[s.path] = s.fileSize > 0
	}
	names, err := t.fileSystem.List(t.directory)
	for _, name := range names {
		if path := t.fileSystem.PathJoin(t.directory, name); err == nil && IsTableFile(name) && !isListed[path] {
			err = t.fileSystem.Remove(path)
		}
	}
	return err
}
