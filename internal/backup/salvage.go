package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// SalvageOptions configure SalvageBackup.
type SalvageOptions struct {
	Options
	// EarlierDirectory has the backup that supplies the slots which no reachable replica has. If it is empty, they cause an error.
	EarlierDirectory string
	// AcceptsPartialRestore includes slots that may have only a part of a backup, from a restore of an earlier release.
	AcceptsPartialRestore bool
	// AcceptsSplits writes a salvage that may have only a part of some transactions.
	AcceptsSplits bool
}

// salvage reads each slot from the most advanced replica that has it, or else from an earlier backup.
type salvage struct {
	SalvageOptions
	admin.PinnedSurvivors
	releaseLease func()
	bootstrap    string // of the survivors' cluster
	earlier      *storedBackup
	slots        slotmap.Table
	// hasUnconfirmedSlots means that a survivor has reported admin.Survivor.UnconfirmedSlots.
	hasUnconfirmedSlots bool
}

func newSalvage(options SalvageOptions, pinned admin.PinnedSurvivors) *salvage {
	s := &salvage{SalvageOptions: options, PinnedSurvivors: pinned}
	for _, survivor := range pinned.Survivors {
		s.slots = s.slots.Merge(survivor.Slots)
		if s.hasUnconfirmedSlots = s.hasUnconfirmedSlots || len(survivor.UnconfirmedSlots) > 0; s.AcceptsPartialRestore {
			s.slots = s.slots.Merge(survivor.UnconfirmedSlots)
		}
	}
	return s
}

// SalvageBackup is CreateBackup for a cluster in which a partition has lost its majority. The result may lack
// the last acknowledged writes.
func SalvageBackup(ctx context.Context, options SalvageOptions, directory string) (*Manifest, error) {
	if err := checkOutputDirectory(directory); err != nil {
		return nil, err
	}
	c, err := connectCluster(ctx, options.Options)
	if err != nil {
		return nil, err
	}
	for attemptCount := 1; ; attemptCount++ {
		manifest, err := attemptSalvage(ctx, c, options, directory)
		if !errors.Is(err, admin.ErrCutLost) || attemptCount == maxCutCount {
			return manifest, err
		}
		fmt.Fprintf(c.Progress, "the salvage starts again, because a survivor has restarted or moved: %v\n", err)
	}
}

func attemptSalvage(ctx context.Context, c *cluster, options SalvageOptions, directory string) (*Manifest, error) {
	s, keyCount, err := planSalvage(ctx, c, options)
	if err != nil {
		return nil, err
	}
	defer s.releaseLease()
	switch {
	case s.hasUnconfirmedSlots && !s.AcceptsPartialRestore:
		return nil, errors.New("the stores of earlier releases do not record whether a restore is unfinished; add --partial-restore, which takes their keys in either case")
	case !s.hasUnconfirmedSlots && s.AcceptsPartialRestore:
		return salvageAbandonedRestore(ctx, c, directory, keyCount)
	}
	if missingCount := slotmap.SlotCount - s.slots.CountSlots(); missingCount > 0 {
		if s.EarlierDirectory == "" {
			return nil, fmt.Errorf("no reachable replica has %d of the %d hash slots; start their nodes, or take them from an earlier backup with --fill-from", missingCount, slotmap.SlotCount)
		}
		if s.earlier, err = openBackup(ctx, s.EarlierDirectory, nil, c.Progress); err != nil {
			return nil, err
		}
		defer s.earlier.closeFiles()
		if err := s.earlier.checkFiles(ctx, c.Progress); err != nil {
			return nil, err
		}
		fmt.Fprintf(c.Progress, "%d hash slots come from the backup taken at %s\n", missingCount, cmp.Or(s.earlier.Until, s.earlier.StartTime).Format(time.RFC3339Nano))
	} else if s.EarlierDirectory != "" {
		if err := s.printComparison(ctx, c.Progress); err != nil { // The salvage needs no row of that backup.
			fmt.Fprintf(c.Progress, "the backup of --fill-from cannot be compared with the survivors: %v\n", err)
		}
	}
	if lines := s.listSplits(); len(lines) > 0 {
		if fmt.Fprintln(c.Progress, strings.Join(lines, "\n")); !s.AcceptsSplits {
			return nil, errSplitTransactions
		}
	}
	return writeBackup(ctx, download{cluster: c, openStream: s.openStream}, directory, keyCount, true)
}

// salvageAbandonedRestore needs a quorum. Its result has every acknowledged write, but only the restored part of the restore's backup.
func salvageAbandonedRestore(ctx context.Context, c *cluster, directory string, keyCount int64) (*Manifest, error) {
	if err := c.checkRestoreAbandoned(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintln(c.Progress, "the cluster's restore is unfinished, so this salvage lacks the keys that it had not written")
	// A later restore replaces the job before it writes a row.
	return writeBackup(ctx, download{cluster: c, openStream: readFromCluster, checkResult: c.checkRestoreAbandoned}, directory, keyCount, true)
}

func (c *cluster) checkRestoreAbandoned(ctx context.Context) error {
	j, err := c.loadJob(ctx, restoreJobName)
	if err == nil && !j.isAbandoned() {
		return errors.New("--partial-restore needs a cluster with an unfinished restore that cannot be resumed")
	}
	return err
}

// selectSurvivor limits read to the slots that have the same source as its first. It sets no Survivor if that is the earlier backup.
func (s *salvage) selectSurvivor(read admin.RowRead) admin.RowRead {
	first := s.slots.FindRun(read.FirstSlot)
	lastSlot := read.FirstSlot
	for ; lastSlot < read.LastSlot; lastSlot++ {
		if next := s.slots.FindRun(lastSlot + 1); next.Owner != first.Owner || next.Version != first.Version {
			break
		}
	}
	if read.LastSlot = lastSlot; first.Version != 0 {
		survivor := s.Survivors[slices.IndexFunc(s.Survivors, func(survivor admin.Survivor) bool { return survivor.Partition == first.Owner })]
		read.Survivor, read.Snapshot = &survivor.ReplicaName, &admin.CutSnapshot{ID: s.ID, Partition: survivor.Partition, Position: survivor.Position}
	}
	return read
}

func (s *salvage) openStream(ctx context.Context, client admin.Client, read admin.RowRead) (io.ReadCloser, error) {
	if read = s.selectSurvivor(read); read.Survivor != nil {
		return client.ReadRows(ctx, read)
	}
	stream, output := io.Pipe()
	go func() {
		if err := s.earlier.copyRows(read.SlotRange, output); err != nil {
			_ = output.CloseWithError(localError{err})
		}
		_ = output.Close() // It keeps an earlier error.
	}()
	return stream, nil
}

// copyRows writes the backup's rows of slots to output as one row stream. That ends with the file of the first
// slot, because the next file has its own clock reading and legacy delay.
func (b *storedBackup) copyRows(slots rowstream.SlotRange, output io.Writer) error {
	listed := b.Files[slices.IndexFunc(b.Files, func(file backupFile) bool { return file.LastSlot >= slots.FirstSlot })]
	header := listed.Header
	header.FirstSlot, header.LastSlot = slots.FirstSlot, min(slots.LastSlot, listed.LastSlot)
	if header.LegacyDelayMilliseconds == 0 { // computeDeadlineDelay needs the original reading.
		header.ClockMilliseconds = b.getStateMilliseconds(listed)
	}
	writer := rowstream.NewWriter(output, header)
	err := b.scanFile(listed, func(row rowformat.Row) error {
		if slot := row.GetSlot(); slot < header.FirstSlot || slot > header.LastSlot {
			return nil
		}
		return writer.WriteRow(row)
	})
	if err != nil {
		return err
	}
	return writer.Close()
}
