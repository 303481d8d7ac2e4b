// Package replay applies the transactions of one replication stream to the cluster: each whole, exactly once, and
// after every earlier one that shares a key with it.
//
// A transaction belongs to the lane of its first key's slot. The cluster stores for each lane the offset of the
// last transaction that it has applied, and advances that with the transaction's writes. Lanes run concurrently, except
// those that share a key in the same round, which form one chain. The replays of a chain are pipelined: each requires
// an offset that its predecessor stores. A round ends before the next one starts.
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
	// maxReplayBytes bounds a replay of several transactions. A larger payload would need another round trip to be spread.
	maxReplayBytes = 16 << 10
)

// Sender runs replays concurrently, and repeats each until it has succeeded, is skipped, or has an error with IsInvalid.
type Sender func(ctx context.Context, replays []admin.Replay) ([]admin.ReplayResult, error)

// Replayer holds the lanes of one stream.
type Replayer struct {
	sendReplays Sender
	fence       command.Fence
	keys        [laneCount][]byte
	// offsets are those that the cluster has confirmed.
	offsets [laneCount]int64
	// NameSum adds the name sums of the lanes, as of Open. See command.OffsetChange.
	NameSum uint64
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
		r.NameSum += uint64(result.NameSum)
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

// batch has the transactions of one replay. It may be divided, but never joined with another, so that a delayed
// replay has either all or none of the transactions of each later one.
type batch []*replication.Transaction

// chain has the batches of a round that must run in order.
type chain struct {
	batches []batch
	// lastByteCount is the size of the last batch, while buildChains runs.
	lastByteCount int
}

func (c *chain) addTransaction(t *replication.Transaction) {
	if c.lastByteCount += len(t.Requests); len(c.batches) == 0 || c.lastByteCount > maxReplayBytes {
		c.batches, c.lastByteCount = append(c.batches, nil), len(t.Requests)
	}
	c.batches[len(c.batches)-1] = append(c.batches[len(c.batches)-1], t)
}

func getLane(t *replication.Transaction) int { return int(t.Slot / laneSlots) }

// ApplyRound returns once transactions have taken effect. They must have writes, and follow those of the previous round.
func (r *Replayer) ApplyRound(ctx context.Context, transactions []replication.Transaction) error {
	for chains := r.buildChains(transactions); len(chains) > 0; {
		var replays []admin.Replay
		for _, c := range chains {
			replays = r.appendReplays(replays, c)
		}
		results, err := r.sendReplays(ctx, replays)
		for index := 0; index < len(chains) && err == nil; index++ {
			count := len(chains[index].batches)
			err, results = r.advanceChain(chains[index], results[:count]), results[count:]
		}
		if err != nil {
			return err
		}
		chains = slices.DeleteFunc(chains, func(c *chain) bool { return len(c.batches) == 0 })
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
				*c = new(chain)
			}
			(*c).addTransaction(t)
		}
	}
	return slices.DeleteFunc(chains, func(c *chain) bool { return c == nil })
}

// appendReplays appends one replay for each batch of c.
func (r *Replayer) appendReplays(replays []admin.Replay, c *chain) []admin.Replay {
	offsets, previousLane := r.offsets, -1
	for _, transactions := range c.batches {
		replay, nextOffsets := admin.Replay{FollowsPrevious: previousLane >= 0}, offsets
		for _, t := range transactions {
			replay.Requests, nextOffsets[getLane(t)] = append(replay.Requests, t.Requests...), t.End.Offset
		}
		for lane, next := range nextOffsets {
			if next != offsets[lane] || lane == previousLane {
				replay.Offsets = append(replay.Offsets, r.newOffsetChange(lane, offsets[lane], next))
			}
		}
		replays, offsets, previousLane = append(replays, replay), nextOffsets, getLane(transactions[0])
	}
	return replays
}

// advanceChain halves a batch that was refused, since it may exceed a limit that each of its transactions keeps.
func (r *Replayer) advanceChain(c *chain, results []admin.ReplayResult) error {
	for _, result := range results {
		first := c.batches[0]
		switch {
		case result.IsSkipped:
			return nil
		case result.Error == "":
			for _, t := range first {
				r.offsets[getLane(t)] = t.End.Offset
			}
			c.batches = c.batches[1:]
		case result.Error == command.ErrRunSuperseded.Error():
			return command.ErrRunSuperseded
		case len(first) == 1:
			return fmt.Errorf("%w: %s: %s", replication.ErrUnsupported, first[0].Describe(), result.Error)
		default:
			c.batches = slices.Replace(c.batches, 0, 1, first[:len(first)/2], first[len(first)/2:])
			return nil
		}
	}
	return nil
}
