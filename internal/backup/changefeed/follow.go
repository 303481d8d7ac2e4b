// Package changefeed is the consumer of the change feed. It merges the changes of all partitions into one sequence, in which
// those of each key are in order, and keeps the Cursor from which that resumes. See journal/design/change-feed.md.
package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/keychange"
)

const (
	statusInterval = time.Second
	retryDelay     = 250 * time.Millisecond
	// lostChangesTimeout is how long the unreachable nodes that may retain a partition's changes are waited for.
	lostChangesTimeout = 3 * time.Second
)

// ErrNotRetained is wrapped by the error of Follow if the cluster lacks some changes after the cursor.
var ErrNotRetained = errors.New("the cursor is too old")

// Source is the connection to a cluster. It is safe for concurrent use.
type Source interface {
	// FetchStatus retries by itself. Its error ends Follow.
	FetchStatus(ctx context.Context) (admin.FeedStatus, error)
	// ReadFrames passes each frame of one stream to visit, and returns the error that ends it. The next call uses another node.
	ReadFrames(ctx context.Context, read admin.FeedRead, visit func(frame []byte) error) error
}

// Sink receives the changes, on the goroutine of Follow. Each error ends Follow.
type Sink interface {
	ApplyChange(change *Change) error
	// Checkpoint states that cursor has exactly the applied changes. It is called between two proposals, after each batch.
	// isFollowing means that every partition has answered.
	Checkpoint(cursor *Cursor, isFollowing bool) error
}

// stream is the state of one partition.
type stream struct {
	cancel context.CancelFunc
	// batch, unless nil, has the proposals that are not consumed yet. Its receiver waits for consumed.
	batch       *keychange.Batch
	consumed    chan struct{}
	hasAnswered bool
}

// delivery has a batch, or else an error that the receiver cannot resolve.
type delivery struct {
	id    slotmap.PartitionID
	batch *keychange.Batch
	err   error
}

type follower struct {
	source     Source
	sink       Sink
	cursor     *Cursor
	status     admin.FeedStatus
	streams    map[slotmap.PartitionID]*stream
	deliveries chan delivery
	workers    sync.WaitGroup
	change     Change
}

// Follow passes the changes after cursor to sink, and advances cursor. It returns only with an error, such as the cause of ctx.
// It waits for an unavailable partition without a timeout.
func Follow(ctx context.Context, source Source, cursor *Cursor, sink Sink) error {
	f := &follower{source: source, sink: sink, cursor: cursor, streams: map[slotmap.PartitionID]*stream{}, deliveries: make(chan delivery)}
	defer f.workers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	statuses := make(chan admin.FeedStatus)
	f.workers.Go(func() { cancel(f.pollStatus(ctx, statuses)) })
	for {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case status := <-statuses:
			if status.NextPartition >= f.status.NextPartition {
				f.status = status
			}
		case delivered := <-f.deliveries:
			err = f.handleDelivery(delivered)
		}
		if err = cmp.Or(err, f.startStreams(ctx)); err != nil {
			return err
		}
	}
}

func (f *follower) pollStatus(ctx context.Context, statuses chan<- admin.FeedStatus) error {
	for {
		status, err := f.source.FetchStatus(ctx)
		if err != nil {
			return err
		}
		select {
		case statuses <- status:
		case <-ctx.Done():
		}
		if err := timer.SleepFor(ctx, statusInterval); err != nil {
			return err
		}
	}
}

// startStreams adds the partitions that were created after the cursor, from their first position.
func (f *follower) startStreams(ctx context.Context) error {
	nextPartition := f.status.NextPartition
	for id := range f.cursor.Slots.ListNeededPartitions() {
		if _, isFollowed := f.cursor.Positions[id]; !isFollowed && id < f.cursor.NextPartition {
			return f.describeLoss(id)
		}
		nextPartition = max(nextPartition, id+1)
	}
	for ; f.cursor.NextPartition < nextPartition; f.cursor.NextPartition++ {
		f.cursor.Positions[f.cursor.NextPartition] = order.Position{}
	}
	for _, id := range slices.Sorted(maps.Keys(f.cursor.Positions)) {
		if f.streams[id] == nil {
			ctx, cancel := context.WithCancel(ctx)
			started, read := &stream{cancel: cancel, consumed: make(chan struct{}, 1)}, admin.FeedRead{Partition: id, After: f.cursor.Positions[id], Prefix: f.cursor.Prefix}
			f.streams[id] = started
			f.workers.Go(func() { f.receiveBatches(ctx, read, started.consumed) })
		}
	}
	return nil
}

func (f *follower) isRetired(id slotmap.PartitionID) bool {
	return id < f.status.NextPartition && !slices.Contains(f.status.Partitions, id)
}

func (f *follower) describeLoss(id slotmap.PartitionID) error {
	cause := fmt.Sprintf("they are older than change_retention (%v), or no site has recorded them", f.status.Retention)
	if f.isRetired(id) {
		cause = fmt.Sprintf("they are older than change_retention (%v), or the nodes of that retired partition are gone", f.status.Retention)
	}
	return fmt.Errorf("%w: no reachable node retains the next changes of partition %d: %s", ErrNotRetained, id, cause)
}

// receiveBatches returns when ctx ends.
func (f *follower) receiveBatches(ctx context.Context, read admin.FeedRead, consumed <-chan struct{}) {
	deliver := func(batch *keychange.Batch, err error) {
		select {
		case f.deliveries <- delivery{read.Partition, batch, err}:
		case <-ctx.Done():
		}
	}
	for lostTime := (time.Time{}); ctx.Err() == nil; {
		attemptTime := time.Now()
		err := f.source.ReadFrames(ctx, read, func(frame []byte) error {
			batch := new(keychange.Batch)
			if err := codec.DecodeInto(frame, batch, keychange.SerializeBatch); err != nil || batch.After != read.After {
				deliver(nil, cmp.Or(err, fmt.Errorf("a batch of partition %d starts after position %v; expected %v", read.Partition, batch.After, read.After)))
				return codec.ErrMalformed
			}
			read.After, lostTime = batch.Through, time.Time{}
			deliver(batch, nil)
			select {
			case <-consumed:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if errors.Is(err, admin.ErrCutLost) {
			if lostTime = cmp.Or(lostTime, time.Now()); time.Since(lostTime) > lostChangesTimeout {
				lostTime = time.Time{}
				deliver(nil, err)
			}
		}
		_ = timer.SleepFor(ctx, retryDelay-time.Since(attemptTime)) // The loop ends with ctx.
	}
}

func (f *follower) handleDelivery(delivered delivery) error {
	s := f.streams[delivered.id]
	switch {
	case s == nil:
		return nil
	case delivered.err == nil:
		s.batch, s.hasAnswered = delivered.batch, true
	case !errors.Is(delivered.err, admin.ErrCutLost):
		return delivered.err
	case f.cursor.Slots.ListNeededPartitions()[delivered.id]:
		return f.describeLoss(delivered.id)
	case f.isRetired(delivered.id):
		s.cancel()
		delete(f.streams, delivered.id)
		delete(f.cursor.Positions, delivered.id)
	}
	// The progress of one partition can end the wait of another, whose progress can end that of a third.
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, id := range slices.Sorted(maps.Keys(f.streams)) {
			previous := f.cursor.Positions[id]
			if err := f.consumeBatch(id, f.streams[id]); err != nil {
				return err
			}
			hasAdvanced = hasAdvanced || f.cursor.Positions[id] != previous
		}
	}
	isFollowing := true
	for id := range f.cursor.Slots.ListNeededPartitions() {
		isFollowing = isFollowing && f.streams[id] != nil && f.streams[id].hasAnswered
	}
	return f.sink.Checkpoint(f.cursor, isFollowing)
}

// consumeBatch stops before the import of a slot whose previous owner may have further changes.
func (f *follower) consumeBatch(id slotmap.PartitionID, s *stream) error {
	b := s.batch
	if b == nil {
		return nil
	}
	for ; len(b.Proposals) > 0; b.Proposals = b.Proposals[1:] {
		p := &b.Proposals[0]
		if isConsumed, err := f.consumeProposal(id, b, p); !isConsumed {
			if p.Position.Epoch >= b.SlotsEpoch {
				f.cursor.Slots.ApplyTable(id, b.Slots)
			}
			return err
		}
	}
	f.cursor.Slots.ApplyTable(id, b.Slots)
	f.cursor.Positions[id], s.batch = b.Through, nil
	s.consumed <- struct{}{}
	return nil
}

func (f *follower) consumeProposal(id slotmap.PartitionID, batch *keychange.Batch, p *keychange.Proposal) (isConsumed bool, _ error) {
	change := &f.change
	change.Transaction, change.Position = appendTransaction(change.Transaction[:0], id, p), p.Position
	for recorded, err := range keychange.IterateSequence(p.Changes, keychange.SerializeChange) {
		if err != nil {
			return false, err
		}
		if recorded.Kind == keychange.KindSlotImport { // It is the only change of its proposal.
			if slots, err := slotmap.DecodeTable(recorded.Content); err != nil || !f.cursor.Slots.TryImport(id, slots) {
				return false, err
			}
			break
		}
		slot := f.cursor.Slots.Current.FindRun(recorded.GetSlot())
		if change.SlotVersion = slot.Version; slot.Owner != id {
			return false, fmt.Errorf("partition %d has changed key %.64q at position %v, although partition %d owned its slot", id, recorded.GetKeyName(), p.Position, slot.Owner)
		}
		if err := change.decodeContent(recorded, batch); err != nil {
			return false, fmt.Errorf("the change of key %.64q: %w", recorded.GetKeyName(), err)
		}
		if err := f.sink.ApplyChange(change); err != nil {
			return false, err
		}
	}
	f.cursor.Positions[id] = p.Position
	return true, nil
}
