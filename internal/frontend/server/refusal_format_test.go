package server

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/router"
)

func startServerWithReply(t *testing.T, reply []byte) *testServer {
	return startServerWithBackend(t, backendFunc(func(_ command.Operation, done func([]byte)) { done(reply) }))
}

// connectNamedClient returns a client that cannot be taken for phpredis.
func (s *testServer) connectNamedClient() *testClient {
	client := s.connectClient()
	client.runScript("CLIENT SETINFO LIB-NAME jedis => OK")
	return client
}

func TestNoQuorumHasAnotherCodeOnlyWherePhpredisWouldMisreadIt(t *testing.T) {
	const plain, rewritten = " => NOQUORUM no majority ...", " => OVERLOADED NOQUORUM no majority ..."
	server := startServerWithReply(t, router.ReplyNoQuorum.Data)
	client := server.connectClient()
	for _, line := range []string{"GET a", "SET a 1 NX", "SET a 1 EX 5 NX", "SET a 1 XX GET", "SETNX a 1", "EXISTS a", "DECRBY a 1", "EVAL return 1 a", "BLPOP a 1"} {
		client.runScript(line+rewritten, "get a"+plain)
	}
	for _, line := range []string{"SET a 1", "SET a 1 EX 5", "MGET a", "STALEGET a", "FCALL onetrip_exec 1 a 2 GET 1"} {
		client.runScript(line + plain)
	}
	for _, handshake := range []string{"CLIENT SETINFO LIB-NAME jedis", "HELLO 2", "HELLO 3", "COMMAND DOCS"} {
		server.connectClient().runScript(handshake+" => ...", "GET a"+plain)
	}
	if count := server.Refusals[findRefusalCode(router.ReplyOverloaded.Data)].Load(); count != 0 {
		t.Errorf("%d replies count as OVERLOADED, expected 0", count)
	}
	startServerWithReply(t, []byte("-NOQUORUM seat\r\n")).connectClient().runScript("EVAL return 1 a => NOQUORUM seat")
}

func TestRefusalOfBullMQResultNamesAConnectionError(t *testing.T) {
	moveToFinished := "eval return 14 {q}:wait {q}:active {q}:prioritized {q}:events {q}:stalled" + strings.Repeat(" {q}:other", 9)
	for _, refusal := range []router.Reply{router.ReplyNoQuorum, router.ReplyOverloaded, router.ReplyUnknown} {
		expected := " => " + strings.TrimSpace(string(refusal.Data[1:]))
		startServerWithReply(t, refusal.Data).connectClient().runScript(
			moveToFinished+expected+bullMQRetrySuffix, strings.Replace(moveToFinished, ":stalled", ":other", 1)+expected)
	}
	startServerWithReply(t, []byte("-OVERLOADED seat\r\n")).connectClient().runScript(moveToFinished + " => OVERLOADED seat")
}
