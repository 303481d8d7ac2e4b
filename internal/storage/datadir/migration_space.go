package datadir

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/storage/store"
)

// CheckMigrationSpace returns an error if the free space does not hold the converted copies of all stores of an earlier release.
// It precedes OpenLog, and changes no file. What it cannot measure counts as fitting, since OpenMachine repairs a damaged store.
func (d *Directory) CheckMigrationSpace() error {
	ids, err := d.ListPartitions()
	if err != nil {
		return err
	}
	var neededBytes uint64
	for _, id := range ids {
		byteCount, err := store.MeasureMigration(d.GetStoreDirectory(id), store.Options{FileSystem: d.GetFileSystem(), OnFailure: d.OnFailure})
		if neededBytes += byteCount; err != nil {
			d.Logger.Warn("cannot measure the conversion of a store", "partition", id, "error", err)
		}
	}
	if usage, err := d.GetFileSystem().GetDiskUsage(d.Path); err == nil && usage.AvailBytes < neededBytes {
		return fmt.Errorf("converting the stores in %s needs %d bytes of free space, and %d are free; free more, or start the earlier binary, whose data is unchanged",
			d.Path, neededBytes, usage.AvailBytes)
	}
	return nil
}
