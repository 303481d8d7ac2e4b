package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// The states of an order record.
const (
	orderAbsent byte = iota
	orderStored
	orderPending // its write is in progress
	orderUnknown // its write has an unknown outcome, or an earlier run may have deleted it
)

// orderAuditsPerNode bounds the concurrent reads of auditOrders.
const orderAuditsPerNode = 32

// orderLog is the window of one site's order records, which are numbered in sequence. It starts with the
// site's share of the preloaded keys, and deletes its oldest block for each new one.
type orderLog struct {
	flow           *bookingFlow
	origin         *site
	preloadedCount int

	mutex         sync.Mutex
	firstSequence int    // of the oldest order whose deletion has not started
	states        []byte // from firstSequence on
	checkedCount  int    // answered reads and writes
}

// orderReference identifies the order of one call.
type orderReference struct {
	log       *orderLog
	sequence  int
	wasStored bool // before the call
}

func (f *bookingFlow) newOrderLog(origin *site) *orderLog {
	state := orderAbsent
	if f.ShouldPreload {
		state = orderStored
	} else if f.ReusedPrefix != "" {
		state = orderUnknown
	}
	count := f.Workload.KeyCount / workload.OrderBlockSize / len(f.sites) * workload.OrderBlockSize
	return &orderLog{flow: f, origin: origin, preloadedCount: count, states: bytes.Repeat([]byte{state}, count)}
}

// getIndex interleaves the blocks of the sites. New orders have indexes from KeyCount on.
func (o orderReference) getIndex() workload.KeyIndex {
	const size = workload.OrderBlockSize
	flow := o.log.flow
	firstBlock, block, preloadedBlockCount := 0, o.sequence/size, o.log.preloadedCount/size
	if block < preloadedBlockCount {
		// Each run starts to delete at another block, which keeps the key count nearly level under --reuse.
		block = (block + int(flow.dataset.runTag)) % preloadedBlockCount
	} else {
		firstBlock, block = (flow.Workload.KeyCount+size-1)/size, block-preloadedBlockCount
	}
	return workload.KeyIndex((firstBlock+block*len(flow.sites)+int(o.log.origin.index))*size + o.sequence%size)
}

func (o orderReference) appendKey(buffer []byte) []byte {
	return o.log.flow.dataset.appendKey(buffer, history.Key{Space: workload.SpaceRegister, Index: o.getIndex()})
}

func (l *orderLog) allocateOrder() orderReference {
	const size = workload.OrderBlockSize
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.states = append(l.states, orderPending)
	if len(l.states) >= l.preloadedCount+size && !slices.Contains(l.states[:size], orderPending) {
		sequence, states := l.firstSequence, l.states[:size]
		l.firstSequence, l.states = sequence+size, l.states[size:]
		l.flow.tasks.Go(func() { l.deleteBlock(sequence, states) })
	}
	return orderReference{log: l, sequence: l.firstSequence + len(l.states) - 1}
}

func (l *orderLog) deleteBlock(firstSequence int, states []byte) {
	keys := make([][]byte, len(states))
	for offset := range keys {
		keys[offset] = orderReference{log: l, sequence: firstSequence + offset}.appendKey(make([]byte, 0, maxKeySize))
	}
	minCount, maxCount := bytes.Count(states, []byte{orderStored}), len(states)-bytes.Count(states, []byte{orderAbsent})
	l.flow.reportMaintenanceError(l.flow.deleteKeys(l.flow.ctx, int(l.origin.index), keys, minCount, maxCount))
}

// findRecentOrder returns the order that has age newer ones.
func (l *orderLog) findRecentOrder(age int) orderReference {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := len(l.states) - 1 - age%len(l.states)
	return orderReference{l, l.firstSequence + offset, l.states[offset] == orderStored}
}

// updateState calls update with the order's state, unless its deletion has started.
func (o orderReference) updateState(update func(state *byte) error) error {
	o.log.mutex.Lock()
	defer o.log.mutex.Unlock()
	if o.log.checkedCount++; o.sequence < o.log.firstSequence {
		return nil
	}
	return update(&o.log.states[o.sequence-o.log.firstSequence])
}

var errUnwrittenOrder = errors.New("the order exists, though its write was refused or never sent")

func (o orderReference) recordWrite(answer history.Answer) {
	if err := o.updateState(func(state *byte) error {
		switch {
		case answer == history.AnswerAborted && *state == orderStored:
			return errUnwrittenOrder
		case answer == history.AnswerAborted:
			*state = orderAbsent
		case answer == history.AnswerGranted:
			*state = orderStored
		case *state == orderPending:
			*state = orderUnknown
		}
		return nil
	}); err != nil {
		o.log.flow.findings.addFinding(history.VerdictFailed, fmt.Sprintf("%s: %v", o.appendKey(nil), err))
	}
}

// checkRead checks the value that a read returned, which is nil for an absent key.
func (o orderReference) checkRead(value []byte) error {
	if value != nil {
		if _, err := o.log.flow.dataset.identifyValue(o.getIndex(), value); err != nil {
			return err
		}
	}
	return o.updateState(func(state *byte) error {
		switch {
		case value == nil && o.wasStored:
			return errors.New("stale read or lost order")
		case value != nil && *state == orderAbsent:
			return errUnwrittenOrder
		case value != nil:
			*state = orderStored
		}
		return nil
	})
}

// auditOrders reads each order that the run wrote and has not deleted, each block at the next site. Every call must have ended.
func (f *bookingFlow) auditOrders() error {
	group, ctx := errgroup.WithContext(f.ctx)
	group.SetLimit(orderAuditsPerNode * len(f.loadNodes))
	for _, l := range f.orderLogs {
		for sequence := max(l.firstSequence, l.preloadedCount); sequence < l.firstSequence+len(l.states); sequence += workload.OrderBlockSize {
			group.Go(func() error { return l.auditBlock(ctx, sequence) })
		}
	}
	return group.Wait()
}

func (l *orderLog) auditBlock(ctx context.Context, firstSequence int) error {
	states := l.states[firstSequence-l.firstSequence:]
	var orders []orderReference
	var keys [][]byte
	for offset, state := range states[:min(len(states), workload.OrderBlockSize)] {
		orders = append(orders, orderReference{l, firstSequence + offset, state == orderStored})
		keys = append(keys, orders[offset].appendKey(nil))
	}
	return l.flow.executeMaintenance(ctx, firstSequence/workload.OrderBlockSize, "MGET", keys, func(_ *maintenanceResult, parser *replyParser) {
		parser.expectArray(len(orders))
		for index, order := range orders {
			if err := order.checkRead(parser.readBulk()); err != nil {
				parser.requireCondition(false, fmt.Errorf("%s: %w", keys[index], err))
			}
		}
	})
}
