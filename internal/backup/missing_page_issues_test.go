package backup

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// countGenerations returns the number of distinct generations in the rows of kind, which is RowPage or RowGarbage.
func (c *testCluster) countGenerations(kind byte) int {
	generations := map[rowformat.Generation]bool{}
	for _, row := range c.listRowDeletions(kind) {
		generations[rowformat.Generation(row.StorageKey[rowformat.SlotPrefixBytes:])] = true
	}
	return len(generations)
}

func TestPagesWrittenAfterTheirStagingRowWasSweptAreFreed(t *testing.T) {
	runInParallel(t)
	c, line := startCluster(t, 1), buildSetLine("seats", "member", pagedMemberCount)
	path := writeInput(t, line)
	c.interruptTransfer(func() bool { return len(c.listRowDeletions(rowformat.RowGarbage)) > 0 }, bindImport(path))
	c.deleteRows(c.listRowDeletions(rowformat.RowGarbage, rowformat.RowPage))
	requireContains(t, c.runExecutable(0, "import", "--input", path), "resuming the import")
	requireEqualLines(t, c.exportLines(""), []string{line})

	knownissue.ExpectFailure(t, func() error {
		// The sweep only lowers both counts, so the garbage rows are counted first.
		garbageCount := c.countGenerations(rowformat.RowGarbage)
		if count := c.countGenerations(rowformat.RowPage); count > 1+garbageCount {
			return fmt.Errorf("the pages have %d generations, for 1 record and %d garbage rows", count, garbageCount)
		}
		return nil
	})
}
