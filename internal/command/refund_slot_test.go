package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSlotWideImmediateExpiryNeedsNoCounterKeyFromClusterVersion2(t *testing.T) {
	for _, test := range []struct {
		version         byte
		slotOwner       string
		isRetryExpected bool
	}{{0, "s", false}, {0, "other", true}, {fourthReleaseVersion, "s", true}} {
		d := newDatabase(t)
		d.runScript("MULTI SET {s}seat held EX 600; ONEXPIRE {s}seat {s}free 1")
		operation := compileLine(t, "EXPIRE {s}seat 0")
		payload, _ := command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
		if test.version != 0 {
			payload[0] = test.version << 4
		}
		keys := []order.KeyHash{operation.Keys[0], order.GetSlotKey(slotmap.GetSlot([]byte(test.slotOwner)))}
		_, undeclared, err := command.Execute(d.state, order.Position{Epoch: 2, Timestamp: d.now}, keys, payload, true)
		testutil.RequireNoError(t, err)
		if refunded := d.runLine("GET {s}free"); (undeclared != nil) != test.isRetryExpected || (refunded == "1") == test.isRetryExpected {
			t.Errorf("%+v: the undeclared keys are %v, and the counter is %s", test, undeclared, refunded)
		}
	}
}
