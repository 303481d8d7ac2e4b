package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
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
}

// salvage reads each slot from the most advanced replica that has it, or else from an earlier backup.
type salvage struct {
	SalvageOptions
	earlier *storedBackup

	mutex sync.Mutex // guards the remaining fields during the download
	slots slotmap.Table
	// hasUnconfirmedSlots means that a survivor has reported admin.Survivor.UnconfirmedSlots.
	hasUnconfirmedSlots bool
	replicas            map[slotmap.PartitionID]admin.ReplicaName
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
	s, keyCount, err := planSalvage(ctx, c, options)
	switch {
	case err != nil:
		return nil, err
	case s.hasUnconfirmedSlots && !s.AcceptsPartialRestore:
		return nil, errors.New("the stores of earlier releases do not record whether a restore is unfinished; add --partial-restore, which takes their keys in either case")
	case !s.hasUnconfirmedSlots && s.AcceptsPartialRestore:
		return salvageAbandonedRestore(ctx, c, directory, keyCount)
	}
	if missingCount := slotmap.SlotCount - s.slots.CountSlots(); missingCount > 0 {
		if s.EarlierDirectory == "" {
			return nil, fmt.Errorf("no reachable replica has %d of the %d hash slots; start their nodes, or take them from an earlier backup with --fill-from", missingCount, slotmap.SlotCount)
		}
		s.earlier = &storedBackup{directory: s.EarlierDirectory}
		if s.earlier.Manifest, err = CheckBackup(ctx, s.EarlierDirectory, c.Progress); err != nil {
			return nil, err
		}
		fmt.Fprintf(c.Progress, "%d hash slots come from the backup taken at %s\n", missingCount, s.earlier.StartTime.Format(time.RFC3339))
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

// findSurvivors adds the slots of the present survivors to s. A slot that has moved gets its new owner.
func (s *salvage) findSurvivors(ctx context.Context, client admin.Client) ([]admin.Survivor, error) {
	survivors, err := client.FindSurvivors(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, survivor := range survivors {
		if s.replicas[survivor.Partition].Node == "" { // Any other replica may be behind the one that was reported.
			s.replicas[survivor.Partition] = survivor.ReplicaName
		}
		s.slots = s.slots.Merge(survivor.Slots)
		if s.hasUnconfirmedSlots = s.hasUnconfirmedSlots || len(survivor.UnconfirmedSlots) > 0; s.AcceptsPartialRestore {
			s.slots = s.slots.Merge(survivor.UnconfirmedSlots)
		}
	}
	return survivors, err
}

func planSalvage(ctx context.Context, c *cluster, options SalvageOptions) (s *salvage, keyCount int64, _ error) {
	s = &salvage{SalvageOptions: options, replicas: map[slotmap.PartitionID]admin.ReplicaName{}}
	findSurvivors := func(client admin.Client, ctx context.Context) ([]admin.Survivor, error) {
		return s.findSurvivors(ctx, client)
	}
	survivors, err := queryCluster(ctx, c, findSurvivors)
	// A moving slot is missed if its destination answers before the copy, and its source after the deletion.
	if err == nil && s.slots.CountSlots() < slotmap.SlotCount {
		survivors, err = queryCluster(ctx, c, findSurvivors)
	}
	for _, survivor := range survivors {
		s.replicas[survivor.Partition], keyCount = survivor.ReplicaName, keyCount+survivor.KeyCount
		state := fmt.Sprintf("%s is complete up to %s", survivor.Node, survivor.CompleteTime.Format(time.RFC3339Nano))
		switch {
		case survivor.Node == "":
			state = "no reachable replica has data"
		case len(survivor.Slots)+len(survivor.UnconfirmedSlots) == 0:
			state = survivor.Node + " has no complete slot, as during an unfinished restore"
		case len(survivor.UnconfirmedSlots) > 0:
			state = survivor.Node + " has the data of an earlier release, up to an unknown time"
		case survivor.CompleteTime.IsZero():
			state = fmt.Sprintf("%s is complete up to an unknown time in epoch %d", survivor.Node, survivor.Position.Epoch)
		}
		fmt.Fprintf(c.Progress, "partition %d: %s\n", survivor.Partition, state)
	}
	return s, keyCount, err
}

// selectSurvivor limits read to the slots that have the same source as its first. It sets no Survivor if that is the earlier backup.
func (s *salvage) selectSurvivor(read admin.RowRead) admin.RowRead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := s.slots.FindRun(read.FirstSlot)
	lastSlot := read.FirstSlot
	for ; lastSlot < read.LastSlot; lastSlot++ {
		if next := s.slots.FindRun(lastSlot + 1); next.Owner != first.Owner || next.Version != first.Version {
			break
		}
	}
	if read.LastSlot = lastSlot; first.Version != 0 {
		read.Survivor = new(s.replicas[first.Owner])
	}
	return read
}

func (s *salvage) openStream(ctx context.Context, client admin.Client, read admin.RowRead) (io.ReadCloser, error) {
	if read = s.selectSurvivor(read); read.Survivor != nil {
		stream, err := client.ReadRows(ctx, read)
		if err != nil { // The slot may have moved since the plan. The caller repeats the read.
			_, findErr := s.findSurvivors(ctx, client)
			return nil, cmp.Or(findErr, err)
		}
		return stream, nil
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
