package partition

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
)

func TestRetryDeclaresTheCountersOfOtherRetries(t *testing.T) {
	p := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	p.retriedRefunds.AddPayload(compileOperation(t, "ONEXPIRE", "{s}seat", "{s}quota", "1").Payload)
	actual := p.findUndeclaredKeys([][]byte{compileOperation(t, "EXPIRE", "{s}seat", "0").Payload})[0]
	if expected := []order.KeyHash{order.HashKey([]byte("{s}quota"))}; !slices.Equal(actual, expected) {
		t.Errorf("the retry declares %v; expected %v", actual, expected)
	}
}

func TestOnlyAnImmediateExpiryDeclaresTheCountersOfVoidedWrites(t *testing.T) {
	p := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	p.concurrentRefunds.AddPayload(compileOperation(t, "ONEXPIRE", "{s}seat", "{s}quota", "1").Payload)
	for seconds, expected := range map[string][]order.KeyHash{"0": {order.HashKey([]byte("{s}quota"))}, "600": nil} {
		if actual := p.findUndeclaredKeys([][]byte{compileOperation(t, "EXPIRE", "{s}seat", seconds).Payload})[0]; !slices.Equal(actual, expected) {
			t.Errorf("the retry of EXPIRE %s declares %v; expected %v", seconds, actual, expected)
		}
	}
}

func TestRetriedPipelineDeclaresABoundedNumberOfConcurrentCounters(t *testing.T) {
	const releaseCount, countersPerSeat = 100, 128
	for seatCount, expectedCount := range map[int]int{2: 2 * countersPerSeat, releaseCount: 4096} {
		p := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
		var payloads [][]byte
		for index := range releaseCount {
			seat := fmt.Sprint("{s}seat", index%seatCount)
			for counterIndex := range countersPerSeat {
				p.concurrentRefunds.AddPayload(compileOperation(t, "ONEXPIRE", seat, fmt.Sprint("{s}quota", counterIndex), "1").Payload)
			}
			payloads = append(payloads, compileOperation(t, "EXPIRE", seat, "0").Payload)
		}
		if actualCount := len(slices.Concat(p.findUndeclaredKeys(payloads)...)); actualCount != expectedCount {
			t.Errorf("%d retries on %d seats declare %d counters; expected %d", releaseCount, seatCount, actualCount, expectedCount)
		}
	}
}
