package server

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

func startServerWithReply(t *testing.T, reply []byte) *testServer {
	return startServerWithBackend(t, backendFunc(func(_ command.Operation, done func([]byte)) { done(reply) }))
}

func TestRefusalOfBullMQResultNamesAConnectionError(t *testing.T) {
	moveToFinished := "eval return 14 {q}:wait {q}:active {q}:prioritized {q}:events {q}:stalled" + strings.Repeat(" {q}:other", 9)
	for _, refusal := range []operation.Reply{operation.ReplyNoQuorum, operation.ReplyOverloaded, operation.ReplyUnknown} {
		expected := " => " + strings.TrimSpace(string(refusal.Data[1:]))
		startServerWithReply(t, refusal.Data).connectClient().runScript(
			moveToFinished+expected+bullMQRetrySuffix, strings.Replace(moveToFinished, "14", "13", 1)+expected+bullMQRetrySuffix,
			strings.Replace(moveToFinished, "14", "11", 1)+expected, strings.Replace(moveToFinished, ":stalled", ":other", 1)+expected)
	}
	startServerWithReply(t, []byte("-OVERLOADED seat\r\n")).connectClient().runScript(moveToFinished + " => OVERLOADED seat")
}
