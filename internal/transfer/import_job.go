package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
)

const (
	// latestImportRow holds the job name of the import that started last.
	latestImportRow = "import:latest"
	// namesPerPage is the number of hashes of a nameSet in one job row, which fill one proposal.
	namesPerPage  = 16 << 10
	nameHashBytes = 8
)

// startImportJob returns the unfinished job that imports the same keys. If there is none, it checks the cluster's
// keys, and stores a new job.
func startImportJob(ctx context.Context, c *cluster, options ImportOptions, source sourceDescription, plan *importPlan) (*job, error) {
	previous, earlierNames, err := findPreviousImport(ctx, c, source, plan)
	if err != nil {
		return nil, err
	}
	if !previous.IsFinished && previous.Progress.Checksum == plan.checksum && !previous.isExpired() {
		fmt.Fprintf(c.Progress, "resuming the import that began at %s\n", previous.StartTime.Format(time.RFC3339))
		return previous, checkLaterHolds(ctx, c, options, plan, 0)
	}
	check := targetCheck{cluster: c, options: options, plan: plan, earlierNames: earlierNames}
	if err := check.prepareCluster(ctx); err != nil {
		return nil, err
	}
	j := c.newJob(previous.name, jobProgress{Checksum: plan.checksum})
	rows := []command.Row{j.newRow(latestImportRow, []byte(j.name))}
	for page := range slices.Chunk([]uint64(plan.names), namesPerPage) {
		content, _ := binary.Append(nil, binary.LittleEndian, page) // It fails only for a type without a fixed size.
		rows = append(rows, j.newRow(j.getPageName(j.Progress.NamePageCount), content))
		j.Progress.NamePageCount++
	}
	if err := c.writeRows(ctx, rand.Text(), rows); err != nil {
		return nil, err
	}
	// The write ID admits one successor of previous. Two would each apply the refunds of an expired key.
	if err := j.saveStateOnce(ctx, c, j.name+"/"+previous.getID()); errors.Is(err, admin.ErrInvalid) {
		return nil, errors.Join(errors.New("another import of this source has started meanwhile"), j.deleteNames(ctx, c))
	} else if err != nil {
		return nil, err
	}
	return j, previous.deleteNames(ctx, c)
}

// findPreviousImport returns the job that an import of plan succeeds or resumes. If that is an unfinished import of
// the same source, it also returns the names of that import's keys. A source that has moved, as after a failover
// or a renaming, is recognized by a key that it shares with the latest import.
func findPreviousImport(ctx context.Context, c *cluster, source sourceDescription, plan *importPlan) (*job, nameSet, error) {
	local, names, err := loadImportJob(ctx, c, fmt.Sprintf("import:%.16x", sha256.Sum256([]byte(cmp.Or(source.location, plan.checksum)))), plan)
	if err != nil || !local.IsFinished && source.isDatabase || slices.ContainsFunc(names, plan.names.hasHash) {
		return local, names, err
	}
	latestName, err := c.readJobRow(ctx, latestImportRow)
	if err != nil || latestName == nil || string(latestName) == local.name {
		return local, nil, err
	}
	latest, names, err := loadImportJob(ctx, c, string(latestName), plan)
	if err != nil || slices.ContainsFunc(names, plan.names.hasHash) {
		return latest, names, err
	}
	return local, nil, nil
}

// loadImportJob returns a job, and the names of its keys if it is unfinished.
func loadImportJob(ctx context.Context, c *cluster, name string, plan *importPlan) (*job, nameSet, error) {
	j, err := c.loadJob(ctx, name)
	switch {
	case err != nil || j.IsFinished:
		return j, nil, err
	case j.Progress.Checksum == plan.checksum:
		return j, plan.names, nil
	}
	pages := make([][]uint64, j.Progress.NamePageCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSegments)
	for index := range pages {
		group.Go(func() error {
			content, err := c.readJobRow(ctx, j.getPageName(index))
			if pages[index] = make([]uint64, len(content)/nameHashBytes); err == nil {
				_, err = binary.Decode(content, binary.LittleEndian, pages[index])
			}
			return err
		})
	}
	err = group.Wait()
	return j, slices.Concat(pages...), err
}

func finishImportJob(ctx context.Context, c *cluster, j *job) error {
	finished := *j
	finished.IsFinished, finished.Progress = true, jobProgress{}
	if err := finished.saveState(ctx, c); err != nil {
		return err
	}
	return j.deleteNames(ctx, c)
}

func (j *job) getPageName(index int) string {
	return fmt.Sprintf("import-names:%s/%d", j.getID(), index)
}

func (j *job) deleteNames(ctx context.Context, c *cluster) error {
	deletions := make([]command.Row, j.Progress.NamePageCount)
	for index := range deletions {
		deletions[index].StorageKey = j.newRow(j.getPageName(index), nil).StorageKey
	}
	return c.writeRows(ctx, rand.Text(), deletions)
}
