package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// A download reads the slots in segments. A failure repeats at most one.
	segmentCount = 64
	segmentSlots = slotmap.SlotCount / segmentCount
	// maxConcurrentSegments hides the round trips that precede each read.
	maxConcurrentSegments = 16
)

// download reads every slot into parts, each as of one instant after the download began.
type download struct {
	cluster *cluster
	// cut, unless nil, is the state that all parts are read from.
	cut        *admin.PinnedCut
	read       admin.RowRead
	bar        *progress.Bar
	openStream func(context.Context, admin.Client, admin.RowRead) (io.ReadCloser, error)
	// isSegmentSkipped, unless nil, selects segments that are not read.
	isSegmentSkipped func(segment int) bool
	// createFile returns an empty file for the part that starts at firstSlot.
	createFile func(firstSlot uint16) (*os.File, error)
	// usePart is called concurrently, with the file of a complete and checked part. The file is closed afterwards.
	usePart func(part, *os.File) error
	// keepsFilesOpen leaves the closing of the files to the caller.
	keepsFilesOpen bool
	// hasChangeLog makes writeBackup list a change log in the manifest.
	hasChangeLog bool
	// checkResult, unless nil, follows the last part.
	checkResult func(context.Context) error
}

func readFromCluster(ctx context.Context, client admin.Client, read admin.RowRead) (io.ReadCloser, error) {
	return client.ReadRows(ctx, read)
}

func (d *download) readSegments(parent context.Context) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(maxConcurrentSegments)
	for _, index := range getInterleavedOrder(segmentCount) {
		if d.isSegmentSkipped != nil && d.isSegmentSkipped(index) {
			continue
		}
		group.Go(func() error {
			read := d.read
			read.Speed = d.cluster.Speed
			read.FirstSlot, read.LastSlot = uint16(index*segmentSlots), uint16((index+1)*segmentSlots-1)
			for read.FirstSlot <= read.LastSlot && ctx.Err() == nil {
				lastSlot, err := d.readPart(ctx, read)
				if err != nil {
					return fmt.Errorf("slots %d to %d: %w", read.FirstSlot, read.LastSlot, err)
				}
				read.FirstSlot = lastSlot + 1
			}
			return context.Cause(ctx)
		})
	}
	if err := group.Wait(); err != nil || d.checkResult == nil {
		return err
	}
	return d.checkResult(parent)
}

func (d *download) readPart(ctx context.Context, read admin.RowRead) (lastSlot uint16, err error) {
	file, err := d.createFile(read.FirstSlot)
	if err != nil {
		return 0, err
	}
	if !d.keepsFilesOpen {
		defer func() { err = cmp.Or(err, file.Close()) }()
	}
	if d.cut != nil {
		read.Snapshot, lastSlot = d.cut.FindSnapshot(read.FirstSlot)
		read.LastSlot = min(read.LastSlot, lastSlot)
	}
	var received part
	err = d.cluster.retryRequest(ctx, func(ctx context.Context, client admin.Client, activity io.Writer) error {
		d.bar.AddDone(-received.KeyCount)
		received = part{}
		stream, err := d.openStream(ctx, client, read)
		if err != nil {
			return err
		}
		defer func() { _ = stream.Close() }()
		return d.receivePart(io.TeeReader(stream, activity), &partWriter{file: file}, &received)
	})
	if err == nil && (received.FirstSlot != read.FirstSlot || received.LastSlot < read.FirstSlot || received.LastSlot > read.LastSlot) {
		err = fmt.Errorf("the node sent slots %d to %d", received.FirstSlot, received.LastSlot)
	}
	if err != nil {
		return 0, err
	}
	return received.LastSlot, d.usePart(received, file)
}

func (d *download) receivePart(stream io.Reader, output *partWriter, received *part) (err error) {
	if err := output.resetFile(); err != nil {
		return localError{err}
	}
	received.Header, err = rowstream.Read(io.TeeReader(stream, output), func(row rowformat.Row) error {
		if received.countRow(row); row.IsKey() {
			d.bar.AddDone(1)
		}
		return nil
	})
	if closeErr := output.compressor.Close(); closeErr != nil {
		return localError{closeErr}
	}
	return err
}
