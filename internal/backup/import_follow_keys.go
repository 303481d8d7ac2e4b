package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/backup/replay"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A copy of a following import deletes the keys that the import has written and that the source has lost. It keeps
// the foreign keys, which are the clients'. The job's name pages list those, and its content pages the names that its copy may have
// left in the cluster. No page lists the keys that replays have created, but the name sums show whether a client has created any.

func hashRowName(row rowformat.Row) uint64 { return xxhash.Sum64(row.GetKeyName()) }

// keyClasses divides the cluster's keys before a copy.
type keyClasses struct {
	plan *importPlan
	// listedForeignNames and copiedNames are the pages of an unfinished job. isFirstCopy means that there is none.
	listedForeignNames, copiedNames nameSet
	isFirstCopy                     bool
	// nameSum is that of the import's keys, less that of the scanned keys outside listedForeignNames.
	nameSum uint64

	foreignNames nameSet
	// replacedRows are foreign keys that the source has. The source lacks staleRows, which a copy wrote, and unlistedRows.
	replacedRows, staleRows, unlistedRows []rowformat.Row
	// heldRows have a pending refund, and the copy would replace them or their counters.
	heldRows []rowformat.Row
}

func (k *keyClasses) addRow(row rowformat.Row) error {
	name, nameOnly := hashRowName(row), func() rowformat.Row { return rowformat.Row{StorageKey: slices.Clone(row.StorageKey)} }
	isForeign, isInSource := k.listedForeignNames.hasHash(name), k.plan.names.hasHash(name)
	if !isForeign {
		k.nameSum -= name
	}
	switch {
	case isInSource && (isForeign || k.isFirstCopy):
		k.replacedRows = append(k.replacedRows, nameOnly())
	case isInSource:
	case isForeign:
		k.foreignNames = append(k.foreignNames, name)
	case k.copiedNames.hasHash(name):
		k.staleRows = append(k.staleRows, nameOnly())
	default:
		k.unlistedRows = append(k.unlistedRows, nameOnly())
	}
	if !row.HasRefunds() {
		return nil
	}
	key, err := row.DecodeKey()
	if isInSource || slices.ContainsFunc(key.Refunds, func(refund rowformat.Refund) bool { return k.plan.names.hasName(refund.Counter) }) {
		k.heldRows = append(k.heldRows, nameOnly())
	}
	return err
}

// classifyKeys sets foreignNames, and returns the keys to delete. It fails if the copy could lose a write of a client.
func (s *followSession) classifyKeys(ctx context.Context, plan *importPlan) (staleRows []rowformat.Row, err error) {
	k := &keyClasses{plan: plan, isFirstCopy: s.job.IsFinished}
	if !k.isFirstCopy {
		err = s.loadEarlierCopy(ctx, k)
	}
	if err == nil {
		err = s.cluster.scanKeyRows(ctx, k.addRow)
	}
	hasReplayed, policy := !k.isFirstCopy && len(s.job.Progress.Follow.Shards) > 0, s.options.StaleKeys
	switch {
	case err != nil:
		return nil, err
	case len(k.heldRows) > 0:
		return nil, s.listRows(k.heldRows, "it has a pending refund, and the import would replace it or its counter",
			"could make a refund count twice or be lost; delete those holds, or let them expire")
	case len(k.replacedRows) > 0 && !s.options.Overwrites:
		return nil, s.listRows(k.replacedRows, "the cluster has it too", "are in the source, and the cluster had them before this import, as after a cutover; to replace them, pass --overwrite")
	case len(k.unlistedRows) == 0:
	case k.isFirstCopy && len(k.replacedRows) > 0 && policy != StaleKeysKeep:
		return nil, s.listRows(k.unlistedRows, "the source lacks it, and may have had it during a finished import",
			"may be stale; delete those that are, and pass --stale-keys keep, or import into an empty cluster")
	case hasReplayed && (k.nameSum == 0 || policy == StaleKeysDelete):
		k.staleRows = append(k.staleRows, k.unlistedRows...)
	case hasReplayed && policy == StaleKeysRefuse:
		return nil, s.listRows(k.unlistedRows, "the source lacks it: either it has deleted it, or a client of the cluster has written it",
			"may be stale or clients'; pass --stale-keys delete to delete all, or delete those that are stale and pass --stale-keys keep")
	default:
		k.foreignNames = append(k.foreignNames, convertSlice(k.unlistedRows, hashRowName)...)
	}
	slices.Sort(k.foreignNames)
	s.foreignNames = k.foreignNames
	return k.staleRows, nil
}

// loadEarlierCopy returns once no earlier run can write, and reads what the unfinished job has written.
func (s *followSession) loadEarlierCopy(ctx context.Context, k *keyClasses) (err error) {
	c, j := s.cluster, s.job
	var nameSum atomic.Uint64
	nameSum.Store(j.Progress.Follow.NameSum)
	err = cmp.Or(j.fenceSlots(ctx, c), forEachIndex(ctx, len(j.Progress.Follow.Shards), func(ctx context.Context, index int) error {
		replayer, err := replay.Open(ctx, c.sendReplays, j.fence, index, command.AnyOffset)
		nameSum.Add(replayer.NameSum)
		return err
	}))
	if k.nameSum = nameSum.Load(); err == nil {
		k.listedForeignNames, err = j.readPages(ctx, c, 0, j.Progress.NamePageCount)
	}
	if err == nil {
		k.copiedNames, err = j.readPages(ctx, c, j.Progress.NamePageCount, j.Progress.ContentPageCount)
	}
	return err
}

// listRows lists some of rows with reason, and returns the import's error, which ends with problem.
func (s *followSession) listRows(rows []rowformat.Row, reason, problem string) error {
	for _, row := range rows[:min(len(rows), maxListedConflicts)] {
		if err := listEntry(s.options.Rejections, formatKeyLocation(row.GetKeyName()), errors.New(reason)); err != nil {
			return err
		}
	}
	return fmt.Errorf("%d keys of the cluster, such as the listed ones, %s", len(rows), problem)
}

// scanKeyRows visits the record of each key of the cluster, expired or not.
func (c *cluster) scanKeyRows(ctx context.Context, visit func(rowformat.Row) error) error {
	keyCount, err := c.countKeys(ctx)
	if err != nil || keyCount == 0 {
		return err
	}
	var mutex sync.Mutex
	d := download{
		cluster: c, read: admin.RowRead{IsKeysOnly: true}, createFile: createTemporaryFile, openStream: readFromCluster,
		bar: progress.StartBar(c.Progress, "check", keyCount, "keys"),
		usePart: func(_ part, file *os.File) error {
			mutex.Lock()
			defer mutex.Unlock()
			_, err := scanPart(file, func(row rowformat.Row) error {
				if !row.IsKey() {
					return nil
				}
				return visit(row)
			})
			return err
		},
	}
	err = d.readSegments(ctx)
	d.bar.Finish(err)
	return err
}
