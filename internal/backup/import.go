package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// ImportCounts counts the entries of a source.
type ImportCounts struct {
	ImportedCount int64
	// ExpiredCount is the number of keys without refunds that were past their deadline.
	ExpiredCount int64
	// RejectedCount is the number of entries that the import listed.
	RejectedCount int64
}

// ImportOptions configure Import.
type ImportOptions struct {
	Options
	// Overwrites lets the import replace keys that exist with another value or deadline.
	Overwrites bool
	StaleKeys  StaleKeyPolicy
	// Continues, unless empty, is the ID of an unfinished import of the same source at another location.
	Continues string
	// Rejections receives a line for each entry that cannot be imported, and for each key that prevents the import.
	Rejections io.Writer
}

type sourceDescription struct {
	// location is the path or the address. It is empty for a pipe, which only its content identifies.
	location string
	// isDatabase is set if two sources at the location are the same one even if they share no key.
	isDatabase  bool
	totalAmount int64
	unit        string
}

// Source is the input of an import.
type Source interface {
	io.Closer
	describeSource() sourceDescription
	// readEntries passes each entry to sink. It is called once.
	readEntries(ctx context.Context, c *cluster, sink *importSink) error
	// checkUnchanged returns an error unless the source still has exactly the keys that readEntries stored in rows.
	checkUnchanged(ctx context.Context, c *cluster, rows *spool) error
}

// importSink counts the entries of a source, and stores its keys in a spool.
type importSink struct {
	ImportCounts
	rows            *spool
	nowMilliseconds int64
	rejections      io.Writer
	// rejectedNames has those that invalid lines name.
	rejectedNames nameSet
	// hasRejectedObject is set if an invalid line has a part of a JSON object, and so may be any key.
	hasRejectedObject bool
	// hasUnidentifiedLine is set if such a line does not prove which key it has. laterNames has those of the valid lines after the last one.
	hasUnidentifiedLine bool
	laterNames          nameSet
	// bar counts in the unit of the sourceDescription.
	bar *progress.Bar
}

// addKey stores row, which is the encoding of key.
func (s *importSink) addKey(key rowformat.Key, row rowformat.Row) error {
	if isObsolete(key, s.nowMilliseconds) {
		s.ExpiredCount++
	} else {
		s.ImportedCount++
	}
	return s.rows.addRow(row)
}

// rejectEntry lists and counts an entry that cannot be imported.
func (s *importSink) rejectEntry(location string, reason error) error {
	s.RejectedCount++
	return listEntry(s.rejections, location, reason)
}

func listEntry(output io.Writer, location string, reason error) error {
	_, err := fmt.Fprintf(output, "%s: %v\n", location, reason)
	return err
}

func formatKeyLocation[Name string | []byte](name Name) string {
	return fmt.Sprintf("key %.256q", name)
}

// Import reads all of source, stores its keys, and then checks that source has not changed. It
// resumes an interrupted import of the same keys.
func Import(ctx context.Context, options ImportOptions, source Source) (ImportCounts, error) {
	counts, err := runImport(ctx, options, source)
	if errors.Is(err, command.ErrRunSuperseded) {
		err = errors.New("another import of this source has started meanwhile, or one with some of its keys; this one has stopped")
	}
	return counts, err
}

func runImport(ctx context.Context, options ImportOptions, source Source) (ImportCounts, error) {
	c, err := connectCluster(ctx, options.Options)
	if err == nil {
		_, err = c.checkNoRestore(ctx)
	}
	if err == nil {
		err = c.checkNoFollowing(ctx)
	}
	if err != nil {
		return ImportCounts{}, err
	}
	file, err := createTemporaryFile(0)
	if err != nil {
		return ImportCounts{}, err
	}
	defer func() { _ = file.Close() }()
	rows := &spool{file: file, maxRunCost: cmp.Or(options.runCost, defaultRunCost)}
	counts, err := readSource(ctx, c, source, &importSink{rows: rows, rejections: options.Rejections})
	if err != nil {
		return ImportCounts{}, fmt.Errorf("no key was imported: %w", err)
	}
	plan, err := planImport(rows)
	if err != nil {
		return ImportCounts{}, err
	}
	if err = runImportJob(ctx, c, options, source, plan, true); errors.Is(err, command.ErrPagesNotStaged) {
		fmt.Fprintln(c.Progress, "the import starts anew, because the cluster has freed its staged pages, as after clocks that were days ahead")
		err = runImportJob(ctx, c, options, source, plan, false)
	}
	if err != nil {
		return ImportCounts{}, err
	}
	return counts, nil
}

// runImportJob starts a job for plan, or resumes one if mayResume, and runs it.
func runImportJob(ctx context.Context, c *cluster, options ImportOptions, source Source, plan *importPlan, mayResume bool) error {
	j, isResumed, err := startImportJob(ctx, c, options, source.describeSource(), plan, mayResume)
	if err != nil {
		return fmt.Errorf("no key was imported: %w", err)
	}
	// After a conflict the job ends too, so that the next import writes every key again.
	if err = writeSource(ctx, c, options, source, plan, j, isResumed); err == nil || errors.Is(err, errLaterHolds) || errors.Is(err, errKeysDiffer) {
		err = errors.Join(err, finishImportJob(ctx, c, j))
	}
	return err
}

// writeSource stores the keys of plan, and then checks the source and the cluster.
func writeSource(ctx context.Context, c *cluster, options ImportOptions, source Source, plan *importPlan, j *job, isResumed bool) error {
	var built builtCollections
	defer func() { _ = built.closeFiles() }()
	if plan.hasCollections {
		if err := built.buildRows(plan.rows, j); err != nil {
			return err
		}
	}
	if err := plan.newLoad(c, j, &built, options.Overwrites).writeAllRows(ctx); errors.Is(err, errKeysKept) {
		return reportKeptKeys(ctx, c, options, plan, j)
	} else if err != nil {
		return fmt.Errorf("the import is unfinished; run the same command again to resume it: %w", err)
	}
	if err := source.checkUnchanged(ctx, c, plan.rows); err != nil {
		return fmt.Errorf("the imported keys may differ from the source's; stop its writers, and run the same command again: %w", err)
	}
	return checkResult(ctx, c, options, plan, isResumed)
}

// readSource does not wait for source after ctx ends, because a read of a pipe cannot be canceled.
func readSource(ctx context.Context, c *cluster, source Source, sink *importSink) (counts ImportCounts, err error) {
	if err := c.readClock(ctx); err != nil {
		return counts, err
	}
	description := source.describeSource()
	sink.nowMilliseconds, sink.bar = c.target.Time.UnixMilli(), progress.StartBar(c.Progress, "read", description.totalAmount, description.unit)
	defer func() { sink.bar.Finish(err) }()
	result := make(chan error, 1)
	go func() { result <- source.readEntries(ctx, c, sink) }()
	select {
	case <-ctx.Done():
		return counts, context.Cause(ctx)
	case err = <-result:
	}
	if err == nil {
		err = sink.rows.flushRun()
	}
	if err == nil {
		err = sink.rejectDependentKeys()
	}
	return sink.ImportCounts, err
}
