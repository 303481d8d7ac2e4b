package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/progress"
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
	// earlierNames are the keys of an unfinished import of the same source.
	earlierNames nameSet
	// isStarted means that the source's keys may be in the cluster.
	isStarted bool

	mutex          sync.Mutex
	staleDeletions []command.Row
	conflictCount  int
	// storedCounters are those of plan.externalCounters that the cluster has.
	storedCounters []string
}

// prepareCluster returns an error if the import must not start. Otherwise it applies the StaleKeyPolicy.
func (t *targetCheck) prepareCluster(ctx context.Context) error {
	keyCount, err := t.cluster.countKeys(ctx)
	if err != nil || keyCount == 0 {
		return err
	}
	fmt.Fprintf(t.cluster.Progress, "the cluster already has %d keys, to which the import adds the source's\n", keyCount)
	if t.options.StaleKeys == StaleKeysKeep {
		t.earlierNames = nil
	}
	if err := t.scanCluster(ctx); err != nil {
		return err
	}
	switch err := t.checkStoredCounters(ctx); {
	case err != nil:
		return err
	case t.conflictCount > 0:
		return fmt.Errorf("%d keys of the cluster, such as the listed ones, could make a refund count twice or be lost; delete them first, or import into a cluster without them", t.conflictCount)
	case len(t.staleDeletions) > 0 && t.options.StaleKeys == StaleKeysRefuse:
		return fmt.Errorf("the cluster has %d keys that the source has lost since an unfinished import; pass --stale-keys delete or --stale-keys keep", len(t.staleDeletions))
	}
	return t.cluster.writeRows(ctx, rand.Text(), t.staleDeletions)
}

var errLaterHolds = errors.New("stop the sale, delete those holds or let them expire, and import again")

// checkLaterHolds fails if clients have placed holds on the source's counters since prepareCluster, or on keptCount of its keys.
func checkLaterHolds(ctx context.Context, c *cluster, options ImportOptions, plan *importPlan, keptCount int64) error {
	t := targetCheck{cluster: c, options: options, plan: plan, isStarted: true}
	err := t.scanCluster(ctx)
	if holdCount := int64(t.conflictCount) + keptCount; err == nil && holdCount > 0 {
		return fmt.Errorf("%d keys got a pending refund during the import, and they or their counters are in the source; %w", holdCount, errLaterHolds)
	}
	return err
}

// scanCluster transfers only the keys with refunds if no other can matter.
func (t *targetCheck) scanCluster(ctx context.Context) error {
	d := download{
		cluster: t.cluster, createFile: createTemporaryFile, openStream: readFromCluster, bar: progress.StartBar(t.cluster.Progress, "check", 0, "keys"),
		read:             admin.RowRead{IsKeysOnly: true, IsRefundsOnly: t.isStarted || len(t.earlierNames) == 0 && len(t.plan.externalCounters) == 0},
		isSegmentSkipped: func(segment int) bool { return len(t.earlierNames) == 0 && t.plan.parts[segment].KeyCount == 0 },
		usePart: func(received part, file *os.File) error {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			_, err := scanPart(file, func(row command.Row) error { return t.checkRow(row, received.ClockMilliseconds) })
			return err
		},
	}
	err := d.readSegments(ctx)
	d.bar.Finish(err)
	return err
}

func (t *targetCheck) checkRow(row command.Row, nowMilliseconds int64) error {
	key, err := row.DecodeKey()
	isReplaced := t.plan.names.hasName(key.Name)
	switch {
	case err != nil || isObsolete(key, nowMilliseconds) || isReplaced && t.isStarted:
		return err
	case !isReplaced && t.earlierNames.hasName(key.Name):
		t.staleDeletions = append(t.staleDeletions, command.Row{StorageKey: row.StorageKey}.Clone())
		return listEntry(t.options.Rejections, formatKeyLocation(key.Name), errors.New("it is stale: the source had it during an unfinished import, and no longer does"))
	case isReplaced && row.HasRefunds():
		return t.addConflict(key.Name, errors.New("it has a pending refund, and the import would replace it"))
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
