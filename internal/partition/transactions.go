package partition

import (
	"context"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// This file drives a replica's part in transactions across partitions.

// collectionInterval is the period of the search for inputs that no partner needs any more.
const collectionInterval = 500 * time.Millisecond

// ReceiveExchange queues an exchange message from the replica of a partition at a site. It keeps encoded.
func (p *Partition) ReceiveExchange(partition placement.PartitionID, site knowledge.Site, encoded []byte) {
	p.inbox.addMessage(receivedMessage{from: site, encoded: encoded, isExchange: true, partition: partition})
}

func (p *Partition) deliverMessage(received receivedMessage) error {
	if received.isExchange {
		return p.replica.ReceiveExchange(p.now, received.partition, received.from, received.encoded)
	}
	return p.replica.Receive(p.now, received.from, received.encoded)
}

// interceptRefusal returns a replacement for done that tells the partners if their transaction cannot succeed, so that they need no timeout.
func (p *Partition) interceptRefusal(participation *command.Participation, done func(operation.Reply)) func(operation.Reply) {
	return func(reply operation.Reply) {
		for _, partner := range participation.Partitions {
			if reply.Outcome != replica.OutcomeExecuted && partner != p.options.ID {
				p.options.SendExchange(partner, p.options.Site, replica.EncodeRefusal(participation.TransactionID, reply.Outcome))
			}
		}
		done(reply)
	}
}

// followPartnerClocks keeps the protocol clocks of different partitions together, whose nodes exchange no probes. A step
// turns local reads off, but the later partition would otherwise take the wait for this one for a backlog, and refuse transactions.
func (p *Partition) followPartnerClocks() {
	if partnerTime := p.replica.TakePartnerTime(); partnerTime != 0 {
		p.options.StepClock(partnerTime)
	}
}

// runCollector proposes the deletion of inputs until ctx ends, while Status.ShouldSweep is set.
func (p *Partition) runCollector(ctx context.Context) {
	var collector replica.Collector
	for timer.SleepFor(ctx, collectionInterval) == nil {
		var shouldScan bool
		collectInputs := func() error {
			shouldScan = p.replica.CollectInputs(p.now, &collector, p.options.IsRetired)
			return nil
		}
		if p.GetStatus().ShouldSweep && p.callOnLoop(ctx, collectInputs) == nil && shouldScan {
			collector.ScanInputs(p.options.Machine.ScanExchangeRows)
		}
	}
}

// CheckIndependence returns an error if a replica may need partner for a piece that was committed before the call (rule X16).
func (p *Partition) CheckIndependence(ctx context.Context, partner placement.PartitionID) error {
	if err := p.PassBarrier(ctx); err != nil {
		return err
	}
	return p.callOnLoop(ctx, func() error {
		if p.replica.NeedsPartner(partner) {
			return fmt.Errorf("%w: partition %d has yet to store its transactions with partition %d", replica.ErrNotReady, p.options.ID, partner)
		}
		return nil
	})
}

func isGlobal(keys []order.KeyHash) bool { return len(keys) == 1 && keys[0] == order.GlobalKey }

// submitUnblockedSweep submits the part of a sweep that would wait for no suspended proposal. A later scan finds the rest again.
func (p *Partition) submitUnblockedSweep(sweep replica.Request) {
	shouldSubmit, checkedAt := true, p.now.Monotonic
	if isGlobal(sweep.Keys) { // A late attempt could follow another site's global proposal, which the check has not seen.
		shouldSubmit, sweep.IsReturnable = p.replica.MayProposeGlobal(), true
		sweep.IsAbandoned = func() bool { return p.now.Monotonic-checkedAt > order.GlobalDelay/2 }
	}
	if p.replica.IsBlocked(sweep.Keys, sweep.Payload) {
		var remainder command.Operation
		remainder, shouldSubmit = p.options.Machine.FilterKeySweep(sweep.Payload, func(single command.Operation) bool { return !p.replica.IsBlocked(single.Keys, single.Payload) })
		sweep.Keys, sweep.Payload = remainder.Keys, remainder.Payload
	}
	if shouldSubmit {
		p.replica.Submit(p.now, sweep)
	} else {
		sweep.Done(replica.Result{})
	}
}
