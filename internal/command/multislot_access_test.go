package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
)

func TestPayloadMayAccessTheSlotsOfItsKeysAndTokens(t *testing.T) {
	slot := slotmap.GetSlot([]byte("a"))
	slots := slotmap.Table{{First: slot, Last: slot, Version: 2}}
	for line, expected := range map[string]bool{
		"SET {a}x 1": true, "MSET b 1 a 1": true, "RESOLVE a order 60": true, "DBSIZE": true,
		"SET b 1": false, "MSET b 1 c 1": false, "ONCE order SET b 1": false, "RESOLVE b order 60": false,
	} {
		if actual := command.MayAccessSlots(compileLine(t, line).Payload, slots); actual != expected {
			t.Errorf("MayAccessSlots is %t for %q, expected %t", actual, line, expected)
		}
	}
	if !command.MayAccessSlots([]byte("malformed"), slots) {
		t.Error("MayAccessSlots is false for a malformed payload")
	}
}
