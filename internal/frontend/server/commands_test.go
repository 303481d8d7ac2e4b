package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestEveryConnectionCommandHasAHandler(t *testing.T) {
	for _, spec := range command.ListSpecs() {
		if _, hasHandler := connectionHandlers[spec.Name]; hasHandler != (spec.Class == registry.ClassConnection) {
			t.Errorf("command %s has class %d and hasHandler=%v", spec.Name, spec.Class, hasHandler)
		}
	}
}

func TestConnectionCommands(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	client.runScript(
		"PING => PONG", "ping a => a", "PING a b => ERR wrong number of arguments for 'ping' command", "ECHO a => a",
		"SELECT 0 => OK", "SELECT 1 => ERR DB index is out of range", "SELECT x => ERR value is not an integer...",
		"AUTH secret => ERR AUTH <password> called without any password...", "AUTH default secret => OK",
		"AUTH other secret => WRONGPASS ...", "AUTH a b c => ERR syntax error",
		"HELLO 4 => NOPROTO ...", "HELLO x => ERR Protocol version ...", "HELLO 3 x => ERR Syntax error in HELLO option 'x'",
		"HELLO 3 AUTH other secret SETNAME a => WRONGPASS ...", "CLIENT GETNAME => nil",
		"HELLO => [server redis version 8.8.0 proto 2 id 1 mode cluster role master modules []]",
		"HELLO 3 AUTH default secret SETNAME first => [...proto 3...]", "CLIENT GETNAME => first",
		"CLIENT SETNAME a\nb => ERR Client names cannot contain ...", "CLIENT SETNAME second => OK",
		"CLIENT SETINFO LIB-NAME library => OK", "CLIENT SETINFO x y => ERR Unrecognized option 'x'",
		"CLIENT ID => 1", "CLIENT INFO => txt:id=1 ...name=second ...resp=3 lib-name=library ...", "CLIENT LIST => txt:id=1 ...",
		"CLIENT SETNAME => ERR wrong number of arguments for 'client|setname' command", "CLIENT HELP => [getname ...]",
		"RESET => RESET", "CLIENT INFO => id=1 ...name= ...resp=2 ...",
		"INFO => # Server\r\n...onetrip_site:west\r\n...loading:0\r\n...", "INFO cluster => # Cluster\r\ncluster_enabled:1\r\n",
		"CONFIG GET append* DATABASES => [appendfsync always appendonly yes DATABASES 1]", "CONFIG GET [ => []",
		"CONFIG REWRITE => ERR unknown subcommand 'REWRITE'. Try CONFIG HELP.",
		"COMMAND INFO get missing => [[get 2 [readonly fast] 1 1 1 [] [] [] []] nil]", "COMMAND => [[get 2 ...]",
		"COMMAND LIST => [get ...]", fmt.Sprint("COMMAND COUNT => ", len(command.ListSpecs())), "COMMAND GETKEYS MSET a 1 b 2 => [a b]",
		"a\r\n+OK => ERR unknown command 'a  +OK'...", "CLIENT a\r\n+OK => ERR unknown subcommand 'a  +OK'...",
		"QUIT => OK",
	)
	client.expectClosed()
}

// The expected replies are those of redis-server 8.8.0.
func TestConnectionCommandsCheckArgumentsAsRedisDoes(t *testing.T) {
	server := startServer(t, newTestOptions())
	for _, line := range []string{
		"SELECT 00 => ERR value is not an integer or out of range",
		"SELECT +0 => ERR value is not an integer or out of range",
		"SELECT 2147483648 => ERR value is out of range, value must between -2147483648 and 2147483647",
		"HELLO 03 => ERR Protocol version is not an integer or out of range",
		"HELLO 2 AUTH other secret x => ERR Syntax error in HELLO option 'x'",
		"HELLO 2 AUTH other secret AUTH default secret => [server redis ...]",
		"HELLO 2 \u017fetname a => ERR Syntax error in HELLO option '\u017fetname'",
		"CLUSTER \u212aEYSLOT a => ERR unknown subcommand ...",
		"CLIENT NO-EVICT x => ERR syntax error", "CLIENT NO-EVICT ON => OK",
		"CLIENT NO-TOUCH x => ERR syntax error", "CLIENT NO-TOUCH off => OK",
		"CLIENT LIST x => ERR syntax error", "COMMAND LIST x => ERR syntax error",
		"CLIENT HELP x => ERR wrong number of arguments for 'client|help' command",
		"COMMAND GETKEYS x y => ERR Invalid command specified",
		"COMMAND GETKEYS PING => ERR The command has no key arguments",
		"COMMAND GETKEYS ECHO => ERR The command has no key arguments",
		"COMMAND GETKEYS GET a b => ERR Invalid number of arguments specified for command",
		"COMMAND GETKEYS MSETEX 3 a b => ERR Invalid arguments specified for command",
		"CONFIG GET TIMEOUT timeout => [TIMEOUT 0]", "CONFIG GET timeou[u-s] => [timeout 0]", `CONFIG GET time\out => []`,
	} {
		server.connectClient().runScript(line)
	}
}

func TestClusterCommandsShowThisSite(t *testing.T) {
	_, server := startShardServer(t)
	server.connectClient().runScript(
		"CLUSTER SLOTS => [[0 4095 [127.0.0.1 8002 ... []]] [8192 12287 [127.0.0.1 8002 ... []]] "+
			"[4096 8191 [127.0.0.1 8003 ... []]] [12288 16383 [127.0.0.1 8003 ... []]]]",
		"CLUSTER SHARDS => [[slots [0 4095 8192 12287] nodes [[id ... port 8002 ...]]] [slots [4096 8191 12288 16383] nodes [[... health online]]]]",
		"CLUSTER NODES => ... 127.0.0.1:8002@0 master - 0 0 1 connected 0-4095 8192-12287\n... 127.0.0.1:8003@0 myself,master ...",
		"CLUSTER INFO => cluster_state:ok\r\n...cluster_known_nodes:2\r\n...", "CLUSTER KEYSLOT {foo}bar => 12182",
	)
}

func TestNullEncodingFollowsPipelinedHello(t *testing.T) {
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("GET a", "HELLO 3", "GET a")
	first, second := <-backend, <-backend
	second([]byte("$-1\r\n"))
	first([]byte("$-1\r\n"))
	for _, pattern := range []string{"$-1\r\n", "%7\r\n...", "_\r\n"} {
		if reply, err := client.replies.ReadEncoded(); err != nil || !matchPattern(pattern, string(reply)) {
			t.Fatalf("read %q with error %v, expected %q", reply, err, pattern)
		}
	}
}

func TestReadsSpanSlots(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	var keys, values []string
	for index := range 50 {
		key, value := fmt.Sprint("key", index), fmt.Sprint("value", index)
		client.runScript("SET " + key + " " + value + " => OK")
		keys, values = append(keys, key, "missing"+key, key), append(values, value, "nil", value)
	}
	keyList, valueList := strings.Join(keys, " "), "["+strings.Join(values, " ")+"]"
	client.runScript(
		"MGET "+keyList+" => "+valueList, "STALEGET "+keyList+" => "+valueList, "EXISTS "+keyList+" => 100",
		"MGET key1 key1 => [value1 value1]", "DBSIZE => 50", "DEL "+keyList+" => 50",
		"MGET"+strings.Repeat(" a b", command.MaxReadKeys/2)+" => [nil ...]",
		"MGET c"+strings.Repeat(" a b", command.MaxReadKeys/2)+" => ERR ...16384...",
		"MGET a b "+strings.Repeat("k", rowformat.MaxKeyBytes+1)+" => ERR ...",
		"SET a "+strings.Repeat("v", rowformat.MaxValueBytes)+" => OK", "SET b "+strings.Repeat("v", rowformat.MaxValueBytes)+" => OK",
		"MGET"+strings.Repeat(" a b", 9)+" => ERR reply exceeds the limit ...",
	)
}

func TestFailureOfOneKeyFailsTheWatch(t *testing.T) {
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("WATCH a b")
	(<-backend)([]byte("$1\r\nm\r\n"))
	(<-backend)([]byte("-NOQUORUM no majority\r\n"))
	client.expectReplies("NOQUORUM no majority")
}

func TestOversizedRequestKeepsTheConnection(t *testing.T) {
	oversized := "SET a " + strings.Repeat("v", 5<<20)
	startServer(t, newTestOptions()).connectClient().runScript(
		oversized+" => ERR request exceeds the limit of 4 MiB...", "GET a => nil",
		"MULTI => OK", oversized+" => ERR request exceeds ...", "SET a 1 => QUEUED", "EXEC => EXECABORT ...", "GET a => nil",
	)
}

func TestProtocolErrorClosesAfterEarlierReplies(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	client.sendBytes([]byte("SET a 'b c'\r\nGET a\n*1\r\n:1\r\n" + strings.Repeat("PING\n", 10000)))
	client.expectReplies("OK", "b c", "ERR Protocol error: expected '$', got ':'")
	client.expectClosed()
}

func TestHTTPRequestBodyDoesNotRun(t *testing.T) {
	server := startServer(t, newTestOptions())
	client := server.connectClient()
	client.sendBytes([]byte("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET a 1\r\n"))
	client.expectClosed()
	server.connectClient().runScript("GET a => nil")
}

func TestConfigGetLimitsItsPatterns(t *testing.T) {
	pattern := strings.Repeat("*", rowformat.MaxKeyBytes-len("bases")) + "bases"
	startServer(t, newTestOptions()).connectClient().runScript("CONFIG GET "+pattern+" => [databases 1]",
		"CONFIG GET *"+pattern+" => ERR ...limit of 4096 bytes...", "CONFIG GET save "+pattern+" => ERR ...limit of 4096 bytes...")
}
