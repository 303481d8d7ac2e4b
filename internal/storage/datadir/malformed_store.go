package datadir

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// This file handles a store that has failed with store.ErrMalformedRow, and that no majority can replace yet.

// retriedFileName is an empty file in a store that has been opened again after that error.
const retriedFileName = "malformed-retried"

// recordMalformedRetry returns nil if the store may be opened again, since a page that was malformed only in memory is intact
// on disk. It returns cause instead if the previous failure was retried.
func (d *Directory) recordMalformedRetry(id placement.PartitionID, cause error) error {
	fileSystem, path := d.GetFileSystem(), filepath.Join(d.GetStoreDirectory(id), retriedFileName)
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, cause)
	}
	return diskfile.Replace(fileSystem, path, nil)
}

// QuarantineMalformedStore quarantines a store for which OpenMachine has returned cause. It returns an error that wraps cause
// unless CheckRedundancy succeeds.
func (d *Directory) QuarantineMalformedStore(id placement.PartitionID, cause error) error {
	return d.quarantineDirectory(d.GetStoreDirectory(id), cause)
}
