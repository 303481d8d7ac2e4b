package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// buildPebbleStore is buildFlushedStore in the format of the releases. Other packages open the releases' own files.
func buildPebbleStore(t *testing.T) *disktest.Disk {
	disk := disktest.New(1)
	database, err := pebble.Open(generationPath, &pebble.Options{FS: disk, Logger: fatalLogger{}, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true})
	testutil.RequireNoError(t, err)
	for version := byte(1); version <= 2; version++ {
		for index := range rowCount {
			testutil.RequireNoError(t, database.Set(append([]byte{pebbleRowPrefix}, formatKey(index)...), bytes.Repeat([]byte{version}, 40), pebble.NoSync))
		}
		testutil.RequireNoError(t, errors.Join(database.Set([]byte{pebbleHeaderKey}, []byte{version, version}, pebble.NoSync), database.Flush()))
	}
	fields := []byte{1, 1, 2} // the version, the generation and the batch count
	state := append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(fields, diskfile.ChecksumTable)), fields...)
	testutil.RequireNoError(t, errors.Join(database.Close(), diskfile.Replace(disk, testDirectory+"/"+stateFileName, state)))
	return disk.Clone(100)
}

func TestFault01PowerLossAtEveryStepOfMigrationKeepsTheRows(t *testing.T) {
	disk := buildPebbleStore(t)
	images := make(chan *disktest.Disk, 4096)
	disk.SetHook(func(errorfs.Op) error {
		for _, unsyncedPercent := range []int{0, 50, 100} {
			images <- disk.Clone(unsyncedPercent)
		}
		return nil
	})
	testutil.RequireNoError(t, scanFlushedStore(t, disk, defaultCacheBytes))
	for range len(images) {
		image := <-images
		testutil.RequireNoError(t, scanFlushedStore(t, image, defaultCacheBytes))
		if paths := image.ListFiles(t, generationPath, ""); len(paths) != 1 {
			t.Fatalf("the migration left the files %q", paths)
		}
	}
}

func TestFault05FullDiskAtEveryStepOfMigrationKeepsTheRows(t *testing.T) {
	original := buildPebbleStore(t)
	for failingStep, hasFailed := int64(1), true; hasFailed; failingStep++ {
		disk := original.Clone(100)
		step := failStep(disk, failingStep)
		err := scanFlushedStore(t, disk, defaultCacheBytes)
		if hasFailed = step.Load() >= failingStep; hasFailed != errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Fatalf("after the failure of step %d of %d, the error is %v", failingStep, step.Load(), err)
		}
		testutil.RequireNoError(t, scanFlushedStore(t, disk.Clone(100), defaultCacheBytes))
	}
}

func TestFault04DamagedPebbleStoreIsNotMigrated(t *testing.T) {
	disk := buildPebbleStore(t)
	paths := slices.Concat(disk.ListFiles(t, generationPath, ".sst"), disk.ListFiles(t, generationPath, "MANIFEST")[:1])
	requireLossesAreDamage(t, disk, paths)
	for _, path := range paths {
		countDetectedBitFlips(t, disk, path, "Scan", defaultCacheBytes)
	}
}

func TestStoreOfLaterPebbleIsNotDamage(t *testing.T) {
	disk := buildPebbleStore(t)
	marker := disk.ListFiles(t, generationPath, "marker.format-version")[0]
	testutil.RequireNoError(t, disk.Rename(marker, strings.TrimSuffix(marker, path.Ext(marker))+".099"))
	if err := runUntilFailure(disk, nil); !errors.Is(err, ErrVersion) || errors.Is(err, ErrDamaged) {
		t.Fatalf("Open returned %v, expected ErrVersion", err)
	}
}
