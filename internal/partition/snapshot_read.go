package partition

import (
	"context"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// cancelableSnapshot ends its scans once ctx has ended.
type cancelableSnapshot struct {
	*statemachine.Snapshot
	ctx context.Context
}

func (s cancelableSnapshot) Scan(from, to []byte, visit func(storageKey, value []byte) bool) {
	s.Snapshot.Scan(from, to, func(storageKey, value []byte) bool { return s.ctx.Err() == nil && visit(storageKey, value) })
}

// interceptLongScan returns the done of a partition read. It repeats a KEYS, or a DBSIZE that has too many rows for the loop, on another goroutine.
func (p *Partition) interceptLongScan(read submission) func(operation.Reply) {
	now := p.interval
	return func(reply operation.Reply) {
		if string(reply.Data) == command.ReplyLongScan {
			go func() { read.done(p.readSnapshot(&read, now)) }()
		} else {
			read.done(reply)
		}
	}
}

// readSnapshot reads a checkpoint that is no older than the read's barrier. It checks the claims again, since the slots may have left meanwhile.
func (p *Partition) readSnapshot(read *submission, now order.Interval) operation.Reply {
	deadline := read.operation.Deadline
	if deadline.IsZero() {
		deadline = p.start.Add(read.arrivalTime + operation.RequestTimeout)
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	select {
	case p.backgroundReads.scanSemaphore <- struct{}{}:
		defer func() { <-p.backgroundReads.scanSemaphore }()
	case <-ctx.Done():
		return p.refuseForLoad(flowcontrol.CauseDeadline)
	}
	var movedReply *operation.Reply
	snapshot, err := p.openViewAfter(ctx, statemachine.ViewOptions{}, func() {
		if p.replica.CheckClaims(read.operation.Claims, true) != replica.ClaimValid {
			movedReply = new(p.getRefusal(replica.OutcomeMoved))
		}
	})
	if err != nil {
		return p.refuseForLoad(flowcontrol.CauseDeadline)
	}
	defer snapshot.Close()
	if movedReply != nil {
		return *movedReply
	}
	return p.scanSnapshot(ctx, snapshot, now, func(rows command.KeyCounter, now order.Interval) []byte {
		return command.ReadSnapshot(rows, now, read.operation.Payload)
	})
}

// scanSnapshot runs a KEYS or DBSIZE by readRows. The caller holds scanSemaphore.
func (p *Partition) scanSnapshot(ctx context.Context, snapshot *statemachine.Snapshot, now order.Interval, readRows func(command.KeyCounter, order.Interval) []byte) operation.Reply {
	earliest, err := p.options.Monitor.WaitForLowerEnd(ctx)
	if err != nil {
		return p.getRefusal(replica.OutcomeNoQuorum)
	}
	now.Earliest = min(now.Earliest, earliest)
	reply := readRows(cancelableSnapshot{snapshot, ctx}, now)
	if ctx.Err() != nil {
		return p.refuseForLoad(flowcontrol.CauseDeadline)
	}
	return operation.NewExecutedReply(reply)
}
