package datadir

import (
	"archive/zip"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// fixedUsage reports availableBytes of free space.
type fixedUsage struct {
	vfs.FS
	availableBytes uint64
}

func (f fixedUsage) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes}, nil
}

func TestConversionThatDoesNotFitIsRefused(t *testing.T) {
	archive, err := zip.OpenReader("../../../test/cli/testdata/release-3.zip")
	testutil.RequireNoError(t, err)
	defer func() { _ = archive.Close() }()
	files, err := fs.Sub(archive, "milan")
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "milan")
	testutil.RequireNoError(t, os.CopyFS(path, files))
	checkSpace := func(availableBytes uint64) error {
		options := Options{FileSystem: fixedUsage{vfs.Default, availableBytes}, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }}
		return (&Directory{Options: options, Path: path}).CheckMigrationSpace()
	}
	testutil.RequireError(t, checkSpace(100), "and 100 are free; free more, or start the earlier binary")
	testutil.RequireNoError(t, checkSpace(1<<20))
}
