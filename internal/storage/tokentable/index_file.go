package tokentable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

const (
	indexFilePrefix = "index-"
	// A page is sorted entries, zeros for the unused ones, and a CRC-32C.
	pageSize       = 2 << 10
	checksumOffset = pageSize - crc32.Size
	entriesPerPage = checksumOffset / entrySize
)

// shardFile holds the evicted entries of a shard. It is never synced, because Open deletes it and builds a new index.
type shardFile struct {
	fileSystem vfs.FS
	directory  string
	shardIndex int
	// lastEntries has the last entry of each page. The file exists only if there is one.
	lastEntries []entry
	// writeCount seeds the checksums, so that a page of another write is never accepted.
	writeCount uint32
}

func (f *shardFile) getPath() string {
	return f.fileSystem.PathJoin(f.directory, fmt.Sprintf("%s%d", indexFilePrefix, f.shardIndex))
}

func (f *shardFile) computeChecksum(page []byte, writeCount uint32) uint32 {
	return crc32.Update(writeCount<<shardBits|uint32(f.shardIndex), diskfile.ChecksumTable, page[:checksumOffset])
}

// readPages visits the entries of the pages in [startIndex, endIndex), in order. Its errors wrap no cause,
// which the store would take for damage, although a restart repairs the file.
func (f *shardFile) readPages(startIndex, endIndex int, visit func(entry)) error {
	if startIndex >= endIndex {
		return nil
	}
	data := make([]byte, (endIndex-startIndex)*pageSize)
	if err := readFile(f.fileSystem, f.getPath(), data, uint64(startIndex)*pageSize); err != nil {
		return errors.New(err.Error())
	}
	for page := range slices.Chunk(data, pageSize) {
		if binary.LittleEndian.Uint32(page[checksumOffset:]) != f.computeChecksum(page, f.writeCount) {
			return fmt.Errorf("%s has a checksum mismatch in pages %d to %d", f.getPath(), startIndex, endIndex-1)
		}
		for entryIndex := range entriesPerPage {
			if e := entry(binary.LittleEndian.Uint64(page[entryIndex*entrySize:])); e != 0 {
				visit(e)
			}
		}
	}
	return nil
}

// appendGroups appends the groups of the entries with fingerprint.
func (f *shardFile) appendGroups(numbers []groupNumber, fingerprint entry) ([]groupNumber, error) {
	firstIndex, _ := slices.BinarySearch(f.lastEntries, fingerprint)
	lastIndex, _ := slices.BinarySearch(f.lastEntries, fingerprint|groupMask)
	err := f.readPages(firstIndex, min(lastIndex+1, len(f.lastEntries)), func(e entry) {
		if e&^groupMask == fingerprint {
			numbers = append(numbers, groupNumber(e&groupMask))
		}
	})
	return numbers, err
}

// rewriteEntries replaces the entries by the result of update, which must be sorted.
func (f *shardFile) rewriteEntries(update func([]entry) []entry) error {
	entries := make([]entry, 0, len(f.lastEntries)*entriesPerPage)
	if err := f.readPages(0, len(f.lastEntries), func(e entry) { entries = append(entries, e) }); err != nil {
		return err
	}
	if entries = update(entries); len(entries) == 0 {
		f.lastEntries = nil
		return f.fileSystem.Remove(f.getPath())
	}
	pageCount := (len(entries) + entriesPerPage - 1) / entriesPerPage
	data, lastEntries := make([]byte, pageCount*pageSize), make([]entry, 0, pageCount)
	for pageEntries := range slices.Chunk(entries, entriesPerPage) {
		page := data[len(lastEntries)*pageSize:]
		for entryIndex, e := range pageEntries {
			binary.LittleEndian.PutUint64(page[entryIndex*entrySize:], uint64(e))
		}
		binary.LittleEndian.PutUint32(page[checksumOffset:], f.computeChecksum(page, f.writeCount+1))
		lastEntries = append(lastEntries, pageEntries[len(pageEntries)-1])
	}
	file, err := f.fileSystem.OpenReadWrite(f.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, file.Close()); err == nil {
		f.lastEntries, f.writeCount = lastEntries, f.writeCount+1
	}
	return err
}

// mergeEntries returns the distinct elements of two sorted slices, in order.
func mergeEntries(first, second []entry) []entry {
	merged := make([]entry, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		if first[0] > second[0] {
			first, second = second, first
		}
		merged, first = append(merged, first[0]), first[1:]
	}
	return slices.Compact(append(append(merged, first...), second...))
}

// evictShards moves the entries of one shard after another to their files, until the index has at most limitBytes.
func (x *index) evictShards(limitBytes int64) (err error) {
	for remainingCount := len(x.shards); remainingCount > 0 && err == nil && x.sizeBytes.Load() > limitBytes; remainingCount-- {
		err = x.evictShard(int(x.evictionCount.Add(1) % uint32(len(x.shards))))
	}
	return err
}

func (x *index) evictShard(shardIndex int) error {
	s := &x.shards[shardIndex]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entryCount > 0 {
		if s.file == nil {
			s.file = &shardFile{fileSystem: x.fileSystem, directory: x.directory, shardIndex: shardIndex}
		}
		evicted := slices.DeleteFunc(slices.Clone(s.entries), func(e entry) bool { return e == 0 })
		slices.Sort(evicted)
		if err := s.file.rewriteEntries(func(stored []entry) []entry { return mergeEntries(stored, evicted) }); err != nil {
			return err
		}
	}
	x.freeShard(s)
	return nil
}
