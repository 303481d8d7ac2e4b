package bench

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/history"
)

const (
	maxBulkKeyCount    = 256
	maxBulkSize        = 256 << 10 // bytes of values in one batch
	bulkWorkersPerNode = 16
	maxBulkWorkerCount = 512
	bulkRetryInterval  = 100 * time.Millisecond
)

// slottedKey is a key with its hash slot.
type slottedKey struct {
	history.Key
	slot uint16
}

// batchKeys sorts keys by slot and splits them, so that nearly every batch belongs to one node.
// The batches come in random order, which loads all partitions at once.
func (r *run) batchKeys(keys []history.Key) iter.Seq[[]slottedKey] {
	slotted := make([]slottedKey, len(keys))
	name := make([]byte, 0, maxKeySize)
	for index, key := range keys {
		slotted[index] = slottedKey{key, slotmap.GetSlot(r.dataset.appendKey(name, key))}
	}
	slices.SortFunc(slotted, func(a, b slottedKey) int { return cmp.Compare(a.slot, b.slot) })
	batches := slices.Collect(slices.Chunk(slotted, min(max(maxBulkSize/r.dataset.maximumSize, 1), maxBulkKeyCount)))
	rand.Shuffle(len(batches), func(a, b int) { batches[a], batches[b] = batches[b], batches[a] })
	return slices.Values(batches)
}

// bulkWorker executes batches one at a time, outside the measured load.
type bulkWorker struct {
	run       *run
	index     int
	clients   map[*site]*client
	failedAt  map[*node]time.Time // nodes whose last exchange failed
	encoder   commandEncoder
	commands  []byte
	lastError error
}

// processBatches passes each batch to one of a bounded set of workers and shows progress over keyCount keys.
func (r *run) processBatches(ctx context.Context, label string, keyCount int, batches iter.Seq[[]slottedKey],
	process func(context.Context, *bulkWorker, []slottedKey) error) error {
	parentContext := ctx
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan []slottedKey)
	bar := progress.StartBar(r.Progress, label, int64(keyCount), "keys")
	for index := range min(bulkWorkersPerNode*len(r.loadNodes), maxBulkWorkerCount) {
		// The clients close when the group's context ends.
		worker := &bulkWorker{run: r, index: index, clients: map[*site]*client{}, failedAt: map[*node]time.Time{}, encoder: commandEncoder{dataset: r.dataset}}
		group.Go(func() error {
			for batch := range queue {
				if err := process(ctx, worker, batch); err != nil {
					return fmt.Errorf("%s: %w", label, err)
				}
				bar.AddDone(int64(len(batch)))
			}
			return nil
		})
	}
	for batch := range batches {
		select {
		case queue <- batch:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
	}
	close(queue)
	err := cmp.Or(group.Wait(), parentContext.Err())
	bar.Finish(err)
	return err
}

// executeAtSites calls attempt with a client at each site in turn, first at one that gets load, until it has succeeded at
// targetCount sites, or a whole round has ended with successes at requiredCount sites. Rounds repeat
// until RecoveryTimeout.
func (w *bulkWorker) executeAtSites(ctx context.Context, slot uint16, requiredCount, targetCount int, attempt func(*site, *client) error) error {
	var succeeded []*site
	start := time.Now()
	firstIndex := int(w.run.loadSites[w.index%len(w.run.loadSites)].index)
	for isFirstRound := true; ; isFirstRound = false {
		for offset := range w.run.sites {
			origin := w.run.sites[(firstIndex+offset)%len(w.run.sites)]
			if !slices.Contains(succeeded, origin) && w.executeAtSite(ctx, origin, slot, isFirstRound, attempt) {
				if succeeded = append(succeeded, origin); len(succeeded) == targetCount {
					return nil
				}
			}
		}
		if len(succeeded) >= requiredCount {
			return nil
		}
		if time.Since(start) > w.run.RecoveryTimeout {
			return fmt.Errorf("slot %d was unavailable for %v: %w", slot, w.run.RecoveryTimeout, w.lastError)
		}
		if err := timer.SleepFor(ctx, bulkRetryInterval); err != nil {
			return err
		}
	}
}

// executeAtSite makes one attempt, at the owner of slot unless another node failed less recently.
func (w *bulkWorker) executeAtSite(ctx context.Context, origin *site, slot uint16, skipsFailedNodes bool, attempt func(*site, *client) error) bool {
	target := origin.nodes[origin.owners.masters[slot]]
	for _, candidate := range origin.nodes {
		if w.getFailureTime(candidate).Before(w.getFailureTime(target)) {
			target = candidate
		}
	}
	if skipsFailedNodes && !w.getFailureTime(target).IsZero() {
		return false
	}
	connection, err := w.getClient(ctx, origin, target)
	if err == nil {
		err = attempt(origin, connection)
	}
	if err != nil {
		w.closeClient(origin)
		w.failedAt[target], w.lastError = time.Now(), err
		return false
	}
	delete(w.failedAt, target)
	return true
}

// getFailureTime returns when target last failed, or zero if that was long enough ago to try it again.
func (w *bulkWorker) getFailureTime(target *node) time.Time {
	if failedAt := w.failedAt[target]; time.Since(failedAt) < 4*w.run.ReplyTimeout {
		return failedAt
	}
	return time.Time{}
}

// getClient keeps one socket for each site. Dialing inside a site costs little beside a batch.
func (w *bulkWorker) getClient(ctx context.Context, origin *site, target *node) (*client, error) {
	if existing := w.clients[origin]; existing != nil && existing.address == target.address {
		return existing, nil
	}
	w.closeClient(origin)
	dialed, err := w.run.dialClient(ctx, target.address)
	w.clients[origin] = dialed
	return dialed, err
}

func (w *bulkWorker) closeClient(origin *site) {
	if existing := w.clients[origin]; existing != nil {
		existing.closeSocket()
	}
	delete(w.clients, origin)
}
