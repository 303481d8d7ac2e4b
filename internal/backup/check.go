package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxConcurrentChecks bounds the files that are checked at once.
const maxConcurrentChecks = 8

// storedBackup is a backup in a directory.
type storedBackup struct {
	*Manifest
	directory string
	// recovery is nil unless changes are applied to the snapshot.
	recovery *recovery
	// checkFiles marks the slots that have a row, those in which a key has a refund, and the first slot of each file with pages.
	hasRows, hasRefunds, hasPages [slotmap.SlotCount]bool
	// clusterVersions has, at the first slot of each file, the lowest cluster version that accepts its rows.
	clusterVersions [slotmap.SlotCount]formats.Cluster
	// latestHorizons has, at the first slot of each file, the latest of its token horizons.
	latestHorizons [slotmap.SlotCount]order.Milliseconds
	// incompleteCollections has, at the first slot of each file, the collections that lack a page, or nil.
	incompleteCollections [slotmap.SlotCount]map[collectionID]pageDeficit
}

// scanFile visits the rows of one of the backup's files.
func (b *storedBackup) scanFile(listed backupFile, visit func(rowformat.Row) error) error {
	if file := b.recovery.getFile(listed.FirstSlot); file != nil {
		_, err := scanPart(file, visit)
		return err
	}
	file, err := os.Open(getPartPath(b.directory, listed.FirstSlot))
	if err != nil {
		return err
	}
	_, err = scanPart(file, visit)
	return cmp.Or(err, file.Close())
}

// CheckBackup reads a whole backup, and refuses one that is incomplete, damaged or in an unknown format.
func CheckBackup(ctx context.Context, directory string, progressOutput io.Writer) (*Manifest, error) {
	b, err := openBackup(ctx, directory, nil, progressOutput)
	if err != nil {
		return nil, err
	}
	defer b.closeFiles()
	if err := b.checkFiles(ctx, progressOutput); err != nil {
		return nil, err
	}
	return b.Manifest, b.checkCollections()
}

var errUnreadableRows = errors.New("its checksum matches, but this binary cannot read its rows")

// checkFiles also applies the changes, if the backup has any.
func (b *storedBackup) checkFiles(parent context.Context, progressOutput io.Writer) error {
	bar := progress.StartBar(progressOutput, "check", b.KeyCount, "keys")
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentChecks))
	for _, listed := range b.Files {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			if err := b.checkFile(listed); errors.Is(err, errUnreadableRows) {
				return err
			} else if err != nil {
				return fmt.Errorf("the backup is incomplete or damaged: %w", err)
			}
			bar.AddDone(listed.KeyCount)
			return nil
		})
	}
	err := group.Wait()
	if bar.Finish(err); err != nil || b.recovery == nil {
		return err
	}
	return b.applyChanges(parent, progressOutput)
}

func (b *storedBackup) checkFile(listed backupFile) error {
	file, err := os.Open(getPartPath(b.directory, listed.FirstSlot))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	checksum, byteCount, err := computeChecksum(file)
	switch {
	case err != nil:
		return err
	case byteCount != listed.ByteCount:
		return fmt.Errorf("%s has %d bytes; the manifest lists %d", file.Name(), byteCount, listed.ByteCount)
	case checksum != listed.Checksum:
		return fmt.Errorf("the checksum of %s differs from the one in the manifest", file.Name())
	}
	var found part
	relations := newRowRelations()
	found.Header, err = scanPart(file, func(row rowformat.Row) error {
		b.countRow(listed.FirstSlot, &found, row)
		relations.addRow(row)
		return nil
	})
	if err != nil {
		return fmt.Errorf("%s: %w: %w", file.Name(), errUnreadableRows, err)
	}
	if found != listed.part {
		return fmt.Errorf("%s holds %+v; the manifest lists %+v", file.Name(), found, listed.part)
	}
	b.recordRelations(listed.FirstSlot, relations)
	return nil
}

// countRow records a row of the file that starts at firstSlot.
func (b *storedBackup) countRow(firstSlot uint16, found *part, row rowformat.Row) {
	b.hasRows[row.GetSlot()] = true // No two files share a slot.
	b.hasPages[firstSlot] = b.hasPages[firstSlot] || row.StorageKey[0] == rowformat.RowPage
	for needed := &b.clusterVersions[firstSlot]; *needed < formats.MaxCluster && (*needed < formats.FirstCluster || row.CheckClusterVersion(*needed) != nil); {
		*needed++
	}
	if row.StorageKey[0] == rowformat.RowHorizon {
		b.latestHorizons[firstSlot] = max(b.latestHorizons[firstSlot], rowformat.DecodeHorizon(row.Value).CreatedAt)
	}
	if found.countRow(row); row.HasRefunds() {
		b.hasRefunds[row.GetSlot()] = true
	}
}
