package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/backup/changelog"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxConcurrentMerges bounds the parts whose rows are in memory.
const maxConcurrentMerges = 4

// recovery turns a snapshot and its change log into the files of a backup at later positions.
type recovery struct {
	log       *changelog.Log
	positions cut.Positions
	// files are temporary, and indexed by the first slot of their part.
	files [slotmap.SlotCount]*os.File
}

// getFile returns nil unless the changes have been applied to the part at firstSlot.
func (r *recovery) getFile(firstSlot uint16) *os.File {
	if r == nil {
		return nil
	}
	return r.files[firstSlot]
}

const snapshotRemedy = "restore --without-changes restores only its snapshot"

// openSnapshot selects the snapshot of the backup in directory. Its Checksum is then the backup's ID.
func openSnapshot(directory string) (*storedBackup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	manifest.Checksum, err = manifest.computeID()
	return &storedBackup{Manifest: manifest, directory: directory}, err
}

// openBackup selects the state of the backup in directory at until, or else its last. The caller calls closeFiles.
func openBackup(ctx context.Context, directory string, until *time.Time, progressOutput io.Writer) (*storedBackup, error) {
	b, err := openSnapshot(directory)
	if err != nil {
		return nil, err
	}
	manifest, r := b.Manifest, new(recovery)
	if err = fs.ErrNotExist; manifest.Cut != nil {
		r.log, err = changelog.OpenLog(ctx, directory, *manifest.Cut, progressOutput)
	}
	if err == nil { // A manifest of version 4 has no length, so only the first batch is required.
		r.log.RequireLength(*cmp.Or(manifest.ChangeByteCount, new(int64(1))))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) && manifest.ChangeByteCount != nil:
		return nil, fmt.Errorf("the backup is incomplete: %w; %s", err, snapshotRemedy)
	case errors.Is(err, fs.ErrNotExist) && until == nil:
		return b, nil
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("the backup does not cover %s: it has no %s, which backup --follow writes, and so covers only its snapshot of %s",
			until.UTC().Format(time.RFC3339Nano), changelog.FileName, manifest.StartTime.Format(time.RFC3339))
	case err != nil:
		return nil, err
	case until == nil && r.log.Corruption != nil:
		r.log.Close()
		return nil, fmt.Errorf("%w; %s", r.log.Corruption, snapshotRemedy)
	case until == nil && r.log.Coverage.IsEmpty():
		r.log.Close()
		return b, nil
	}
	b.recovery, b.Coverage = r, r.log.Coverage
	if r.positions, b.Until, err = r.log.FindState(cmp.Or(until, &r.log.Coverage.End).UTC()); err != nil {
		r.log.Close()
	}
	b.Checksum += "@" + b.Until.Format(time.RFC3339Nano) // A restore to another time must not resume this one.
	return b, err
}

// findRequiredPositions bounds the positions of the pieces of the backup's transactions, as far as it records them.
func (b *storedBackup) findRequiredPositions() cut.Positions {
	required := cut.Positions{}
	if b != nil && b.Cut != nil {
		maps.Copy(required, b.Cut.Required)
	}
	if b != nil && b.recovery != nil {
		b.recovery.log.RaiseToRequirements(required)
	}
	return required
}

func (b *storedBackup) closeFiles() {
	if b.recovery != nil {
		b.recovery.log.Close()
		for _, file := range &b.recovery.files {
			_ = file.Close() // It is temporary, or nil.
		}
	}
}

// applyChanges replaces the files and counts of the snapshot by those at b.Until.
func (b *storedBackup) applyChanges(ctx context.Context, progressOutput io.Writer) error {
	spillFile, err := createTemporaryFile(0)
	if err != nil {
		return err
	}
	defer func() { _ = spillFile.Close() }()
	var ranges []rowstream.SlotRange
	for _, listed := range b.Files {
		ranges = append(ranges, listed.SlotRange)
	}
	replay, err := b.recovery.log.PrepareReplay(ctx, b.recovery.positions, ranges, spillFile, progressOutput)
	if err != nil {
		return err
	}
	*b = storedBackup{Manifest: b.Manifest, directory: b.directory, recovery: b.recovery}
	bar := progress.StartBar(progressOutput, "apply changes", slotmap.SlotCount, "slots")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentMerges))
	for index := range b.Files {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			defer bar.AddDone(int64(ranges[index].LastSlot-ranges[index].FirstSlot) + 1)
			return b.mergePart(replay, &b.Files[index])
		})
	}
	err = group.Wait()
	bar.Finish(err)
	b.KeyCount, b.ByteCount = 0, 0
	for _, listed := range b.Files {
		b.KeyCount, b.ByteCount = b.KeyCount+listed.KeyCount, b.ByteCount+listed.ByteCount
	}
	return err
}

func (b *storedBackup) mergePart(replay *changelog.Replay, listed *backupFile) error {
	file, err := createTemporaryFile(listed.FirstSlot)
	if err != nil {
		return err
	}
	defer func() { b.recovery.files[listed.FirstSlot] = file }()
	output := &partWriter{file: file}
	if err := output.resetFile(); err != nil {
		return err
	}
	writer := rowstream.NewWriter(output, listed.Header)
	listed.part = part{Header: listed.Header}
	scanSnapshot := func(visit func(rowformat.Row) error) error { return b.scanFile(*listed, visit) }
	relations := newRowRelations()
	err = replay.ScanRows(listed.SlotRange, scanSnapshot, func(row rowformat.Row) error {
		b.countRow(listed.FirstSlot, &listed.part, row)
		relations.addRow(row)
		return writer.WriteRow(row)
	})
	b.recordRelations(listed.FirstSlot, relations)
	if err = cmp.Or(err, writer.Close(), output.compressor.Close()); err == nil {
		listed.ByteCount, err = file.Seek(0, io.SeekEnd)
	}
	return err
}
