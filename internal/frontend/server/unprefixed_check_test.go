package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestCheckWithoutThePrefixOfItsWriteIsRefused(t *testing.T) {
	server := startServer(t, newTestOptions())
	runTransaction := func(client *testClient, expected string, commands ...string) {
		t.Helper()
		client.runScript("MULTI => OK")
		for _, line := range commands {
			client.runScript(line + " => QUEUED")
		}
		client.runScript("EXEC => " + expected)
	}
	const check, refusal, success = "CHECK {s}seat ABSENT", "EXECABORT ...OPT_PREFIX...", "[OK ..."
	runTransaction(server.connectClient(), refusal, check, "SET shop:{s}seat bob")
	runTransaction(server.connectClient(), refusal, "TOKEN {s}seat t", check, "INCR shop:{s}sold", "SET shop:{s}seat bob")
	server.connectClient().runScript("GET shop:{s}seat => nil")

	runTransaction(server.connectClient(), success, "CHECK shop:{s}seat ABSENT", "SET shop:{s}seat bob")
	runTransaction(server.connectClient(), success, check, "SET hold:{s}seat bob", "INCR {s}count")
	runTransaction(server.connectClient(), success, check, "SET hold:{s}seat bob", "GET {s}seat")
	named := server.connectClient()
	named.runScript("CLIENT SETINFO LIB-NAME jedis => OK")
	runTransaction(named, success, check, "SET hold:{s}seat bob")
	server.connectClient().runScript("MULTI => OK", check+" => QUEUED", "SET hold:{s}seat bob => QUEUED", "EXEC => "+success)
}

func TestCheckWithoutThePrefixIsRefusedAfterAFailedExec(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	for range 2 {
		client.runScript("MULTI => OK", "CHECK {s}seat ABSENT => QUEUED", "SET shop:{s}seat bob => QUEUED")
		client.runScript("EXEC => EXECABORT ...OPT_PREFIX...")
		client.runScript("DISCARD => OK")
	}
	client.runScript("GET shop:{s}seat => nil")
}

func TestCheckOfASuffixOfTheWrittenKeyCommits(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	client.runScript("SET {user:42} ann => OK", "MULTI => OK", "CHECK {user:42} EXISTS => QUEUED", "SET session:{user:42} token => QUEUED")
	client.sendCommands("EXEC")
	knownissue.ExpectFailure(t, func() error {
		if reply := client.readReply(); !strings.HasPrefix(reply, "[OK") {
			return fmt.Errorf("EXEC replied %q; expected a commit", reply)
		}
		return nil
	})
}
