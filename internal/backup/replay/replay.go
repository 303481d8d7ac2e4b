// Package replay applies the transactions of one replication stream to the cluster: each whole, exactly once, and
// after every earlier one that shares a key with it.
//
// A transaction belongs to the lane of its first key's slot. The cluster stores for each lane the offset of the
// last transaction that it has applied, and advances that with the transaction's writes. Lanes run concurrently, except
// those that share a key in the same round. A round ends before the next one starts.
package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/replication"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// laneCount and the lanes' key names are part of the format of an unfinished import. Most lanes lie within one partition.
	laneCount = 64
	laneSlots = slotmap.SlotCount / laneCount
	// One replay has several transactions only within these bounds, which are well below those of a MULTI.
	maxReplayKeys  = command.MaxTransactionKeys / 2
	maxReplayBytes = 512 << 10
)

// Sender runs replays concurrently, and repeats each until it has succeeded, or has an error with IsInvalid.
type Sender func(ctx context.Context, replays []admin.Replay) ([]admin.ReplayResult, error)

// Replayer holds the lanes of one stream.
type Replayer struct {
	sendReplays Sender
	fence       command.Fence
	keys        [laneCount][]byte
	// offsets are those that the cluster has confirmed.
	offsets [laneCount]int64
}

// Open ends every run with a lower generation than fence for the stream with streamIndex. It then sets the stream's
// stored offsets to offset, or reads them if that is command.AnyOffset.
func Open(ctx context.Context, sendReplays Sender, fence command.Fence, streamIndex int, offset int64) (*Replayer, error) {
	r := &Replayer{sendReplays: sendReplays, fence: fence}
	replays := make([]admin.Replay, laneCount)
	for number, keyCount := 0, 0; keyCount < laneCount; number++ {
		key := fmt.Appendf(nil, "\x00onetrip:offset:%d:%d", streamIndex, number)
		if lane := slotmap.GetSlot(key) / laneSlots; r.keys[lane] == nil {
			r.keys[lane], keyCount = key, keyCount+1
			replays[lane].Offsets = []command.OffsetChange{r.newOffsetChange(int(lane), command.AnyOffset, offset)}
		}
	}
	results, err := sendReplays(ctx, replays)
	for lane, result := range results {
		if r.offsets[lane] = result.Offset; err == nil && result.Error != "" {
			err = convertError(result)
		}
	}
	return r, err
}

func convertError(result admin.ReplayResult) error {
	if result.Error == command.ErrRunSuperseded.Error() {
		return command.ErrRunSuperseded
	}
	return errors.New(result.Error)
}

func (r *Replayer) newOffsetChange(lane int, previous, next int64) command.OffsetChange {
	return command.OffsetChange{Key: r.keys[lane], Generation: r.fence.Generation, Previous: previous, Next: next, DeadlineMilliseconds: r.fence.DeadlineMilliseconds}
}

// GetOffsetRange returns the lowest and the highest offset of the lanes. One without an offset has command.AnyOffset.
func (r *Replayer) GetOffsetRange() (lowest, highest int64) {
	return slices.Min(r.offsets[:]), slices.Max(r.offsets[:])
}

// chain has the transactions of a round that must run in order.
type chain struct {
	transactions []*replication.Transaction
	// maxCount bounds the transactions of its next replay, and sentCount is the number in the last one.
	maxCount, sentCount int
}

func getLane(t *replication.Transaction) int { return int(t.Slot / laneSlots) }

// ApplyRound returns once transactions have taken effect. They must have writes, and follow those of the previous round.
func (r *Replayer) ApplyRound(ctx context.Context, transactions []replication.Transaction) error {
	for chains := r.buildChains(transactions); len(chains) > 0; {
		replays := make([]admin.Replay, len(chains))
		for index, c := range chains {
			replays[index] = r.buildReplay(c)
		}
		results, err := r.sendReplays(ctx, replays)
		for index := 0; index < len(chains) && err == nil; index++ {
			err = r.advanceChain(chains[index], results[index])
		}
		if err != nil {
			return err
		}
		chains = slices.DeleteFunc(chains, func(c *chain) bool { return len(c.transactions) == 0 })
	}
	return nil
}

// buildChains omits the transactions that an earlier run has applied. No two chains share a lane or a key.
func (r *Replayer) buildChains(transactions []replication.Transaction) []*chain {
	var chainIndexes [laneCount]int
	for lane := range chainIndexes {
		chainIndexes[lane] = lane
	}
	lanesByKey := make(map[order.KeyHash]int, len(transactions))
	for index := range transactions {
		lane := getLane(&transactions[index])
		for _, key := range transactions[index].Keys {
			otherLane, isKnown := lanesByKey[key]
			if merged := chainIndexes[otherLane]; isKnown && merged != chainIndexes[lane] {
				for member, chainIndex := range chainIndexes {
					if chainIndex == merged {
						chainIndexes[member] = chainIndexes[lane]
					}
				}
			}
			lanesByKey[key] = lane
		}
	}
	chains := make([]*chain, laneCount)
	for index := range transactions {
		if t := &transactions[index]; t.End.Offset > r.offsets[getLane(t)] {
			c := &chains[chainIndexes[getLane(t)]]
			if *c == nil {
				*c = &chain{maxCount: len(transactions)}
			}
			(*c).transactions = append((*c).transactions, t)
		}
	}
	return slices.DeleteFunc(chains, func(c *chain) bool { return c == nil })
}

// buildReplay sets c.sentCount.
func (r *Replayer) buildReplay(c *chain) (replay admin.Replay) {
	nextOffsets, keyCount := r.offsets, 0
	c.sentCount = 0
	for _, t := range c.transactions[:min(len(c.transactions), c.maxCount)] {
		if keyCount += len(t.Keys); c.sentCount > 0 && (keyCount > maxReplayKeys || len(replay.Requests)+len(t.Requests) > maxReplayBytes) {
			break
		}
		replay.Requests, nextOffsets[getLane(t)] = append(replay.Requests, t.Requests...), t.End.Offset
		c.sentCount++
	}
	for lane, next := range nextOffsets {
		if next != r.offsets[lane] {
			replay.Offsets = append(replay.Offsets, r.newOffsetChange(lane, r.offsets[lane], next))
		}
	}
	return replay
}

// advanceChain halves a replay that was refused, since it may exceed a limit that each of its transactions keeps.
func (r *Replayer) advanceChain(c *chain, result admin.ReplayResult) error {
	if result.Error == "" {
		for _, t := range c.transactions[:c.sentCount] {
			r.offsets[getLane(t)] = t.End.Offset
		}
		c.transactions = c.transactions[c.sentCount:]
		return nil
	}
	switch err := convertError(result); {
	case errors.Is(err, command.ErrRunSuperseded):
		return err
	case c.sentCount == 1:
		return fmt.Errorf("%w: %s: %w", replication.ErrUnsupported, c.transactions[0].Describe(), err)
	}
	c.maxCount = c.sentCount / 2
	return nil
}
