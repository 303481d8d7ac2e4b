package tokentable

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newIndexOfFewShards returns an index and hashes that it assigns to four shards, whose files so get many pages.
func newIndexOfFewShards(t *testing.T, fileSystem vfs.FS, hashCount int) (*index, []uint64) {
	x, hashes, random := newIndex(fileSystem, ""), make([]uint64, hashCount), rand.New(rand.NewPCG(1, 1))
	t.Cleanup(x.freeShards)
	x.multiplier = 1
	for hashIndex := range hashes {
		hashes[hashIndex] = random.Uint64() >> (shardBits - 2)
	}
	return x, hashes
}

func checkGroups(t *testing.T, x *index, hashes []uint64, expected ...groupNumber) {
	t.Helper()
	for _, hash := range hashes {
		actual, err := x.findGroups(hash, true)
		if slices.Sort(actual); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("hash %x has the groups %v and the error %v, expected %v", hash, actual, err, expected)
			return
		}
	}
}

func TestEvictedEntriesAreFoundUntilTheirGroupIsRemoved(t *testing.T) {
	const groupCount, groupSize, limitBytes = 20, 1000, 40 << 10
	disk := disktest.New(1)
	x, hashes := newIndexOfFewShards(t, disk, (groupCount+1)*groupSize)
	groups := slices.Collect(slices.Chunk(hashes, groupSize)) // The first stays absent.
	var readers sync.WaitGroup
	for number := groupNumber(1); number <= groupCount; number++ {
		x.insertHashes(groups[number], number)
		readers.Go(func() { checkGroups(t, x, groups[number], number) })
		if err := x.evictShards(limitBytes); err != nil || x.sizeBytes.Load() > limitBytes {
			t.Errorf("the index has %d bytes after the error %v, expected at most %d", x.sizeBytes.Load(), err, limitBytes)
		}
	}
	readers.Wait()
	checkGroups(t, x, groups[0])
	for number := groupNumber(1); number <= groupCount; number++ {
		checkGroups(t, x, groups[number], number)
		testutil.RequireNoError(t, x.removeGroups(func(other groupNumber) bool { return other == number }))
		checkGroups(t, x, groups[number])
	}
	if _, err := x.findGroups(hashes[0], false); err != nil || len(disk.ListFiles(t, "", indexFilePrefix)) > 0 {
		t.Errorf("an empty index has the files %q, and its lookup returns %v", disk.ListFiles(t, "", indexFilePrefix), err)
	}
}

func TestEntriesOfOneHashSpanPages(t *testing.T) {
	x, hashes := newIndexOfFewShards(t, vfs.NewMem(), 8)
	var expected []groupNumber
	for number := groupNumber(1); number <= 2*entriesPerPage+1; number++ {
		x.insertHashes(hashes, number)
		expected = append(expected, number)
	}
	testutil.RequireNoError(t, x.evictShards(0))
	checkGroups(t, x, hashes, expected...)
}

func TestDamagedIndexFileIsNoAbsentToken(t *testing.T) {
	disk := disktest.New(1)
	x, hashes := newIndexOfFewShards(t, disk, 1)
	x.insertHashes(hashes, 1)
	testutil.RequireNoError(t, x.evictShards(0))
	path := disk.ListFiles(t, "", indexFilePrefix)[0]
	outdated := disk.ReadFile(t, path)
	x.insertHashes(hashes, 2)
	testutil.RequireNoError(t, x.evictShards(0))
	corrupted := disk.ReadFile(t, path)
	corrupted[entrySize-1] ^= 1
	for name, content := range map[string][]byte{"outdated": outdated, "corrupted": corrupted, "zeroed": make([]byte, pageSize), "empty": nil} {
		disk.EditFile(t, path, func([]byte) []byte { return content })
		if numbers, err := x.findGroups(hashes[0], true); err == nil {
			t.Errorf("a lookup in the %s file returns the groups %v, expected an error", name, numbers)
		}
	}
}

// Package store discards a store for each of these causes.
func TestFailedReadOfIndexFileIsNoDamage(t *testing.T) {
	for cause, injectFault := range map[error]func(disk *disktest.Disk, path string){
		fs.ErrNotExist:         func(disk *disktest.Disk, path string) { testutil.RequireNoError(t, disk.Remove(path)) },
		io.EOF:                 func(disk *disktest.Disk, path string) { disk.EditFile(t, path, func([]byte) []byte { return nil }) },
		diskfile.ErrUnreadable: func(disk *disktest.Disk, _ string) { disk.FailReads(func(errorfs.Op) bool { return true }) },
	} {
		disk := disktest.New(1)
		x, hashes := newIndexOfFewShards(t, disk, 1)
		x.insertHashes(hashes, 1)
		testutil.RequireNoError(t, x.evictShards(0))
		injectFault(disk, disk.ListFiles(t, "", indexFilePrefix)[0])
		if _, err := x.findGroups(hashes[0], true); err == nil || errors.Is(diskfile.ClassifyReadError(err), cause) {
			t.Errorf("findGroups returned %v, expected an error that does not wrap %q", err, cause)
		}
	}
}
