package server

import "testing"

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
