package server

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
)

const replyRefusedKey = "NOPERM No permissions to access a key: 'b' matches none of the user's key_patterns"

// restrictedServer has a client of root, and one of a user with the key pattern "a*".
type restrictedServer struct {
	*testServer
	root, restricted *testClient
	users            []config.User
}

func startRestrictedServer(t *testing.T) *restrictedServer {
	options, users := newLoginOptions(t)
	server, _ := startPubSubServer(t, options)
	s := &restrictedServer{testServer: server, root: server.connectClient(), restricted: server.connectClient(), users: users}
	s.setPatterns("a*")
	s.root.runScript("AUTH root root-password => OK")
	s.restricted.runScript("AUTH default-password => OK")
	return s
}

func (s *restrictedServer) setPatterns(patterns ...string) {
	s.users[0].KeyPatterns = patterns
	s.options.Users.Replace(s.users)
}

func TestKeyPatternsApplyToEveryKindOfRequest(t *testing.T) {
	s := startRestrictedServer(t)
	for _, line := range []string{"SET b 1", "MGET a b", "MSET a 1 b 1", "RENAME a b", "ONEXPIRE a{b} b 1", "BLMOVE a b LEFT LEFT 0",
		"XREAD BLOCK 0 STREAMS a b $ $", "EVAL return 1 b", "PUBLISH __keyspace@0__:b del", "PUBLISH __keyevent@0__:del b"} {
		refusal := line + " => " + replyRefusedKey
		s.restricted.runScript(refusal, "MULTI => OK", "SET a 1 => QUEUED", refusal, "EXEC => EXECABORT...")
	}
	const script = "EVAL redis.call('SET','b',1) 1 a{b}"
	for _, line := range []string{"ONCE t MSET a 1 b 1", "RESOLVE b t 0", "STALEGET a b", formatExecCall("SET a 1", "CHECK b ABSENT"), script, formatExecCall(script), "WATCH a b"} {
		s.restricted.runScript(line + " => " + replyRefusedKey)
	}
	s.restricted.runScript("MULTI => OK", "SET a 1 => QUEUED", "EXEC => EXECABORT Transaction discarded because of: WATCH failed: NOPERM...",
		"MULTI => OK", script+" => QUEUED", "EXEC => "+replyRefusedKey,
		"SCRIPT FLUSH => NOPERM...", "CONFIG SET notify-keyspace-events KA => NOPERM...", "DBSIZE => 0",
		"RESOLVE a t 0 => NOPERM No permissions to resolve...", formatExecCall("RESOLVE a t 0")+" => NOPERM No permissions to resolve...",
		"ONCE at MSET a b a2 b => OK", "RESOLVE a at 0 => [committed OK]", formatExecCall("GET a")+" => [b]", "PUBLISH a 1 => 0", "SPUBLISH a 1 => 0",
		"AUTH root root-password => OK", "GET b => nil")
}

func TestScanAndKeysListOnlyPermittedKeys(t *testing.T) {
	s := startRestrictedServer(t)
	s.root.runScript("MSET a1 1 b1 1 b2 1 => OK")
	for _, protocol := range []string{"2", "3"} {
		s.restricted.runScript("HELLO "+protocol+" => [server...", "KEYS * => [a1]", "KEYS b* => []", "SCAN 0 => [0 [a1]]", "SCAN 0 MATCH b* => [0 []]", "DBSIZE => 3")
	}
}

func TestReloadedPatternsApplyToOpenTransactions(t *testing.T) {
	s := startRestrictedServer(t)
	for _, lines := range [][]string{
		{"MULTI => OK", "SET b 1 => QUEUED"}, {"MULTI => OK", "ONEXPIRE a{b} b 1 => QUEUED"}, {"WATCH b => OK", "MULTI => OK"},
		{"MULTI => OK", "EVAL redis.call('PUBLISH','__keyspace@0__:b','del') 0 => QUEUED"},
	} {
		s.setPatterns()
		s.restricted.runScript(lines...)
		s.setPatterns("a*")
		s.restricted.runScript("EXEC => ..."+replyRefusedKey, "GET b => "+replyRefusedKey)
	}
	s.restricted.runScript("MULTI => OK", "SET a 1 => QUEUED", "PUBLISH a 1 => QUEUED")
	s.setPatterns("a*", "c*")
	s.restricted.runScript("EXEC => [OK 0]", "DBSIZE => 1")
}

func TestReloadedPatternsApplyToBlockedCommands(t *testing.T) {
	s := startRestrictedServer(t)
	s.setPatterns("b")
	s.restricted.sendCommands("BLPOP b 0")
	waitUntil(t, "the command blocks", func() bool { return s.options.Waiters.GetWaiterCount() == 1 })
	s.setPatterns("a*")
	s.root.runScript("RPUSH b 1 => 1")
	s.restricted.expectReplies(replyRefusedKey)
	s.root.runScript("LLEN b => 1")
}

func TestNotificationsNameOnlyPermittedKeys(t *testing.T) {
	s := startRestrictedServer(t)
	s.root.runScript("CONFIG SET notify-keyspace-events KEA => OK")
	s.setPatterns("c")
	s.restricted.runScript("SUBSCRIBE __keyspace@0__:c => [subscribe __keyspace@0__:c 1]", "PSUBSCRIBE * => [psubscribe * 2]")
	s.setPatterns("a*")
	s.connectClient().runScript("AUTH default-password => OK", "PUBSUB CHANNELS => []")
	s.root.runScript("PUBSUB CHANNELS => [__keyspace@0__:c]")
	for _, key := range []string{"a", "b"} {
		s.setPatterns(key)
		s.root.runScript("SET a 1 => OK", "SET b 1 => OK", "SET c 1 => OK", "PUBLISH c 1 => 1", "PUBLISH "+key+" 1 => 1")
		s.restricted.expectReplies("[pmessage * __keyspace@0__:"+key+" set]", "[pmessage * __keyevent@0__:set "+key+"]", "[pmessage * "+key+" 1]")
	}
	s.users[0].Role = config.RoleMonitor
	s.setPatterns()
	s.root.runScript("SET a 2 => OK")
	s.restricted.expectClosed()
}

func TestMonitorRunsNoCommandWithKeys(t *testing.T) {
	options, users := newLoginOptions(t)
	options.Users.Replace(append(users, securitytest.NewUser(t, "probe", config.RoleMonitor)))
	client := startServer(t, options).connectClient()
	client.runScript("HELLO 2 AUTH probe probe-password => [server...", "PING => PONG", "INFO => # Server...", "DBSIZE => 0", "CLUSTER INFO => cluster_state...",
		"CLIENT LIST => NOPERM...", "CONFIG SET notify-keyspace-events KA => NOPERM...")
	for _, spec := range command.ListSpecs() {
		if hasKeys := spec.KeyStep != 0 || spec.FindKeys != nil; hasKeys || spec.Name == "scan" || spec.Name == "keys" || !slices.Contains(monitorCommands, spec.Name) {
			client.runScript(fmt.Sprintf("%s => ...NOPERM User probe has no permissions to run the '%s' command", formatCall(spec), spec.Name))
		}
	}
}
