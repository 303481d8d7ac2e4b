package server

import (
	"io"
	"testing"
	"time"
)

// failStepwiseTransaction waits for each reply of a transaction whose CHECK fails.
func (c *testClient) failStepwiseTransaction() {
	for _, line := range []string{"MULTI => OK", "CHECK seat EXISTS => QUEUED", "DEL seat => QUEUED", "EXEC => CHECKFAILED 0 seat"} {
		c.runScript(line)
	}
}

func TestOnlyTheDiscardAfterAFailedStepwiseExecSucceeds(t *testing.T) {
	const refusedDiscard = "DISCARD => ERR DISCARD without MULTI"
	client := startServer(t, newTestOptions()).connectClient()
	client.failStepwiseTransaction()
	client.runScript("DISCARD => OK", refusedDiscard, "MULTI => OK")
	client.runScript("EXEC => []")
	client.runScript(refusedDiscard, "MULTI => OK", "CHECK seat EXISTS => QUEUED", "EXEC => CHECKFAILED 0 seat")
	client.runScript(refusedDiscard)
}

// An EXEC is rejected in the same way if its user's role was lowered after MULTI.
func TestDiscardAfterARejectedStepwiseExecSucceeds(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	for _, line := range []string{"MULTI => OK", "DEL seat => QUEUED", "EXEC extra => EXECABORT ...", "DISCARD => OK"} {
		client.runScript(line)
	}
}

func TestOnlyAnUnidentifiedSilentClientIsClosedAfterAFailedStepwiseExec(t *testing.T) {
	t.Parallel()
	server := startServer(t, newTestOptions())
	var keptClients []*testClient
	for _, line := range []string{"CLIENT SETINFO LIB-NAME jedis => OK", "HELLO 3 => ...", "COMMAND DOCS => ..."} {
		client := server.connectClient()
		client.runScript(line)
		client.failStepwiseTransaction()
		keptClients = append(keptClients, client)
	}
	pipelining, continuing, silent := server.connectClient(), server.connectClient(), server.connectClient()
	pipelining.runScript("MULTI => OK", "CHECK seat EXISTS => QUEUED", "EXEC => CHECKFAILED 0 seat")
	continuing.failStepwiseTransaction()
	continuing.failStepwiseTransaction()
	silent.failStepwiseTransaction()

	const line = closingErrorPrefix + "CHECKFAILED 0 seat"
	const expected = line + " \n" + line + "\r\r\n"
	if actual, err := io.ReadAll(silent.socket); err != nil || string(actual) != expected {
		t.Fatalf("the silent client read %q with error %v, expected %q", actual, err, expected)
	}
	silent.sendCommands("SET seat late")
	silent.expectClosed()
	time.Sleep(execErrorTimeout / 10)
	for _, client := range append(keptClients, pipelining, continuing) {
		client.runScript("GET seat => nil")
	}
}
