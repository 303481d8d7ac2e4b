package backup

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// An unfinished import keeps two hashes of each key in pages, which are job rows: that of its name, and Key.HashContent.

const (
	// hashesPerPage is the number of hashes in one page, which fill one proposal.
	hashesPerPage = 16 << 10
	hashBytes     = 8
	// maxPendingPages bounds the pages that are held in memory for one write.
	maxPendingPages = 128
)

func (j *job) getPageName(index int) string {
	return fmt.Sprintf("import-names:%s/%d", j.getID(), index)
}

func (j *job) countPages() int { return j.Progress.NamePageCount + j.Progress.ContentPageCount }

// writePages stores the pages of plan and of inheritedContents, and counts them in j. It also lists j under openImportPrefix.
func (j *job) writePages(ctx context.Context, c *cluster, plan *importPlan, inheritedContents []uint64) (err error) {
	rows := []rowformat.Row{rowformat.NewJobRow(openImportPrefix+j.name, []byte(j.name), j.StartTime.Add(admin.JobLifetime).UnixMilli())}
	flushRows := func() {
		if err == nil {
			err = c.writeRows(ctx, j.fence, rand.Text(), rows)
		}
		rows = nil
	}
	addPage := func(hashes []uint64, pageCount *int) {
		if rows = append(rows, j.addPage(hashes, pageCount)); len(rows) == maxPendingPages {
			flushRows()
		}
	}
	for page := range slices.Chunk([]uint64(plan.names), hashesPerPage) {
		addPage(page, &j.Progress.NamePageCount)
	}
	for page := range slices.Chunk(inheritedContents, hashesPerPage) {
		addPage(page, &j.Progress.ContentPageCount)
	}
	var contents []uint64
	for segment := 0; segment < segmentCount && err == nil; segment++ {
		err = plan.rows.scanKeys(segment, func(key rowformat.Key, _ rowformat.Row) error {
			if contents = append(contents, key.HashContent()); len(contents) == hashesPerPage {
				addPage(contents, &j.Progress.ContentPageCount)
				contents = contents[:0]
			}
			return err
		})
	}
	addPage(contents, &j.Progress.ContentPageCount)
	flushRows()
	return err
}

// writeNamePages stores the pages of a following import, whose content pages have copiedNames.
func (j *job) writeNamePages(ctx context.Context, c *cluster, names nameSet, copiedNames []uint64) error {
	var rows []rowformat.Row
	for page := range slices.Chunk([]uint64(names), hashesPerPage) {
		rows = append(rows, j.addPage(page, &j.Progress.NamePageCount))
	}
	for page := range slices.Chunk(copiedNames, hashesPerPage) {
		rows = append(rows, j.addPage(page, &j.Progress.ContentPageCount))
	}
	return c.writeRows(ctx, j.fence, rand.Text(), rows)
}

// addPage returns the row of the next page, and increments pageCount, which is a field of j.
func (j *job) addPage(hashes []uint64, pageCount *int) rowformat.Row {
	content, _ := binary.Append(nil, binary.LittleEndian, hashes) // It fails only for a type without a fixed size.
	row := j.newRow(j.getPageName(j.countPages()), content)
	*pageCount++
	return row
}

// readPages returns the sorted hashes in pageCount pages from firstIndex.
func (j *job) readPages(ctx context.Context, c *cluster, firstIndex, pageCount int) (nameSet, error) {
	pages := make([][]uint64, pageCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSegments)
	for index := range pages {
		group.Go(func() error {
			content, err := c.readJobRow(ctx, j.getPageName(firstIndex+index))
			if pages[index] = make([]uint64, len(content)/hashBytes); err == nil {
				_, err = binary.Decode(content, binary.LittleEndian, pages[index])
			}
			return err
		})
	}
	err := group.Wait()
	hashes := slices.Concat(pages...)
	slices.Sort(hashes)
	return hashes, err
}

// deletePages needs no fence, because no other job has pages with these names.
func (j *job) deletePages(ctx context.Context, c *cluster) error {
	deletions := make([]rowformat.Row, j.countPages())
	for index := range deletions {
		deletions[index] = newJobRowDeletion(j.getPageName(index))
	}
	return c.writeRows(ctx, command.Fence{}, rand.Text(), deletions)
}
