package server

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
)

// The server of startShardServer is the master of the key a, and the site's other node that of b.
func TestShardAddressRefusesOwnCommandsOnSlotsOfAnotherNode(t *testing.T) {
	const refusal = " => ERR ... was not run: slot 3300 belongs to another node...onetrip_exec..."
	plain, sharded := startShardServer(t)
	client := sharded.connectClient()
	client.runScript("ONCE id INCR b"+refusal, "RESOLVE b id 1"+refusal, "STALEGET b a"+refusal, "ONEXPIRE b {b}n 1"+refusal,
		"ONCE id INCR a => 1", "STALEGET a b => [1 nil]", "INCR b => 1", formatExecCall("TOKEN b id", "INCR b")+" => [OK 2]",
		"MULTI => OK", "CHECK b EXISTS => QUEUED", "INCR b => QUEUED", "EXEC => [OK 3]")
	plain.connectClient().runScript("ONCE plain INCR b => 4")
	sharded.connectClient().runScript("CLIENT SETINFO LIB-NAME ioredis => OK", "ONCE named INCR b => 5")
}

// The slot of a moves away, and that of b moves here. The slot of c stays here, and that of f at the other node.
func TestMovedSlotIsRefusedOnlyToMisroutingConnections(t *testing.T) {
	_, sharded := startShardServer(t)
	correct, misrouting, glide := sharded.connectClient(), sharded.connectClient(), sharded.connectClient()
	correct.runScript("ONCE first INCR a => 1")
	misrouting.runScript("ONCE id INCR f => ERR ONCE was not run...")
	glide.runScript("CLIENT SETINFO LIB-NAME GlideJS => OK")

	layout := newShardedLayout(newTestOptions().Cluster)
	layout.Slots = slotmap.Table{{First: 3300, Last: 3300, Owner: 1, Version: 2}, {First: 15495, Last: 15495, Owner: 0, Version: 2}}
	sharded.Reconfigure(layout)
	script := []string{
		"ONCE id INCR a => ERR ONCE was not run: slot 15495 belongs to another node...onetrip_exec...",
		"ONCE id INCR b => ERR ONCE was not run: slot 3300 has moved from another node...onetrip_exec...",
		"ONCE id INCR c => 1", formatExecCall("TOKEN b call", "INCR b") + " => [OK 1]",
	}
	misrouting.runScript(script...)
	glide.runScript("STALEGET a => [1]", "ONCE {a}id GETSET a 1 => 1", "ONCE {b}id GETSET b 1 => 1",
		"ONCE id INCR c => ERR ONCE was not run: slot 7365 is not that of the token...", "ONCE id INCR a => ERR ONCE was not run...")
	correct.runScript("CLUSTER SLOTS => ...[15495 15495 [127.0.0.1 8002 ...", "ONCE moved INCR a => 2", "ONCE moved INCR b => 2")
	sharded.connectClient().runScript("ONCE new INCR a => 3", "ONCE new INCR b => 3")
}

// The topology has one master, but valkey-glide may still send the other commands of b to its stalled owner.
func TestSoleMasterRefusesGlideOnceOnASubstitutedSlot(t *testing.T) {
	_, sharded := startShardServer(t)
	layout := newShardedLayout(newTestOptions().Cluster)
	layout.Unserved = []placement.PartitionID{0, 2}
	sharded.Reconfigure(layout)
	sharded.connectClient().runScript("ONCE id INCR b => 1")
	sharded.connectClient().runScript("CLIENT SETINFO LIB-NAME GlideJS => OK", "ONCE {b}routed INCR b => 2",
		"ONCE other INCR b => ERR ONCE was not run: slot 3300 belongs to another node...", "ONCE other INCR a => 1")
}

func TestNewOwnerLearnsOfMoveBeforeItRefuses(t *testing.T) {
	_, sharded := startShardServer(t)
	layout := newShardedLayout(newTestOptions().Cluster)
	moved := layout
	moved.Slots = slotmap.Table{{First: 3300, Last: 3300, Owner: 1, Version: 2}}
	layout.FetchSlots = func(node config.NodeID) {
		if node == 2 { // the previous owner
			sharded.Reconfigure(moved)
		}
	}
	sharded.Reconfigure(layout)
	sharded.connectClient().runScript("ONCE id INCR b => 1", "ONCE id INCR f => ERR ONCE was not run...")
}

func TestNewOwnerRefusesMisroutingConnectionThatMayPredateTheMove(t *testing.T) {
	const slot = slotmap.SlotCount - 1
	layout, moveTime := newShardedLayout(transporttest.NewConfig(1, 2)), time.Now()
	view := layout.buildView(0)
	for index, firstSlot := range []uint16{slot, slot, slot - 1} { // Later views must keep the time of slot.
		previous := view
		layout.Slots = slotmap.Table{{First: firstSlot, Last: slot, Owner: 0, Version: 2}}
		view = layout.buildView(0)
		view.inheritSlots(previous, moveTime.Add(time.Duration(index)*time.Second))
	}
	for connectDelay, expected := range map[time.Duration]bool{-time.Hour: false, formerSlotRetention - 1: false, formerSlotRetention: true} {
		c := &connection{hasMisrouted: true, startTime: moveTime.Add(connectDelay)}
		if actual := c.acceptsSlot(view, slot, func() time.Time { return moveTime.Add(time.Hour) }); actual != expected {
			t.Errorf("with connectDelay %v, acceptsSlot returns %v, expected %v", connectDelay, actual, expected)
		}
	}
}

func TestFormerSlotsAreAcceptedOnlyForTheirRetention(t *testing.T) {
	const ownedSlot, substitutedSlot = 0, slotmap.SlotCount - 1
	const outageDuration = 5 * time.Second
	layout, now := newShardedLayout(transporttest.NewConfig(1, 2)), time.Now()
	view := layout.buildView(0)
	layout.Slots = slotmap.Table{{Last: ownedSlot, Owner: 1, Version: 2}}
	for index, step := range []struct {
		delay    time.Duration
		unserved []placement.PartitionID
		expected [2]bool // for ownedSlot and substitutedSlot
	}{
		{0, []placement.PartitionID{1}, [2]bool{true, false}},
		{outageDuration, nil, [2]bool{true, true}},
		{outageDuration - 1, nil, [2]bool{true, true}},
		{1, nil, [2]bool{true, false}},
		{formerSlotRetention - 2*outageDuration - 1, nil, [2]bool{true, false}},
		{1, nil, [2]bool{false, false}},
	} {
		now = now.Add(step.delay)
		c, getTime := &connection{startTime: now}, func() time.Time { return now }
		if actual := [2]bool{c.acceptsSlot(view, ownedSlot, getTime), c.acceptsSlot(view, substitutedSlot, getTime)}; actual != step.expected {
			t.Errorf("before the layout of step %d, acceptsSlot returns %v, expected %v", index, actual, step.expected)
		}
		previous := view
		layout.Unserved = step.unserved
		view = layout.buildView(0)
		view.inheritSlots(previous, now)
	}
}

func TestIoredisTransactionThatChecksAnUnprefixedKeyIsRefused(t *testing.T) {
	server := startServer(t, newTestOptions())
	runTransaction := func(library, expected string, commands ...string) {
		t.Helper()
		lines := []string{"CLIENT SETINFO LIB-NAME " + library + " => OK", "MULTI => OK"}
		for _, line := range commands {
			lines = append(lines, line+" => QUEUED")
		}
		server.connectClient().runScript(append(lines, "EXEC => "+expected)...)
	}
	const refusal = "ERR CHECK names the key '...a', but the transaction writes 'app:...a'...onetrip_exec..."
	runTransaction("ioredis", refusal, "TOKEN {s}a id", "CHECK {s}a ABSENT", "SET app:{s}a 1", "ONEXPIRE {s}a {s}n 1")
	runTransaction("ioredis", refusal, "MSET app:{s}b 1 app:{s}a 1", "CHECK {s}a ABSENT")
	runTransaction("ioredis", refusal, "CHECK a ABSENT", "SET app:a 1")
	runTransaction("ioredis", "[OK nil OK]", "CHECK {s}a ABSENT", "GET app:{s}a", "SET {s}b app:{s}a")
	runTransaction("node-redis", "[OK OK]", "CHECK {s}a ABSENT", "SET app:{s}a 1")
	runTransaction("ioredis", "[OK OK OK]", "SET {s}a 1", "CHECK {s}a ABSENT", "SET app:{s}a 1")
}
