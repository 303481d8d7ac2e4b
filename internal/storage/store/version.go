package store

import (
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// checkPebbleVersion refuses a database that a later Pebble wrote, because the error of pebble.Open does not
// tell that from damage. It leaves every other defect to pebble.Open.
func checkPebbleVersion(fileSystem vfs.FS, directory string) error {
	marker, _ := atomicfs.ReadMarker(fileSystem, directory, "format-version")
	if version, _ := strconv.ParseUint(marker, 10, 64); version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("%w: %s has Pebble format version %d; this binary reads up to version %d", ErrVersion, directory, version, uint64(pebble.FormatNewest))
	}
	return nil
}
