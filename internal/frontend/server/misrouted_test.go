package server

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
)

// The server of startShardServer is at first the master of the key a, and the site's other node that of b.
func TestShardAddressRefusesOwnCommandsInEveryTopology(t *testing.T) {
	const refusal = " => ERR ... was not run: ...onetrip_exec..."
	for name, changeLayout := range map[string]func(*Layout){
		"unchanged": func(*Layout) {},
		"moved slots": func(layout *Layout) {
			layout.Slots = slotmap.Table{{First: 3300, Last: 3300, Owner: 1, Version: 2}, {First: 15495, Last: 15495, Owner: 0, Version: 2}}
		},
		"substitute": func(layout *Layout) { layout.Unserved = []placement.PartitionID{0, 2} },
	} {
		t.Run(name, func(t *testing.T) {
			plain, sharded := startShardServer(t)
			earlier, layout := sharded.connectClient(), newShardedLayout(newTestOptions().Cluster)
			earlier.runScript("PING => PONG")
			changeLayout(&layout)
			sharded.Reconfigure(layout)
			for _, key := range []string{"a", "b"} {
				for _, client := range []*testClient{earlier, sharded.connectClient()} {
					client.runScript("ONCE id INCR "+key+refusal, "RESOLVE "+key+" id 1"+refusal, "STALEGET "+key+refusal, "ONEXPIRE "+key+" {"+key+"}n 1"+refusal,
						"XBACKLOG STREAMS "+key+" 0"+refusal)
				}
			}
			earlier.runScript("INCR b => 1", formatExecCall("TOKEN b id", "INCR b")+" => [OK 2]", formatExecCall("STALEGET b")+" => [[2]]",
				"MULTI => OK", "CHECK b EXISTS => QUEUED", "INCR b => QUEUED", "EXEC => [OK 3]")
			plain.connectClient().runScript("ONCE plain INCR b => 4")
			sharded.connectClient().runScript("CLIENT SETINFO LIB-NAME go-redis => OK", "ONCE named INCR b => 5")
			sharded.connectClient().runScript("CLIENT SETINFO LIB-NAME GlideJS => OK", "ONCE glide INCR b"+refusal, "DELIFEQ b 5 => 1")
		})
	}
}

func TestClientWithSeveralMastersIsRefusedCommandsOnSeveralSlots(t *testing.T) {
	const refusal = " => CROSSSLOT ...client_address..."
	plain, sharded := startShardServer(t)
	client := sharded.connectClient()
	client.runScript("MSET a 1 b 1"+refusal, "MGET a b"+refusal, "BLPOP a b 1"+refusal, "EVAL return(1) 2 a b"+refusal, formatExecCall("INCR a", "INCR b")+refusal,
		"MULTI => OK", "INCR a => QUEUED", "INCR b"+refusal, "EXEC => EXECABORT ...",
		"WATCH a b"+refusal, "MULTI => OK", "INCR a => QUEUED", "EXEC => EXECABORT ...",
		"MULTI => OK", "INCR b => QUEUED", "INCR {b}1 => QUEUED", "EXEC => [1 1]", "INCR a => 1", "MGET b {b}1 => [1 1]")
	plain.connectClient().runScript("MGET a b => [1 1]")
	sharded.connectClient().runScript("HELLO 2 => ...", "MGET a b => [1 1]")
	sharded.connectClient().runScript("CLIENT SETINFO LIB-NAME other => OK", "MGET a b => [1 1]")
}

func TestShardAddressOfSoleNodeRunsOwnCommands(t *testing.T) {
	_, sharded := startShardServer(t)
	sharded.view.Store(newShardedLayout(transporttest.NewConfig(1, 1)).buildView(0))
	sharded.connectClient().runScript("ONCE id INCR b => 1", "EXISTS a b => 1")
}

func TestIoredisIsRefusedWatchAndBareCommands(t *testing.T) {
	const refusal = " => ERR ...ioredis...onetrip_exec..."
	client := startServer(t, newTestOptions()).connectClient()
	client.runScript("CLIENT SETINFO LIB-NAME ioredis => OK",
		"ONCE id SET a 1"+refusal, "STALEGET a"+refusal, "RESOLVE a id 1"+refusal, "ONEXPIRE a n 1"+refusal,
		"WATCH a"+refusal, "MULTI => OK", "SET a 1 => QUEUED", "EXEC => EXECABORT ...",
		"MULTI => OK", "CHECK b ABSENT"+refusal, "SET a 1 => QUEUED", "EXEC => EXECABORT ...",
		"MULTI => OK", "TOKEN a id"+refusal, "SET a 1 => QUEUED", "EXEC => EXECABORT ...",
		"CHECK b ABSENT"+refusal, "SET a 1 => ERR write refused...", "DISCARD => OK",
		formatExecCall("TOKEN a id", "CHECK a ABSENT", "INCR a")+" => [OK OK 1]", "MULTI => OK", "INCR a => QUEUED", "EXEC => [2]")
}

func TestGlideIsRefusedWatchAndNodeRedisBareCommands(t *testing.T) {
	const refusal = " => ERR ...node-redis...onetrip_exec..."
	server := startServer(t, newTestOptions())
	server.connectClient().runScript("CLIENT SETINFO LIB-NAME GlideJS => OK",
		"WATCH a => ERR ...GlideJS...onetrip_exec...", "MULTI => OK", "SET a 1 => QUEUED", "EXEC => EXECABORT ...",
		"MULTI => OK", "CHECK a ABSENT => QUEUED", "INCR a => QUEUED", "EXEC => [OK 1]")
	server.connectClient().runScript("CLIENT SETINFO LIB-NAME node-redis(tag) => OK",
		"ONCE id SET a 1"+refusal, "MULTI => OK", "CHECK b ABSENT"+refusal, "SET a 1 => QUEUED", "EXEC => EXECABORT ...",
		"WATCH a => OK", "MULTI => OK", "INCR a => QUEUED", "EXEC => [2]", formatExecCall("CHECK a EQ 2", "INCR a")+" => [OK 3]")
}
