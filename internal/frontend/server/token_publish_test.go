package server

import "testing"

func TestRepeatedTransactionWithPublishGetsItsFirstReply(t *testing.T) {
	server, _ := startPubSubServer(t, newTestOptions())
	writer := server.connectClient()
	for range 2 {
		server.connectClient().runScript("SUBSCRIBE changes => [subscribe changes 1]")
		writer.runScript("MULTI => OK", "PUBLISH changes held => QUEUED", "TOKEN seat t => QUEUED", "EXEC => [0 OK]")
	}
	writer.runScript("RESOLVE seat t 1 => [committed [0 OK]]", "MULTI => OK", "PUBLISH changes free => QUEUED", "EXEC => [2]")
}
