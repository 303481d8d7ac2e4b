package server

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The server of startOwnersServer is the master of the key a, and the node with the shard port 8002 that of b and f.
const (
	slotOfA        = 15495
	movedReplyForB = " => MOVED 3300 127.0.0.1:8002"
)

func startOwnersServer(t *testing.T, options Options) (plain, sharded *testServer) {
	options.Cluster.ShardTopology = config.ShardTopologyOwners
	return startShardServerWithOptions(t, options)
}

// runSequentially sends each command after the reply to the previous one.
func (c *testClient) runSequentially(lines ...string) {
	c.t.Helper()
	for _, line := range lines {
		c.runScript(line)
	}
}

var handshakes = []string{
	"PING => PONG", "HELLO 2 => ...", "CLIENT SETNAME ioredis-cluster(refresher) => OK", "CLIENT SETINFO LIB-NAME other => OK",
	"CLIENT SETINFO LIB-NAME ioredis => OK", "CLIENT SETINFO LIB-NAME go-redis(,go1.26) => OK", "CLIENT SETINFO LIB-NAME redis-py => OK",
	"CLIENT SETINFO LIB-NAME node-redis => OK", "CLIENT SETINFO LIB-NAME GlideJS => OK",
}

func TestOwnersTopologyIsIndependentOfHandshake(t *testing.T) {
	plain, sharded := startOwnersServer(t, newTestOptions())
	for _, handshake := range handshakes {
		sharded.connectClient().runScript(handshake, "CLUSTER SLOTS => [[0 4095 [127.0.0.1 8002 ... []]] [8192 12287 [127.0.0.1 8002 ... []]] "+
			"[4096 8191 [127.0.0.1 8003 ... []]] [12288 16383 [127.0.0.1 8003 ... []]]]", "CLUSTER INFO => ...cluster_known_nodes:2\r\ncluster_size:2\r\n...")
		plain.connectClient().runScript(handshake, "CLUSTER INFO => ...cluster_size:1\r\n...", "MSET a 1 b 1 => OK")
	}
}

func TestOwnersTopologyRefusesWhatLibrariesMisroute(t *testing.T) {
	const refusal = " => CROSSSLOT ...client_address, such as 127.0.0.1:7003"
	plain, sharded := startOwnersServer(t, newTestOptions())
	for _, handshake := range handshakes {
		sharded.connectClient().runScript(handshake, "MSET a 1 b 1"+refusal, "MGET a b"+refusal, "BLPOP a b 1"+refusal, "EVAL return(1) 2 a b"+refusal,
			formatExecCall("INCR a", "INCR b")+refusal, "MULTI => OK", "INCR a => QUEUED", "INCR b"+refusal, "EXEC => EXECABORT ...",
			"ONCE id INCR a"+refusal, "RESOLVE a id 1"+refusal, "STALEGET a"+refusal, "ONEXPIRE a {a}n 1"+refusal, "XBACKLOG STREAMS a 0"+refusal,
			formatExecCall("TOKEN {a}n id", "CHECK {a}n ABSENT", "INCR {a}n")+" => [OK OK 1]")
	}
	sharded.connectClient().runScript("DELIFEQ a 1"+refusal,
		"MULTI => OK", "CHECK {a}n EXISTS => QUEUED", "EXEC => EXECABORT ...CROSSSLOT ...",
		"MULTI => OK", "CHECK {a}n EXISTS => QUEUED", "INCR {a}n => QUEUED", "EXEC => [OK 2]",
		"CHECK a ABSENT => ERR ...", "SET a 1 => ERR write refused...")
	sharded.connectClient().runScript("CLIENT SETINFO LIB-NAME GlideJS => OK", "DELIFEQ {a}n 2 => 1")
	plain.connectClient().runScript("EXISTS a b => 0")
}

func TestOwnersTopologyOfSoleNodeRefusesNothing(t *testing.T) {
	_, sharded := startOwnersServer(t, newTestOptions())
	sharded.view.Store(newShardedLayout(transporttest.NewConfig(1, 1)).buildView(0))
	sharded.connectClient().runSequentially("ONCE id INCR b => 1", "EXISTS a b => 1")
}

func TestSequentialConnectionIsRedirected(t *testing.T) {
	plain, sharded := startOwnersServer(t, newTestOptions())
	sharded.connectClient().runSequentially("INCR a => 1", "INCR b"+movedReplyForB, "GET {b}1"+movedReplyForB, "INCR a => 2")
	sharded.connectClient().runSequentially("WATCH b => OK", "GET b => nil", "MULTI => OK", "INCR b => QUEUED", "EXEC => [1]", "INCR b"+movedReplyForB)
	plain.connectClient().runSequentially("GET b => 1")
}

func TestPipeliningConnectionIsNeverRedirected(t *testing.T) {
	_, sharded := startOwnersServer(t, newTestOptions())
	client := sharded.connectClient()
	client.runScript("INCR b => 1", "INCR b => 2")
	client.runScript("INCR b => 3")
}

func TestCommandBehindUnansweredOneIsNotRedirected(t *testing.T) {
	options, backend := newTestOptions(), newManualBackend()
	options.Backend = backend
	_, sharded := startOwnersServer(t, options)
	client := sharded.connectClient()
	client.sendCommands("SET a 1")
	completeFirst := <-backend
	client.sendCommands("SET b 1")
	testutil.WaitUntil(t, "the second SET is submitted", func() bool { return len(backend) == 1 })
	completeFirst(replyOK)
	(<-backend)(replyOK)
	client.expectReplies("OK", "OK")
}

// The client may have sent the later commands before it read the first -MOVED.
func TestNoCommandOvertakesRedirectedOneOfItsSlot(t *testing.T) {
	_, sharded := startOwnersServer(t, newTestOptions())
	client := sharded.connectClient()
	client.runScript("SET b 1" + movedReplyForB)
	client.runScript("SET b 2"+movedReplyForB, "MULTI => OK", "SET b 3"+movedReplyForB, "EXEC => EXECABORT ...", "SET {f}1 1 => OK")
}

// The new master may still show the old one.
func TestNodeThatHasJustLostASlotForwardsIt(t *testing.T) {
	_, sharded := startOwnersServer(t, newTestOptions())
	layout := newShardedLayout(sharded.options.Cluster)
	layout.Slots = slotmap.Table{{First: slotOfA, Last: slotOfA, Owner: 0, Version: 2}}
	sharded.Reconfigure(layout)
	client := sharded.connectClient()
	client.runScript("INCR a => 1")
	view := *sharded.view.Load()
	view.slotLossTime = view.slotLossTime.Add(-redirectDelay)
	sharded.view.Store(&view)
	client.runScript("INCR a => MOVED 15495 127.0.0.1:8002")
}

func TestSubstituteIsLastMasterAndRunsItsSlots(t *testing.T) {
	layout := newShardedLayout(transporttest.NewConfig(1, 3))
	layout.Cluster.ShardTopology, layout.Unserved = config.ShardTopologyOwners, []placement.PartitionID{0}
	for self, isExpectedMaster := range []bool{true, false, true} {
		view := layout.buildView(config.NodeID(self))
		if shown := view.findMaster(0).node; shown != 2 || view.isMaster(0) != isExpectedMaster {
			t.Errorf("node %d shows node %d for slot 0, and isMaster is %v; expected node 2 and %v", self, shown, view.isMaster(0), isExpectedMaster)
		}
	}
}
