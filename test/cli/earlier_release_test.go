package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/upgrade"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// readDataFiles returns the content of the files in a node's data directory, apart from the one with its addresses.
func (d *deployment) readDataFiles(index int) map[string]string {
	contents, directory := map[string]string{}, os.DirFS(filepath.Join(d.directory, siteNames[index]))
	testutil.RequireNoError(d.t, fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == "entry" {
			return err
		}
		content, err := fs.ReadFile(directory, path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func TestNodeThatHasNotJoinedKeepsDataOfEveryRelease(t *testing.T) {
	forEachArchive(t, "testdata/release-[1-3].zip", func(d *deployment) {
		expected := d.readDataFiles(0)
		d.startNodes(0)
		d.expectOutput(1, upgrade.ErrNotJoined.Error(), "status", "--address", d.getAdminAddress(0))
		d.stopNodes(0)
		actual := d.readDataFiles(0)
		for path, content := range expected {
			if actual[path] != content || len(actual) != len(expected) {
				d.t.Fatalf("%s has changed, or the directory has %d files instead of %d", path, len(actual), len(expected))
			}
		}
	})
}

func TestSalvageOpensEarlierReleaseWithoutMajority(t *testing.T) {
	forEachArchive(t, "testdata/release-3.zip", func(d *deployment) {
		d.startNodes(2)
		d.expectOutput(0, "oregon-0 has the data of an earlier release", "backup", "--salvage", "--partial-restore", "--output", "salvaged", "--address", d.getAdminAddress(2))
	})
}
