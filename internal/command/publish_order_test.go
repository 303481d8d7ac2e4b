package command_test

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestMessageIsOrderedInTheSlotOfItsChannel(t *testing.T) {
	const channel = "{b}changes"
	channelSlot := slotmap.GetSlot([]byte(channel))
	for _, line := range []string{
		"MULTI SET {a}seat 1; SET {b}seat 1; PUBLISH {b}changes 1", "MULTI PUBLISH a 1; PUBLISH {b}changes 1", "MULTI TOKEN b t; SET a 1; PUBLISH {b}changes 1",
	} {
		operation := compileLine(t, line)
		groups, err := command.GroupKeysBySlot(operation.Payload)
		testutil.RequireNoError(t, err)
		if !slices.ContainsFunc(groups, func(g command.SlotKeys) bool {
			return g.Slot == channelSlot && slices.Contains(g.Keys, order.HashKey([]byte(channel)))
		}) {
			t.Errorf("%s declares %v, expected the channel in slot %d", line, groups, channelSlot)
		}
		for version, expected := range map[byte]uint16{8: slotmap.GetSlot([]byte("a")), 9: channelSlot} {
			d := newDatabase(t)
			d.version = version
			events := d.collectEvents(func() { d.proposeOperation(operation) })
			if message := events[slices.IndexFunc(events, func(e feed.Event) bool { return string(e.Subject) == channel })]; message.Slot != expected {
				t.Errorf("with version %d, %s publishes in slot %d, expected %d", version, line, message.Slot, expected)
			}
		}
	}
}
