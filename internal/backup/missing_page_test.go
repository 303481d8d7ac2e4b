package backup

import (
	"crypto/rand"
	"io"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// listRowDeletions returns a deletion for each row of the cluster that has one of kinds.
func (c *testCluster) listRowDeletions(kinds ...byte) (deletions []rowformat.Row) {
	directory := c.t.TempDir()
	manifest, err := CreateBackup(c.t.Context(), c.getOptions(0), directory)
	testutil.RequireNoError(c.t, err)
	stored := &storedBackup{Manifest: manifest, directory: directory}
	for _, listed := range manifest.Files {
		testutil.RequireNoError(c.t, stored.scanFile(listed, func(row rowformat.Row) error {
			if slices.Contains(kinds, row.StorageKey[0]) {
				deletions = append(deletions, rowformat.Row{StorageKey: slices.Clone(row.StorageKey)})
			}
			return nil
		}))
	}
	return deletions
}

func (c *testCluster) deleteRows(deletions []rowformat.Row) {
	target, err := connectCluster(c.t.Context(), c.getOptions(0))
	testutil.RequireNoError(c.t, err)
	testutil.RequireNoError(c.t, target.writeRows(c.t.Context(), command.Fence{}, rand.Text(), deletions))
}

func TestImportStartsAnewAfterItsStagedPagesWereFreed(t *testing.T) {
	runInParallel(t)
	c, line := startCluster(t, 1), buildSetLine("seats", "member", pagedMemberCount)
	path := writeInput(t, line)
	c.interruptTransfer(func() bool { return len(c.listRowDeletions(rowformat.RowPage)) > 0 }, bindImport(path))
	c.deleteRows(c.listRowDeletions(rowformat.RowGarbage, rowformat.RowPage))
	requireContains(t, c.runExecutable(0, "import", "--input", path), "resuming the import", "starts anew")
	requireEqualLines(t, c.exportLines(""), []string{line})
}

func TestCollectionWithoutAPageIsReportedAndNotRestored(t *testing.T) {
	runInParallel(t)
	source, target, directory := startCluster(t, 1), startCluster(t, 1), t.TempDir()
	source.runExecutable(0, "import", "--input", writeInput(t, buildSetLine("{a}incomplete", "member", pagedMemberCount)))
	deletions, intactLine := source.listRowDeletions(rowformat.RowPage)[:1], buildSetLine("{a}intact", "member", pagedMemberCount)
	source.runExecutable(0, "import", "--input", writeInput(t, intactLine))
	source.deleteRows(deletions)
	source.runExecutable(0, "backup", "--output", directory)

	const expected = `lacks pages of 1 collections, which a restore omits: ["{a}incomplete"]`
	_, err := CheckBackup(t.Context(), directory, io.Discard)
	testutil.RequireError(t, err, expected)
	requireContains(t, target.runExecutable(1, "restore", "--input", directory), expected, "all other keys are restored")
	target.waitForPageSweep()
	requireEqualLines(t, target.exportLines(""), []string{intactLine})
}

func TestRestoreResumedAfterItsLastRowReportsOmittedCollection(t *testing.T) {
	runInParallel(t)
	source, target, directory := startCluster(t, 1), startCluster(t, 1), t.TempDir()
	source.runExecutable(0, "import", "--input", writeInput(t, buildSetLine("incomplete", "member", pagedMemberCount)))
	source.deleteRows(source.listRowDeletions(rowformat.RowPage)[:1])
	source.runExecutable(0, "backup", "--output", directory)
	connected, err := connectCluster(t.Context(), target.getOptions(0))
	testutil.RequireNoError(t, err)
	target.cancelBefore(func(recordedRequest) bool {
		j, err := connected.loadJob(t.Context(), restoreJobName)
		return err == nil && j.Progress.IsLoaded
	}, bindRestore(directory))
	requireContains(t, target.runExecutable(1, "restore", "--input", directory), "resuming", `which a restore omits: ["incomplete"]`)
}
