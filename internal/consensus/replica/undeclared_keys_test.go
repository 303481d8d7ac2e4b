package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// refundingMachine needs the hash of each payload as a further key, or a slot key, and evaluates no read.
type refundingMachine struct{ StateMachine }

func (m refundingMachine) Read([]byte) ([]byte, bool) { return nil, false }

func (m refundingMachine) Execute(position order.Position, keys []order.KeyHash, payload []byte, needsReply bool) ([]byte, []order.KeyHash) {
	if counter := order.HashKey(payload); !slices.Contains(keys, counter) && !order.IsSlotWide(keys) {
		return nil, []order.KeyHash{counter}
	}
	return m.StateMachine.Execute(position, keys, payload, needsReply)
}

func TestUndeclaredKeysCostAPipelineOneRetryAndAReadNone(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		a, b, c := startNodes(t, buildTestPlan(false))
		for _, n := range []*testNode{a, b, c} {
			n.executor.machine = refundingMachine{n.executor.machine}
		}
		a.findUndeclaredKeys = func(payloads [][]byte) (keys [][]order.KeyHash) {
			for _, payload := range payloads {
				keys = append(keys, []order.KeyHash{order.HashKey(payload)})
			}
			return keys
		}
		var attemptCounts []int
		for _, payload := range []byte("uvwxyz") {
			a.Submit(a.getClock(), Request{
				Session: SessionID{Connection: 1}, IsRead: isRead, Keys: []order.KeyHash{1}, Payload: []byte{payload},
				Done: func(result Result) { attemptCounts = append(attemptCounts, result.AttemptCount) },
			})
		}
		for range 8 {
			passCloseDeadline(a, b, c)
		}
		expected := slices.Repeat([]int{map[bool]int{false: 2, true: 1}[isRead]}, 6)
		if b.requireValue("uvwxyz"); !slices.Equal(attemptCounts, expected) {
			t.Errorf("isRead=%t: the requests took %v attempts; expected %v", isRead, attemptCounts, expected)
		}
	}
}

func TestEverySiteObservesAPayloadThatLackedKeys(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	observed := ""
	for _, n := range []*testNode{a, b, c} {
		n.executor.machine = refundingMachine{n.executor.machine}
		n.observeUndeclared = func(payload []byte) { observed += string(payload) }
	}
	a.submitRequest("x")
	for range 8 {
		passCloseDeadline(a, b, c)
	}
	if b.requireValue("x"); observed != "xxx" {
		t.Errorf("the sites observed %q; expected the first attempt once each", observed)
	}
}

// runPipelineWithUnseenCounters executes one write for each byte of payloads, in one session. No dry run finds their counters.
func runPipelineWithUnseenCounters(t *testing.T, payloads string, observeConcurrent func([]byte)) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for _, n := range []*testNode{a, b, c} {
		n.executor.machine, n.observeConcurrent = refundingMachine{n.executor.machine}, observeConcurrent
	}
	for _, payload := range []byte(payloads) {
		a.Submit(a.getClock(), Request{
			Session: SessionID{Connection: 1}, Keys: []order.KeyHash{1}, Payload: []byte{payload},
			Done: func(Result) {},
		})
	}
	for range 8 * len(payloads) {
		passCloseDeadline(a, b, c)
	}
	b.requireValue(payloads)
}

func TestEverySiteObservesAVoidedWrite(t *testing.T) {
	observed := ""
	if runPipelineWithUnseenCounters(t, "xy", func(payload []byte) { observed += string(payload) }); observed != "yyy" {
		t.Errorf("the sites observed %q; expected the voided attempt once each", observed)
	}
}

func TestRetryObservesThePendingWritesOnItsKeysOnce(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	observed := ""
	a.observeConcurrent = func(payload []byte) { observed += string(payload) }
	a.findUndeclaredKeys = func([][]byte) [][]order.KeyHash { return nil }
	a.submitRequest("x")
	a.submitRequest("y")
	a.sendTo()
	a.submitRequest("z")
	for range 2 {
		a.requests.unassigned[0].needsUndeclaredKeys = true
		if a.declareUndeclaredKeys(); observed != "xy" {
			t.Errorf("the retry observed %q; expected xy", observed)
		}
	}
}

// The counter of a hold that is still on its way from another site is such an unseen one.
func TestUnseenCountersCostAPipelineOneRetry(t *testing.T) {
	const payloads = "uvwxyz"
	a, b, c := startNodes(t, buildTestPlan(false))
	for _, n := range []*testNode{a, b, c} {
		n.executor.machine = refundingMachine{n.executor.machine}
	}
	maxAttemptCount := 0
	for _, payload := range []byte(payloads) {
		a.Submit(a.getClock(), Request{
			Session: SessionID{Connection: 1}, Keys: []order.KeyHash{1}, Payload: []byte{payload}, MayBecomeSlotWide: true,
			Done: func(result Result) { maxAttemptCount = max(maxAttemptCount, result.AttemptCount) },
		})
	}
	for range 8 * len(payloads) {
		passCloseDeadline(a, b, c)
	}
	if b.requireValue(payloads); maxAttemptCount > 3 {
		t.Fatalf("a write of the pipeline took %d attempts, expected at most 3, since the third is slot-wide", maxAttemptCount)
	}
	knownissue.ExpectFailure(t, func() error {
		if maxAttemptCount > 2 {
			return fmt.Errorf("a write of the pipeline took %d attempts, expected at most 2", maxAttemptCount)
		}
		return nil
	})
}
