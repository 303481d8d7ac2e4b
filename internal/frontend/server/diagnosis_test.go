package server

import (
	"bytes"
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// waitForReply repeats a command until its reply matches pattern.
func (c *testClient) waitForReply(line, pattern string) {
	c.t.Helper()
	waitUntil(c.t, line+" replies "+pattern, func() bool {
		c.sendCommands(line)
		return matchPattern(pattern, c.readReply())
	})
}

func TestInfoCountsCallsAndErrorsByCommand(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	client.runScript("SET a b => OK", "INCR a => ERR ...", "GET => ERR ...", "ABSENT => ERR ...", "CLIENT ID => 1", "CLIENT ABSENT => ERR ...",
		"MULTI => OK", "CHECK a ABSENT => QUEUED", "SET a c => QUEUED", "EXEC => CHECKFAILED ...")
	client.runScript("INFO commandstats => # Commandstats\r\ncmdstat_check:calls=1,usec=0,...\r\ncmdstat_client:calls=1,...failed_calls=1\r\ncmdstat_client|id:calls=1,..."+
		"cmdstat_exec:calls=1,...rejected_calls=0,failed_calls=1\r\ncmdstat_get:calls=0,usec=0,usec_per_call=0.00,rejected_calls=1,failed_calls=0\r\n"+
		"cmdstat_incr:calls=1,...failed_calls=1\r\ncmdstat_info:...cmdstat_multi:calls=1,...cmdstat_set:calls=2,...failed_calls=0\r\n",
		"INFO errorstats => # Errorstats\r\nerrorstat_CHECKFAILED:count=1\r\nerrorstat_ERR:count=4\r\n", "INFO ALL => ...latency_percentiles_usec_exec:p50=...")
	if client.sendCommands("INFO"); strings.Contains(client.readReply(), "cmdstat") {
		t.Error("INFO without arguments has the section commandstats")
	}
}

func TestSlowLogShowsCommandsWithoutPasswords(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	for _, line := range []string{
		"CONFIG GET slowlog* => [slowlog-log-slower-than 500000 slowlog-max-len 128]", "CLIENT SETNAME shop => OK",
		"CONFIG SET slowlog-log-slower-than 0 slowlog-max-len 3 => OK",
		"SET a b => OK", "SLOWLOG GET 1 => [[... [SET a b] " + client.socket.LocalAddr().String() + " shop]]",
		"MULTI => OK", "SET a c => QUEUED", "GET a => QUEUED", "EXEC => [OK c]", "SLOWLOG GET 1 => [[... [EXEC (command 1 of 2) SET a c] ...]]",
		"MULTI => OK", "GET a => QUEUED", "WATCH a => ERR ...", "EXEC => [c]", "SLOWLOG GET 1 => [[... [EXEC] ...]]",
		"AUTH default secret => OK", "SLOWLOG GET 1 => [[... [AUTH ... (2 more arguments)] ...]]",
		"HELLO 2 AUTH default secret => ...", "SLOWLOG GET 1 => [[... [HELLO ... (4 more arguments)] ...]]", "SLOWLOG LEN => 3",
		"CONFIG SET slowlog-log-slower-than -1 slowlog-max-len 10001 => ERR ...between 0 and 10000 inclusive", "SLOWLOG RESET => OK", "SLOWLOG LEN => 1",
		"CONFIG SET slowlog-log-slower-than 9223372036854775807 => OK", "SLOWLOG RESET => OK", "SLOWLOG GET -1 => []",
	} {
		client.runScript(line)
	}
}

func TestLatencyIncludesTheBackend(t *testing.T) {
	client := startServerWithBackend(t, newDelayedBackend(t, 20*time.Millisecond)).connectClient()
	client.runScript("CONFIG SET slowlog-log-slower-than 20000 => OK", "SET a b => OK")
	client.runScript("SLOWLOG GET => ...[SET a b]...")
}

func TestLatencyExcludesTheWaitOfBlockingCommand(t *testing.T) {
	server := startServer(t, newTestOptions())
	client, writer := server.connectClient(), server.connectClient()
	client.runScript("CONFIG SET slowlog-log-slower-than 0 => OK")
	client.sendCommands("BLPOP q 0")
	writer.waitForReply("CLIENT LIST", "...flags=b...")
	pushTime := time.Now()
	writer.runScript("RPUSH q a => 1")
	client.expectReplies("[q a]")
	for _, entry := range server.slowLog.ListEntries(2) {
		if entry.ClientAddress.String() == client.socket.LocalAddr().String() && !entry.StartTime.Before(pushTime) {
			return
		}
	}
	t.Error("the slow log has no attempt of BLPOP that starts after RPUSH")
}

func TestRecordingCallDoesNotAllocate(t *testing.T) {
	server := startServer(t, newTestOptions())
	server.slowLog.SetCapacity(1)
	c, arguments := &connection{server: server.Server, call: callRecord{server: server.Server}}, bytes.Fields([]byte("SET seat held"))
	for _, reply := range [][]byte{replyOK, operation.ReplyOverloaded.Data} {
		if count := testing.AllocsPerRun(1000, func() {
			c.beginCall(command.Lookup(arguments[0]), arguments)
			(&request{call: c.call.cloneRecord()}).finishCall(reply)
		}); count != 0 {
			t.Errorf("a slow call with the reply %q allocates %v times, expected 0", reply, count)
		}
	}
}

func TestClientKillClosesOnlyMatchingConnections(t *testing.T) {
	server, _ := startPubSubServer(t, newTestOptions())
	var clients [4]*testClient
	for index := range clients {
		clients[index] = server.connectClient()
		clients[index].runScript("PING => PONG")
	}
	operator, queueing, blocked, subscribed := clients[0], clients[1], clients[2], clients[3]
	queueing.runScript("WATCH a => OK", "MULTI => OK", "SET a 1 => QUEUED")
	blocked.sendCommands("BLPOP q 0", "SET a 2")
	subscribed.runScript("SUBSCRIBE news => [subscribe news 1]")
	operator.waitForReply("CLIENT LIST ID 2", "id=2 ...flags=x ...multi=1 watch=1 ...cmd=set ...tot-net-in=78 tot-net-out=26 tot-cmds=4\n")
	operator.waitForReply("CLIENT LIST ID 3 99", "id=3 ...flags=b ...cmd=blpop ...")
	operator.waitForReply("CLIENT LIST TYPE pubsub", "id=4 ...flags=P db=0 sub=1 psub=0 ssub=0 multi=-1 ...")
	operator.runScript("CLIENT KILL ID 2 TYPE pubsub => 0", "CLIENT KILL MAXAGE 100000 => 0", "CLIENT KILL LADDR other:1 => 0", "CLIENT KILL ID 2 OTHER 1 => ERR syntax error",
		"CLIENT KILL TYPE pubsub => 1", "CLIENT KILL "+queueing.socket.LocalAddr().String()+" => OK", "CLIENT KILL USER default LADDR "+server.address+" => 1",
		"CLIENT LIST ID 2 3 4 => ")
	waitUntil(t, "the blocked command has ended", func() bool { return server.options.Waiters.GetWaiterCount() == 0 })
	operator.runScript("GET a => nil", "CLIENT KILL ID 1 => 0", "CLIENT KILL ID 1 SKIPME no => 1")
	for _, client := range clients {
		client.expectClosed()
	}
}

func TestDiagnosisErrorsMatchRedis(t *testing.T) {
	socket := testutil.StartRedis(t)
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	client, replies := startServer(t, newTestOptions()).connectClient(), resp.NewReplyReader(socket)
	for line := range strings.SplitSeq("SLOWLOG,SLOWLOG x,SLOWLOG GET -2,SLOWLOG GET x,SLOWLOG GET 0,SLOWLOG GET 1 2,SLOWLOG LEN 1,SLOWLOG RESET,CLIENT KILL,CLIENT KILL x,"+
		"CLIENT KILL ID 0,CLIENT KILL ID x,CLIENT KILL ID 999,CLIENT KILL ID 1 2,CLIENT KILL TYPE x,CLIENT KILL TYPE master,CLIENT KILL USER x,CLIENT KILL MAXAGE x,"+
		"CLIENT KILL MAXAGE 0,CLIENT KILL SKIPME x,CLIENT KILL x y,CLIENT LIST ID,CLIENT LIST ID x,CLIENT LIST ID 0,CLIENT LIST TYPE x,CLIENT LIST TYPE replica,"+
		"CONFIG SET slowlog-max-len x,CONFIG SET slowlog-log-slower-than -2,CONFIG SET slowlog-max-len 1 slowlog-max-len 2", ",") {
		_, err := socket.Write(encodeCommands(line))
		testutil.RequireNoError(t, err)
		expected, err := replies.ReadValue()
		testutil.RequireNoError(t, err)
		client.runScript(line + " => " + formatValue(expected))
	}
}

func TestLoginsRefusalsAndActionsAreAudited(t *testing.T) {
	var output strings.Builder
	options := newTestOptions()
	options.Audit = audit.New(slog.New(slog.NewTextHandler(&output, nil)))
	options.Backend = backendFunc(func(_ command.Operation, done func([]byte)) { done([]byte("-NOPERM the key secret\r\n")) })
	options.Users = security.NewUsers([]config.User{
		securitytest.NewUser(t, "reader", config.RoleReadOnly), securitytest.NewUser(t, "writer", config.RoleReadWrite), securitytest.NewUser(t, "root", config.RoleAdmin),
	})
	client := startServer(t, options).connectClient()
	client.runScript("GET secret => NOAUTH ...", "EXEC => EXECABORT ...", "AUTH secret root => WRONGPASS ...", "AUTH root secret => WRONGPASS ...",
		"HELLO 2 AUTH reader reader-password => ...", "SET secret secret => NOPERM ...", "MULTI => OK", "SCRIPT FLUSH => QUEUED", "DISCARD => OK",
		"AUTH writer writer-password => OK", "DEL secret => NOPERM the key secret", "SLOWLOG GET => NOPERM ...'slowlog|get'...", "SLOWLOG LEN => NOPERM ...", "SLOWLOG RESET => NOPERM ...",
		"CLIENT KILL ID 1 => NOPERM ...", "CONFIG SET slowlog-max-len 0 => NOPERM ...", "SCRIPT FLUSH => OK", "CONFIG SET requirepass secret => ERR ...",
		"AUTH root root-password => OK", "CONFIG SET SLOWLOG-max-len 1 => OK", "SLOWLOG RESET => OK", "SLOWLOG RESET => OK", "CLIENT KILL USER writer => 0")
	const expected = `refusal user="" action=get outcome=NOAUTH
refusal user="" action=exec outcome=NOAUTH
failed_login user=(unknown) action=auth outcome=WRONGPASS
failed_login user=root action=auth outcome=WRONGPASS
login user=reader action=hello outcome=ok
refusal user=reader action=set outcome=NOPERM
refusal user=reader action=script|flush outcome=NOPERM
login user=writer action=auth outcome=ok
refusal user=writer action=del outcome=NOPERM
refusal user=writer action=slowlog|get outcome=NOPERM
refusal user=writer action=slowlog|len outcome=NOPERM
refusal user=writer action=slowlog|reset outcome=NOPERM
refusal user=writer action=client|kill outcome=NOPERM
refusal user=writer action=config|set outcome=NOPERM
action user=writer action=script|flush outcome=started
action user=writer action=script|flush outcome=ok
action user=writer action=config|set outcome=ERR
login user=root action=auth outcome=ok
action user=root action=config|set outcome=started detail="SLOWLOG-max-len 1"
action user=root action=config|set outcome=ok detail="SLOWLOG-max-len 1"
action user=root action=slowlog|reset outcome=started
action user=root action=slowlog|reset outcome=ok
action user=root action=slowlog|reset outcome=started
action user=root action=slowlog|reset outcome=ok
action user=root action=client|kill outcome=started detail="USER writer"
action user=root action=client|kill outcome=ok detail="closed 0: USER writer"
`
	commonFields := regexp.MustCompile("time=.* msg=audit event=| count=1| client=" + client.socket.LocalAddr().String())
	if actual := commonFields.ReplaceAllString(output.String(), ""); actual != expected {
		t.Errorf("the audit log is:\n%sexpected:\n%s", actual, expected)
	}
}

// BenchmarkRecordCall measures the accounting of one operation.
func BenchmarkRecordCall(b *testing.B) {
	server, arguments := startServer(b, newTestOptions()), bytes.Fields([]byte("SET {show:1234}:seat:1000 held:0123456789abcdef01234567:567 PX 600000"))
	server.slowLog.SetThreshold(time.Hour.Microseconds())
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		c, r, spec := &connection{server: server.Server, call: callRecord{server: server.Server}}, new(request), command.Lookup(arguments[0])
		for c.arrivals.startBacklog(time.Now()); iterations.Next(); r.finishCall(replyOK) {
			c.beginCall(spec, arguments)
			r.call = c.call.cloneRecord()
		}
	})
}
