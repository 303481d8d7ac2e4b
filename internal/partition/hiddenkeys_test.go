package partition

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/order"
)

func TestRetryDeclaresTheCountersOfOtherRetries(t *testing.T) {
	p := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	p.retriedRefunds.AddPayload(compileOperation(t, "ONEXPIRE", "{s}seat", "{s}quota", "1").Payload)
	actual := p.findHiddenKeys([][]byte{compileOperation(t, "EXPIRE", "{s}seat", "0").Payload})[0]
	if expected := []order.KeyHash{order.HashKey([]byte("{s}quota"))}; !slices.Equal(actual, expected) {
		t.Errorf("the retry declares %v; expected %v", actual, expected)
	}
}

func TestOnlyAnImmediateExpiryDeclaresTheCountersOfVoidedWrites(t *testing.T) {
	p := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[0]
	p.concurrentRefunds.AddPayload(compileOperation(t, "ONEXPIRE", "{s}seat", "{s}quota", "1").Payload)
	for seconds, expected := range map[string][]order.KeyHash{"0": {order.HashKey([]byte("{s}quota"))}, "600": nil} {
		if actual := p.findHiddenKeys([][]byte{compileOperation(t, "EXPIRE", "{s}seat", seconds).Payload})[0]; !slices.Equal(actual, expected) {
			t.Errorf("the retry of EXPIRE %s declares %v; expected %v", seconds, actual, expected)
		}
	}
}
