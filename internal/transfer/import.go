package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/progress"
)

// defaultWindowCost bounds the rows that an import sorts by slot and writes together, as chunkCost does for a
// chunk. It is about 250,000 small keys, and so 16 for each proposal.
const defaultWindowCost = 96 << 20

// ImportCounts is the result of an import, earlier runs of it included.
type ImportCounts struct {
	ImportedCount int64 `json:"imported_count"`
	// ExpiredCount is the number of keys that were past their deadline, and were written as deletions.
	ExpiredCount int64 `json:"expired_count"`
	// RejectedCount is the number of entries that the import listed.
	RejectedCount int64 `json:"rejected_count"`
}

// sourcePosition is the point from which a Source continues. The zero value is its start.
type sourcePosition struct {
	Shard  int    `json:"shard"`
	Offset uint64 `json:"offset"`
}

type importProgress struct {
	ImportCounts
	Position    sourcePosition `json:"position"`
	WindowCount int            `json:"window_count"`
	// DoneAmount is the work before Position, in the unit of the source's sourceDescription.
	DoneAmount int64 `json:"done_amount"`
}

type sourceDescription struct {
	// identity changes whenever earlier positions lose their meaning.
	identity string
	// isRepeatable is set if the entries after a position are the same in every run.
	isRepeatable bool
	totalAmount  int64
	unit         string
}

// Source is the input of an import.
type Source interface {
	io.Closer
	describeSource() sourceDescription
	// readEntries passes each entry after start to sink, and calls sink.markPosition between entries.
	readEntries(ctx context.Context, start sourcePosition, sink *importSink) error
}

// Import stores the keys of source as SET would, and lists on rejections the entries that it cannot
// take. If an import of the same source was interrupted, it continues that one.
func Import(ctx context.Context, options Options, source Source, rejections io.Writer) (ImportCounts, error) {
	c, err := connectCluster(ctx, options)
	if err != nil {
		return ImportCounts{}, err
	}
	description := source.describeSource()
	j, isResumed, err := loadJob[importProgress](ctx, c, fmt.Sprintf("import:%.16x", sha256.Sum256([]byte(description.identity))))
	if err == nil && !isResumed {
		err = j.saveState(ctx, c)
	}
	if err != nil {
		return ImportCounts{}, err
	}
	if isResumed {
		fmt.Fprintf(c.Progress, "resuming the import that began at %s, after %d keys\n", j.StartTime.Format(time.RFC3339), j.Progress.ImportedCount)
	}
	w := &windowWriter{cluster: c, job: j, id: j.getID(), bar: progress.StartBar(c.Progress, "import", description.totalAmount, description.unit)}
	if !description.isRepeatable {
		w.id = rand.Text()[:16]
	}
	w.bar.AddSkipped(j.Progress.DoneAmount)
	windows := make(chan window)
	sink := &importSink{window: window{progress: j.Progress}, now: j.StartTime.UnixMilli(), rejections: rejections, windows: windows}
	sink.maxCost = cmp.Or(options.windowCost, defaultWindowCost)
	// The source is not waited for after a failure, because a read of a pipe cannot be canceled.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		err := source.readEntries(ctx, sink.progress.Position, sink)
		if err == nil {
			sink.isLast = true
			err = sink.endWindow(ctx)
		}
		if err != nil {
			cancel(err)
		}
	}()
	err = w.writeWindows(ctx, windows)
	if w.bar.Finish(err); err != nil {
		err = fmt.Errorf("the import is unfinished; run the same command again to resume it: %w", err)
	}
	return j.Progress.ImportCounts, err
}
