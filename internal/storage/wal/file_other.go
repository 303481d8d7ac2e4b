//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectIO does nothing, because O_DIRECT is specific to Linux.
func enableDirectIO(segmentHandle) bool { return false }

func openSegmentFile(fileSystem vfs.FS, path string) (segmentHandle, error) {
	return fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}
