package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// measureDirectory returns the bytes of the files below directory.
func measureDirectory(t *testing.T, disk *disktest.Disk, directory string) (byteCount int64) {
	names, err := disk.List(directory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		info, err := disk.Stat(disk.PathJoin(directory, name))
		if testutil.RequireNoError(t, err); info.IsDir() {
			byteCount += measureDirectory(t, disk, disk.PathJoin(directory, name))
		} else {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func buildPebbleStoreOfShortRows(t *testing.T) *disktest.Disk {
	disk := buildPebbleStore(t)
	database, err := pebble.Open(generationPath, &pebble.Options{FS: disk, Logger: fatalLogger{}, DisableWAL: true})
	testutil.RequireNoError(t, err)
	for index := range 50_000 {
		key := fmt.Appendf([]byte{pebbleRowPrefix}, "{show:%d}:seat:%d", index/500, index%500)
		testutil.RequireNoError(t, database.Set(key, binary.AppendUvarint([]byte("held"), 2e12), pebble.NoSync))
	}
	testutil.RequireNoError(t, errors.Join(database.Flush(), database.Close()))
	return disk
}

func TestMeasuredMigrationCoversItsCopy(t *testing.T) {
	disk := buildPebbleStoreOfShortRows(t)
	options := Options{FileSystem: disk, OnFailure: func(err error) { t.Error(err) }}
	measured, err := MeasureMigration(testDirectory, options)
	testutil.RequireNoError(t, errors.Join(err, runUntilFailure(disk, func(Store, []byte) {})))
	if copyBytes := uint64(measureDirectory(t, disk, testDirectory)); measured < copyBytes || measured > copyBytes+copyBytes/5 {
		t.Errorf("MeasureMigration returns %d; expected the %d bytes of the copy, and at most a fifth more", measured, copyBytes)
	}
	if measured, err = MeasureMigration(testDirectory, options); measured != 0 || err != nil {
		t.Errorf("MeasureMigration returns %d and the error %v after the migration; expected 0", measured, err)
	}
}

// The copy is complete before the database is deleted, so its size is the free space that a conversion needs.
func TestConversionOfShortRowsNeedsNoMoreSpaceThanTheirStore(t *testing.T) {
	disk := buildPebbleStoreOfShortRows(t)
	storeBytes := measureDirectory(t, disk, testDirectory)
	testutil.RequireNoError(t, runUntilFailure(disk, func(Store, []byte) {}))
	knownissue.ExpectFailure(t, func() error {
		if copyBytes := measureDirectory(t, disk, testDirectory); copyBytes > storeBytes {
			return fmt.Errorf("the copy takes %d bytes, and the store took %d", copyBytes, storeBytes)
		}
		return nil
	})
}
