package partition

import (
	"context"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/router"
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

// interceptLongCount returns the done of a partition read. It repeats a DBSIZE that has too many rows for the loop on another goroutine.
func (p *Partition) interceptLongCount(read submission) func(router.Reply) {
	return func(reply router.Reply) {
		if string(reply.Data) == command.ReplyLongCount {
			go func() { read.done(p.countKeysInSnapshot(&read)) }()
		} else {
			read.done(reply)
		}
	}
}

// countKeysInSnapshot reads a checkpoint that is no older than the read's barrier. It checks the claims again, since the slots may have left meanwhile.
func (p *Partition) countKeysInSnapshot(read *submission) router.Reply {
	deadline := read.operation.Deadline
	if deadline.IsZero() {
		deadline = p.start.Add(read.arrivalTime + router.RequestTimeout)
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	p.backgroundReads.countMutex.Lock()
	defer p.backgroundReads.countMutex.Unlock()
	var movedReply *router.Reply
	snapshot, err := p.waitForSnapshot(ctx, func(deliver func(*statemachine.Snapshot, error)) {
		if p.replica.CheckClaims(read.operation.Claims, true) != replica.ClaimValid {
			movedReply = new(p.getRefusal(replica.OutcomeMoved))
		}
		p.options.Machine.TakeSnapshot(func(snapshot *statemachine.Snapshot) { deliver(snapshot, nil) })
	})
	if err != nil {
		return p.getRefusal(replica.OutcomeOverloaded)
	}
	defer snapshot.Close()
	if movedReply != nil {
		return *movedReply
	}
	reply := command.CountKeys(cancelableSnapshot{snapshot, ctx}, read.operation.Payload)
	if ctx.Err() != nil {
		return p.getRefusal(replica.OutcomeOverloaded)
	}
	return router.NewExecutedReply(reply)
}
