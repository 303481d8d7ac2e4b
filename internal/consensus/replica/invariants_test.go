package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestViolatedInvariantStopsReplica(t *testing.T) {
	for expected, violateInvariant := range map[string]func(*testNode){
		"violate durable <= checkpointed": func(n *testNode) { n.NotifyDurable(order.Position{Epoch: 2}) },
		"stable <= frontier":              func(n *testNode) { n.positions.raiseStable(order.Position{Epoch: 2}) },
		"is below the stable position":    func(n *testNode) { n.positions.resetToCheckpoint(genesis) },
		"while no flush is in flight":     func(n *testNode) { n.NotifySynced(n.getClock(), 1) },
		"while no batch is running":       func(n *testNode) { n.NotifyExecuted(false) },
		"be among the heard sites":        func(n *testNode) { n.links.setSites(0b001, 0b011, 0) },
		"3 is appended after epoch 1":     func(n *testNode) { n.epochs.appendEpoch(&epoch{number: 3}) },
		"the first retained epoch is 1":   func(n *testNode) { n.epochs.buildBase(order.Position{Epoch: 2}) },
		"while another is in flight": func(n *testNode) {
			n.startFlush()
			n.buildFlush()
		},
		"a store flush starts": func(n *testNode) {
			n.checkpoints.startStoreFlush(0)
			n.checkpoints.startStoreFlush(flushInterval)
		},
		"InstallSnapshot is called while a batch is running": func(n *testNode) {
			n.executor.isBatchRunning = true
			_ = n.InstallSnapshot(Checkpoint{})
		},
		"a boot of another lineage": func(n *testNode) {
			n.identity.member.Boot++
			n.startFlush()
		},
		"retainedBytes is 1": func(n *testNode) {
			n.epochs.retainedBytes++
			n.epochs.discardOldest()
		},
		"isAnswered=false": func(n *testNode) {
			n.submitRequest("x")
			n.finishRequest(n.requests.unassigned[0])
		},
		"do not end with lastBarrier 2": func(n *testNode) {
			n.reads.addBarrier(0)
			n.reads.lastBarrier++
			n.reads.removeFirstBarrier()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			a, _, _ := startNodes(t, buildTestPlan(false))
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, expected) {
					t.Errorf("the panic is %q; expected one that contains %q", message, expected)
				}
			}()
			violateInvariant(a)
		})
	}
}
