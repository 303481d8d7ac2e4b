package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	importJobPrefix = "import:"
	// openImportPrefix and a job's name form the name of a job row that holds that name while the job can be resumed.
	openImportPrefix = "open-"
)

// earlierImport is the stored job of an import.
type earlierImport struct {
	*job
	// names is empty if the job is finished. contents, set by loadContents, holds the results of Key.HashContent.
	names, contents nameSet
	// sharedCount is the number of names that the present source has too.
	sharedCount int
}

// getImportID returns the argument of --continues.
func (e *earlierImport) getImportID() string { return strings.TrimPrefix(e.name, importJobPrefix) }

func (e *earlierImport) describeImport() string {
	return fmt.Sprintf("the unfinished import %s of %q", e.getImportID(), cmp.Or(e.Progress.Location, "-"))
}

func (e *earlierImport) loadContents(ctx context.Context, c *cluster) (err error) {
	e.contents, err = e.readPages(ctx, c, e.Progress.NamePageCount, e.Progress.ContentPageCount)
	return err
}

// hasStored reports whether key is as the import stored it.
func (e *earlierImport) hasStored(key rowformat.Key) bool {
	return e.names.hasName(key.Name) && e.contents.hasHash(key.HashContent())
}

// startImportJob returns the unfinished job that imports the same keys, if mayResume. If there is none, it checks the cluster's
// keys, and stores a new job. In both cases it first ends the runs that could still write the source's keys.
func startImportJob(ctx context.Context, c *cluster, options ImportOptions, source sourceDescription, plan *importPlan, mayResume bool) (_ *job, isResumed bool, _ error) {
	previous, others, err := findEarlierImports(ctx, c, options.Continues, source, plan)
	if err == nil {
		previous, err = supersedeImport(ctx, c, previous, plan)
	}
	if err != nil {
		return nil, false, err
	}
	check := targetCheck{cluster: c, options: options, plan: plan, fence: previous.fence, listsDifferingKeys: !options.Overwrites, sharingImports: others}
	check.isLocationImported, check.hasFinishedPredecessor = previous.IsFinished && !previous.StartTime.IsZero(), previous.Progress.HasFinishedPredecessor
	for _, other := range others {
		if other, err = supersedeImport(ctx, c, other, plan); err != nil {
			return nil, false, err
		}
		// The share only selects between a refusal and a notice. No key of another source is deleted in either case.
		if other.sharedCount > 0 && 2*other.sharedCount >= len(other.names) {
			check.similarImports = append(check.similarImports, other)
		} else if other.sharedCount > 0 {
			fmt.Fprintf(c.Progress, "%s has %d of this source's keys; it counts as another source, so its other keys stay\n", other.describeImport(), other.sharedCount)
		}
	}
	// A resumed job skips the counters that it has written, to which another import may have refunded since.
	needsRestart := previous.isExpired() || plan.hasRefunds && previous.Progress.IsCheckOutdated
	// It also skips written keys that a newly passed --overwrite must replace. A new job would find its own holds in conflict.
	needsRestart = needsRestart || options.Overwrites && previous.Progress.KeepsDifferingKeys && !plan.hasRefunds
	// Only the check of a new job finds the keys that a finished import has left.
	needsRestart = needsRestart || options.StaleKeys == StaleKeysDelete && previous.Progress.HasFinishedPredecessor
	if mayResume && !previous.IsFinished && previous.Progress.Checksum == plan.checksum && previous.Version == jobVersion && !needsRestart {
		fmt.Fprintf(c.Progress, "resuming the import that began at %s\n", previous.StartTime.Format(time.RFC3339))
		if err := checkResumption(ctx, c, options, plan, previous); err != nil {
			return nil, false, err
		}
		return previous.job, true, excludeOtherImports(ctx, c, previous.job, plan)
	}
	if !previous.IsFinished && (source.isDatabase || previous.sharedCount > 0 || options.Continues != "") {
		check.previous = previous
	}
	if err := check.prepareCluster(ctx); err != nil {
		return nil, false, err
	}
	j := c.newJob(previous.name, jobProgress{
		Checksum: plan.checksum, Slots: plan.slots, Location: source.location, IsCheckOutdated: plan.hasRefunds, KeepsDifferingKeys: !options.Overwrites,
		HasFinishedPredecessor: check.hasFinishedPredecessor,
	})
	j.fence = previous.fence
	if err := replaceImportJob(ctx, c, previous.job, j, plan, check.inheritedContents); err != nil {
		return nil, false, err
	}
	if err := excludeOtherImports(ctx, c, j, plan); err != nil || !plan.hasRefunds {
		return j, false, err
	}
	// Another import may have run between the first check and the storing of j.
	if err := (&targetCheck{cluster: c, options: options, plan: plan}).checkConflicts(ctx); err != nil {
		return nil, false, err
	}
	j.Progress.IsCheckOutdated = false
	return j, false, j.saveState(ctx, c)
}

// excludeOtherImports ends each other import that shares a key with plan, and marks its check as outdated if such a key
// has refunds. j must be stored and have its fence, so that of two imports that start together, at least one finds the other.
func excludeOtherImports(ctx context.Context, c *cluster, j *job, plan *importPlan) error {
	names, err := listOpenImports(ctx, c)
	if err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name []byte) bool { return string(name) == j.name }) {
		other, err := loadImport(ctx, c, string(name), plan)
		if err == nil && other.sharedCount > 0 {
			other, err = supersedeImport(ctx, c, other, plan)
		}
		if err == nil && other.names.countShared(plan.refundingNames) > 0 { // It is 0 if that import has finished meanwhile.
			other.Progress.IsCheckOutdated = true
			err = other.saveState(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func listOpenImports(ctx context.Context, c *cluster) (jobNames [][]byte, _ error) {
	return queryCluster(ctx, c, func(client admin.Client, ctx context.Context) ([][]byte, error) {
		return client.ListJobStates(ctx, openImportPrefix)
	})
}

// findEarlierImports returns the job that an import of plan succeeds or resumes: the one with continuedID, one with
// the same content, or else that of the source's location. others are the remaining unfinished ones that share a key with plan.
func findEarlierImports(ctx context.Context, c *cluster, continuedID string, source sourceDescription, plan *importPlan) (previous *earlierImport, others []*earlierImport, _ error) {
	names := []string{fmt.Sprintf("%s%.16x", importJobPrefix, sha256.Sum256([]byte(cmp.Or(source.location, plan.checksum))))}
	listed, err := listOpenImports(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	if continuedID != "" {
		listed = append(listed, []byte(importJobPrefix+continuedID))
	}
	for _, name := range listed {
		if !slices.Contains(names, string(name)) {
			names = append(names, string(name))
		}
	}
	for _, name := range names {
		loaded, err := loadImport(ctx, c, name, plan)
		if err != nil {
			return nil, nil, err
		}
		isContinued := loaded.getImportID() == continuedID
		if isContinued && loaded.StartTime.IsZero() {
			return nil, nil, fmt.Errorf("the cluster has no import %q to continue", continuedID)
		}
		if previous == nil || isContinued || continuedID == "" && loaded.Progress.Checksum == plan.checksum && previous.Progress.Checksum != plan.checksum {
			previous, loaded = loaded, previous
		}
		if loaded != nil && loaded.sharedCount > 0 {
			others = append(others, loaded)
		}
	}
	return previous, others, nil
}

func loadImport(ctx context.Context, c *cluster, name string, plan *importPlan) (*earlierImport, error) {
	j, err := c.loadJob(ctx, name)
	loaded := &earlierImport{job: j}
	switch {
	case err != nil || j.IsFinished:
	case j.Progress.Checksum == plan.checksum:
		loaded.names = plan.names
	default:
		loaded.names, err = j.readPages(ctx, c, 0, j.Progress.NamePageCount)
	}
	loaded.sharedCount = loaded.names.countShared(plan.names)
	return loaded, err
}

// supersedeImport returns the job of earlier with a new fence, once none of its other runs can write.
func supersedeImport(ctx context.Context, c *cluster, earlier *earlierImport, plan *importPlan) (*earlierImport, error) {
	fence, err := c.acquireFence(ctx, earlier.name, 0, admin.JobLifetime)
	if err != nil {
		return nil, err
	}
	current, err := loadImport(ctx, c, earlier.name, plan)
	if err != nil {
		return nil, err
	}
	current.fence = fence
	return current, current.fenceSlots(ctx, c)
}

// replaceImportJob stores j, and deletes the rows of previous.
func replaceImportJob(ctx context.Context, c *cluster, previous, j *job, plan *importPlan, inheritedContents []uint64) error {
	err := j.writePages(ctx, c, plan, inheritedContents)
	if err == nil {
		err = j.saveState(ctx, c)
	}
	if err == nil {
		return previous.deletePages(ctx, c)
	}
	if errors.Is(err, command.ErrRunSuperseded) { // A stored save would have replied from its token.
		return errors.Join(err, j.deletePages(ctx, c))
	}
	return err
}

func finishImportJob(ctx context.Context, c *cluster, j *job) error {
	if err := j.advanceFence(ctx, c); err != nil {
		return err
	}
	finished := *j
	finished.IsFinished, finished.Progress = true, jobProgress{}
	if err := finished.saveState(ctx, c, newJobRowDeletion(openImportPrefix+j.name)); err != nil {
		return err
	}
	if err := j.deletePages(ctx, c); err != nil {
		return fmt.Errorf("the import has finished, and only the deletion of its records failed: %w", err)
	}
	return nil
}
