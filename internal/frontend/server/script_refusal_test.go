package server

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

func TestErrorOfScriptCountsAsNoRefusal(t *testing.T) {
	options, replies := newTestOptions(), make(chan []byte, 1)
	options.Backend = backendFunc(func(_ command.Operation, done func([]byte)) { done(<-replies) })
	server := startServer(t, options)
	for index, refusal := range []operation.Reply{operation.ReplyNoQuorum, operation.ReplyOverloaded, operation.ReplyUnknown} {
		code := RefusalCodes[index]
		for _, reply := range [][]byte{[]byte("-" + code + " seat\r\n"), bytes.Clone(refusal.Data), refusal.Data} {
			replies <- reply
			server.connectClient().runScript("EVAL_RO return 1 seat => " + code + "...")
		}
		if count := server.Refusals[index].Load(); count != 1 {
			t.Errorf("%d replies count as %s, expected only the router's", count, code)
		}
	}
}
