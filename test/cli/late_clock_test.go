package cli

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestUpgradeDelaysDeadlinesByTheLagOfTheFirstRelease(t *testing.T) {
	d := newDeployment(t)
	image, err := zip.OpenReader("testdata/release-1.zip")
	testutil.RequireNoError(t, err)
	defer func() { _ = image.Close() }()
	testutil.RequireNoError(t, os.CopyFS(d.directory, image))
	generation, clockTime, lag := uint64(2), time.Now().UnixNano(), 2*time.Hour
	testutil.RequireNoError(t, diskfile.Write(vfs.Default, filepath.Join(d.directory, siteNames[0], "clock"), formats.LegacyClockFile, func(c *codec.Coder) {
		codec.Unsigned(c, &generation)
		codec.Signed(c, &clockTime, 0)
		codec.Signed(c, &lag, 0)
	}))
	d.startNodes(0, 1, 2)
	d.waitUntilReady(0, 1, 2)
	d.expectReply(1, "EXPIRETIME {%s}expiring", "flushed", "7000007200")
	d.expectReply(1, "SET {%s}new erin EXAT 7000000000; EXPIRETIME {%s}new", "flushed", "7000000000")
	d.expectOutput(0, "7000007200000", "export", "--prefix", "{logged}hold", "--address", d.getAdminAddress(1))
	d.expectOutput(0, "tokyo, milan, oregon", "verify", "--address", d.getAdminAddress(2))

	// The other nodes have stored the lag that only the first one had.
	d.stopNodes(0, 1, 2)
	d.startNodes(1, 2)
	d.expectReply(2, "EXPIRETIME {%s}expiring", "logged", "7000007200")
}
