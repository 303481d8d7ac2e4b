package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// StaleKeyPolicy selects what an import does with the stale keys of the cluster: those that were in the source
// during an unfinished import, and no longer are.
type StaleKeyPolicy int

// The policies, in the order of their names in ParseStaleKeyPolicy.
const (
	StaleKeysRefuse StaleKeyPolicy = iota
	StaleKeysDelete
	StaleKeysKeep
)

// ParseStaleKeyPolicy returns the policy with this name.
func ParseStaleKeyPolicy(name string) (StaleKeyPolicy, error) {
	index := slices.Index([]string{"refuse", "delete", "keep"}, name)
	if index < 0 {
		return 0, fmt.Errorf("the policy is %q; expected refuse, delete or keep", name)
	}
	return StaleKeyPolicy(index), nil
}

// maxListedConflicts bounds the refund conflicts that are listed. One file can have a conflict in every line.
const maxListedConflicts = 10

// targetCheck finds the keys of the cluster that would make the result of an import differ from its source.
type targetCheck struct {
	cluster *cluster
	options ImportOptions
	plan    *importPlan
	fence   command.Fence
	// previous, unless nil, is an unfinished import of the same source.
	previous *earlierImport
	// similarImports are unfinished ones of other locations, from which the source may have moved.
	similarImports []*earlierImport
	// sharingImports are all unfinished ones of other locations that have a key of the source.
	sharingImports []*earlierImport
	// isLocationImported means that the last import of the source's location has finished.
	isLocationImported bool
	// hasFinishedPredecessor means that the cluster had keys of the source before any unfinished import. checkUnlistedKey sets it.
	hasFinishedPredecessor bool
	// isStarted means that the source's keys may be in the cluster.
	isStarted bool
	// listsDifferingKeys adds listDifferingKeys to checkPart.
	listsDifferingKeys bool
	// comparison is nil until all keys are written.
	comparison *comparison

	mutex     sync.Mutex
	staleRows []rowformat.Row
	// inheritedContents has the Key.HashContent of the source's keys that are as previous stored them. They stay so if
	// this import is interrupted too.
	inheritedContents []uint64
	// modifiedCount is the number of keys that only previous has, and that are not as it stored them.
	modifiedCount int
	// ambiguous, unless nil, is one of similarImports that has stored a key which the source lacks.
	ambiguous                     *earlierImport
	conflictCount, differingCount int
	// unlistedNames has some keys that neither the source nor an unfinished import has, and unlistedCount counts all.
	unlistedNames []string
	unlistedCount int
	// storedCounters are those of plan.externalCounters that the cluster has.
	storedCounters []string
}

// listEarlierImports returns the imports that may have left stale keys.
func (t *targetCheck) listEarlierImports() []*earlierImport {
	if t.previous == nil {
		return t.similarImports
	}
	return append([]*earlierImport{t.previous}, t.similarImports...)
}

// mayHaveStaleKeys reports whether the check needs all keys of the cluster.
func (t *targetCheck) mayHaveStaleKeys() bool {
	return !t.isStarted && (len(t.listEarlierImports()) > 0 || t.options.StaleKeys == StaleKeysDelete)
}

// prepareCluster returns an error if the import must not start. Otherwise it applies the StaleKeyPolicy.
func (t *targetCheck) prepareCluster(ctx context.Context) error {
	keyCount, err := t.cluster.countKeys(ctx)
	if err != nil || keyCount == 0 {
		return err
	}
	fmt.Fprintf(t.cluster.Progress, "the cluster already has %d keys, to which the import adds the source's\n", keyCount)
	if t.options.StaleKeys == StaleKeysKeep {
		t.similarImports = nil // previous stays for inheritedContents.
	}
	for _, earlier := range t.listEarlierImports() {
		if err := earlier.loadContents(ctx, t.cluster); err != nil {
			return err
		}
	}
	err = t.checkConflicts(ctx)
	switch differingErr := t.describeDifferingKeys(); {
	case err != nil:
		return errors.Join(differingErr, err)
	case (t.isLocationImported || t.hasFinishedPredecessor) && t.unlistedCount > 0:
		return errors.Join(differingErr, listUnlistedKeys(t.options.Rejections, t.unlistedNames, t.unlistedCount))
	case differingErr != nil:
		return errors.Join(differingErr, t.describeStaleKeys())
	case t.ambiguous != nil && t.options.Continues != "" && t.options.StaleKeys == StaleKeysDelete:
		// The command that continues t.ambiguous would otherwise find these rows ambiguous.
		return cmp.Or(t.deleteStaleRows(ctx), t.describeStaleKeys())
	}
	if err := t.describeStaleKeys(); err != nil {
		return err
	}
	return t.deleteStaleRows(ctx)
}

// describeStaleKeys returns an error if the cluster has stale keys that the options neither keep nor delete.
func (t *targetCheck) describeStaleKeys() error {
	switch {
	case t.ambiguous != nil:
		return fmt.Errorf("%s shares %d keys with this source, and has stored the listed ones too; if it is the same source, pass --continues %s --stale-keys delete; to keep them, pass --stale-keys keep",
			t.ambiguous.describeImport(), t.ambiguous.sharedCount, t.ambiguous.getImportID())
	case len(t.staleRows)+t.modifiedCount > 0 && t.options.StaleKeys == StaleKeysRefuse:
		return fmt.Errorf("the cluster has %d keys that the source has lost since an unfinished import; pass --stale-keys delete or --stale-keys keep", len(t.staleRows)+t.modifiedCount)
	}
	return nil
}

func (t *targetCheck) deleteStaleRows(ctx context.Context) error {
	return t.cluster.writeRowsInMode(ctx, t.fence, command.RowModeDeleteEqual, rand.Text(), t.staleRows)
}

// checkConflicts scans the cluster before the import's first chunk, and fails if that could repeat or lose a refund.
func (t *targetCheck) checkConflicts(ctx context.Context) error {
	if err := t.checkKeys(ctx, admin.RowRead{KeepsVoidRefunds: true, IsRefundsOnly: !t.mayHaveStaleKeys() && len(t.plan.externalCounters) == 0}); err != nil {
		return err
	}
	switch err := t.checkStoredCounters(ctx); {
	case err != nil:
		return err
	case t.conflictCount > 0:
		return fmt.Errorf("%d keys of the cluster, such as the listed ones, could make a refund count twice or be lost; delete them first, or import into a cluster without them", t.conflictCount)
	}
	return nil
}

var errLaterHolds = errors.New("stop the sale, delete those holds or let them expire, and import again with --overwrite")

// checkResumption fails if clients have placed holds on the source's counters since resumed began, or if they have
// written keys that the import must not replace.
func checkResumption(ctx context.Context, c *cluster, options ImportOptions, plan *importPlan, resumed *earlierImport) error {
	t := targetCheck{cluster: c, options: options, plan: plan, isStarted: true}
	if !options.Overwrites {
		t.listsDifferingKeys, t.previous = true, resumed
		if err := resumed.loadContents(ctx, c); err != nil {
			return err
		}
	}
	if err := t.checkKeys(ctx, admin.RowRead{IsRefundsOnly: true}); err != nil {
		return err
	}
	return errors.Join(t.describeDifferingKeys(), describeLaterHolds(t.conflictCount))
}

func describeLaterHolds(holdCount int) error {
	if holdCount == 0 {
		return nil
	}
	return fmt.Errorf("%d keys got a pending refund during the import, and they or their counters are in the source; %w", holdCount, errLaterHolds)
}

var errKeysDiffer = errors.New("stop their writers and import again, with --overwrite to replace their values")

// checkResult follows the writes. It fails if clients have placed holds meanwhile, and compares the cluster with the source: in every
// slot if isResumed, and otherwise in those with counters, where a hold that has ended may have left a wrong count.
func checkResult(ctx context.Context, c *cluster, options ImportOptions, plan *importPlan, isResumed bool) error {
	t := targetCheck{cluster: c, options: options, plan: plan, isStarted: true, comparison: &comparison{plan: plan, slots: plan.counterSlots}}
	if isResumed {
		t.comparison.slots = plan.slots
	}
	if err := c.readClock(ctx); err != nil {
		return err
	}
	if err := t.checkKeys(ctx, admin.RowRead{IsRefundsOnly: true, WholeSlots: t.comparison.slots}); err != nil {
		return err
	}
	if err := describeLaterHolds(t.conflictCount); err != nil || t.comparison.differenceCount == 0 {
		return err
	}
	for _, name := range t.comparison.differingNames {
		if err := listEntry(options.Rejections, formatKeyLocation(name), errors.New("it has changed since the import stored it")); err != nil {
			return err
		}
	}
	return fmt.Errorf("%d keys, such as the listed ones, were changed or deleted during the import, and differ from the source; %w", t.comparison.differenceCount, errKeysDiffer)
}

// checkKeys checks the keys that read selects, and those that listDifferingKeys needs.
func (t *targetCheck) checkKeys(ctx context.Context, read admin.RowRead) error {
	if t.listsDifferingKeys || t.isLocationImported {
		read.WholeSlots = t.plan.slots
	}
	return t.scanCluster(ctx, read, t.checkPart)
}

// scanCluster passes the keys that read selects to checkPart, one part at a time.
func (t *targetCheck) scanCluster(ctx context.Context, read admin.RowRead, checkPart func(part, io.ReaderAt) error) error {
	read.IsKeysOnly = true
	usePart := func(received part, file *os.File) error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return checkPart(received, file)
	}
	d := download{
		cluster: t.cluster, read: read, createFile: createTemporaryFile, openStream: readFromCluster, usePart: usePart,
		bar:              progress.StartBar(t.cluster.Progress, "check", 0, "keys"),
		isSegmentSkipped: func(segment int) bool { return !t.mayHaveStaleKeys() && t.plan.parts[segment].KeyCount == 0 },
	}
	err := d.readSegments(ctx)
	d.bar.Finish(err)
	return err
}

func (t *targetCheck) checkPart(received part, file io.ReaderAt) error {
	err := scanPartKeys(file, rowformat.Row.IsKey, func(key rowformat.Key, row rowformat.Row) error {
		return t.checkRow(key, row, received.ClockMilliseconds)
	})
	if err == nil && t.isStarted && t.comparison == nil {
		err = t.listClientHolds(received, file)
	}
	if err == nil && t.listsDifferingKeys {
		err = t.listDifferingKeys(received, file)
	}
	if err != nil || t.comparison == nil {
		return err
	}
	return t.comparison.comparePart(received, file, t.cluster.getLatestTime().UnixMilli())
}

func (t *targetCheck) checkRow(key rowformat.Key, row rowformat.Row, nowMilliseconds int64) error {
	isReplaced := t.plan.names.hasName(key.Name)
	if isObsolete(key, nowMilliseconds) || isReplaced && t.isStarted {
		return nil
	}
	t.checkUnlistedKey(key.Name, isReplaced)
	switch {
	case isReplaced && row.HasRefunds():
		return t.addConflict(key.Name, errors.New("it has a pending refund, and the import would replace it"))
	case t.isStarted: // The stale keys were handled when the job began.
	case !isReplaced:
		if isStale, err := t.checkStaleKey(key, row); isStale || err != nil {
			return err
		}
	case t.previous != nil && t.previous.hasStored(key):
		t.inheritedContents = append(t.inheritedContents, key.HashContent())
	}
	if _, isCounter := t.plan.externalCounters[string(key.Name)]; isCounter {
		t.storedCounters = append(t.storedCounters, string(key.Name))
	}
	for _, refund := range key.Refunds {
		if t.plan.names.hasName(refund.Counter) {
			return t.addConflict(key.Name, fmt.Errorf("it has a pending refund to %.256q, which the import would replace", refund.Counter))
		}
	}
	return nil
}

// listClientHolds lists the source's keys that a part has with a refund that the source does not give them. Their counters
// must not be replaced. checkRow skips them once the job has started, since it cannot tell them from the source's own holds.
func (t *targetCheck) listClientHolds(received part, file io.ReaderAt) error {
	storedRefunds := map[string][]rowformat.Refund{}
	isSelected := func(row rowformat.Row) bool { return row.HasRefunds() && t.plan.hasKey(row) }
	err := scanPartKeys(file, isSelected, func(key rowformat.Key, _ rowformat.Row) error {
		for _, refund := range key.Refunds {
			refund.Counter = bytes.Clone(refund.Counter)
			storedRefunds[string(key.Name)] = append(storedRefunds[string(key.Name)], refund)
		}
		return nil
	})
	if err != nil || len(storedRefunds) == 0 {
		return err
	}
	return t.plan.rows.scanKeys(int(received.FirstSlot/segmentSlots), func(key rowformat.Key, _ rowformat.Row) error {
		for _, stored := range storedRefunds[string(key.Name)] {
			if !slices.ContainsFunc(key.Refunds, func(own rowformat.Refund) bool {
				return bytes.Equal(own.Counter, stored.Counter) && own.Amount == stored.Amount
			}) {
				return t.addConflict(key.Name, fmt.Errorf("it has a pending refund to %.256q, which the source does not give it", stored.Counter))
			}
		}
		return nil
	})
}

// checkStaleKey lists a key that the source lacks if an earlier import had it. isStale means that the import
// deletes the key or does not start.
func (t *targetCheck) checkStaleKey(key rowformat.Key, row rowformat.Row) (isStale bool, _ error) {
	var reason error
	switch index := slices.IndexFunc(t.similarImports, func(e *earlierImport) bool { return e.hasStored(key) }); {
	case t.options.StaleKeys == StaleKeysKeep:
		return false, nil
	case t.previous != nil && t.previous.hasStored(key):
		t.staleRows = append(t.staleRows, row.Clone())
		isStale, reason = true, errors.New("it is stale: the source had it during an unfinished import, and no longer does")
	case index >= 0:
		t.ambiguous = t.similarImports[index]
		isStale, reason = true, fmt.Errorf("it is stale if this source is that of import %s", t.ambiguous.getImportID())
	case t.previous != nil && t.previous.names.hasName(key.Name):
		t.modifiedCount++
		reason = errors.New("the source has lost it since an unfinished import; it is not as that import stored it, so it is never deleted")
	default:
		return false, nil
	}
	return isStale, listEntry(t.options.Rejections, formatKeyLocation(key.Name), reason)
}

// checkStoredCounters reads the clock after the scan, because the scan misses a key that expired just before it.
func (t *targetCheck) checkStoredCounters(ctx context.Context) error {
	err := t.cluster.readClock(ctx)
	for _, name := range t.storedCounters {
		if err == nil && t.plan.externalCounters[name] <= t.cluster.getLatestTime().UnixMilli() {
			err = t.addConflict([]byte(name), errors.New("the source lacks this counter, and has an expired key whose refund to it may have been applied already"))
		}
	}
	return err
}

func (t *targetCheck) addConflict(name []byte, reason error) error {
	if t.conflictCount++; t.conflictCount > maxListedConflicts {
		return nil
	}
	return listEntry(t.options.Rejections, formatKeyLocation(name), reason)
}
