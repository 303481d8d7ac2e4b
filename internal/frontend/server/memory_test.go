package server

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var largeSet = "SET large " + strings.Repeat("v", 1_000_000)

// buildStallingInputs returns inputs after which a client that neither writes nor reads holds megabytes.
func buildStallingInputs() map[string][]byte {
	var watches []string
	for index := range command.MaxWriteKeys {
		watches = append(watches, fmt.Sprintf("WATCH %04000d", index))
	}
	return map[string][]byte{
		"partial request":  append([]byte("*2\r\n$4\r\nECHO\r\n$4000000\r\n"), make([]byte, 3_999_000)...),
		"open transaction": encodeCommands("MULTI", largeSet, largeSet, largeSet, largeSet),
		"small commands":   append(encodeCommands("MULTI"), bytes.Repeat(encodeCommands("GET a"), 30_000)...),
		"watched keys":     encodeCommands(watches...),
		"unread replies":   bytes.Repeat(encodeCommands("GET large"), 60),
	}
}

func TestStalledClientsAreBoundedAndEvicted(t *testing.T) {
	testutil.SkipIfShort(t)
	const clientCount, limitBytes = 40, 16 << 20
	for name, input := range buildStallingInputs() {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions()
			options.MaxClientBytes, options.ReadTimeout, options.WriteTimeout = limitBytes, time.Hour, time.Hour
			server := startServer(t, options)
			healthy := server.connectClient()
			healthy.runScript(largeSet+" => OK", "WATCH small => OK")
			var peakBytes int64
			for range clientCount {
				_, _ = server.connectClient().socket.Write(input) // On a slow machine the eviction can precede the end of input.
				server.connectClient().runScript("MULTI => OK", "CHECK a ABSENT => QUEUED", "EXEC => [OK]")
				peakBytes = max(peakBytes, server.memory.usedBytes.Load())
			}
			if peakBytes < limitBytes/4 || peakBytes > 3*limitBytes {
				t.Errorf("the clients held %d bytes with a limit of %d", peakBytes, limitBytes)
			}
			waitUntil(t, "a quarter of the memory is free", func() bool { return server.memory.usedBytes.Load() <= limitBytes*3/4 })
			healthy.runScript("MULTI => OK", "INCR small => QUEUED", "EXEC => [1]")
		})
	}
}

func TestClientThatSendsSingleBytesIsEvicted(t *testing.T) {
	options := newTestOptions()
	options.MaxClientBytes = 5 << 20
	server := startServer(t, options)
	client := server.connectClient()
	client.runScript("PING => PONG")
	client.sendBytes(buildStallingInputs()["partial request"][:3_000_000])
	waitUntil(t, "the connection is closed", func() bool {
		_, err := client.socket.Write([]byte{0})
		return err != nil
	})
}

func TestStalledHandshakeIsEvicted(t *testing.T) {
	options := newTestOptions()
	serverConfig, clientConfig := securitytest.NewConfigPair(t)
	options.TLS, options.MaxConnectionCount, options.LoginTimeout = serverConfig, 2, time.Hour
	server := startServer(t, options)
	for range options.MaxConnectionCount + 1 {
		server.connectClient()
	}
	waitUntil(t, "a handshake succeeds", func() bool {
		secured := tls.Client(server.connectClient().socket, clientConfig)
		defer func() { _ = secured.Close() }()
		return secured.HandshakeContext(t.Context()) == nil
	})
}

func TestFullNodeRefusesOnlyLargeRequests(t *testing.T) {
	server := startServer(t, newTestOptions())
	holders := make([]memoryAccount, 1024)
	setHeldBytes := func(byteCount int) {
		for index := range holders {
			holders[index].budget = &server.memory
			holders[index].setHeldBytes(byteCount)
		}
	}
	setHeldBytes(server.memory.limitBytes / len(holders))
	client, mediumSet := server.connectClient(), "SET a "+strings.Repeat("v", 20_000)
	client.runScript(largeSet+" => OVERLOADED ...this attempt...", "STALEGET"+strings.Repeat(" seat", 5000)+" => [nil ...]",
		"MULTI => OK", "INCR b => QUEUED", largeSet+" => OVERLOADED ...", "EXEC => OVERLOADED ...", "GET b => nil",
		"MULTI => OK", mediumSet+" => QUEUED", "EXEC => [OK]", "MULTI => OK")
	client.runScript(append(slices.Repeat([]string{mediumSet + " => ..."}, 50), "EXEC => OVERLOADED ...")...)
	setHeldBytes(0)
	client.runScript(largeSet + " => OK")
}

func TestReadTimeoutDisconnectsOnlyStalledClients(t *testing.T) {
	testutil.SkipIfShort(t)
	options := newTestOptions()
	options.ReadTimeout = 50 * time.Millisecond
	server := startServer(t, options)
	idle := server.connectClient()
	idle.runScript("WATCH a => OK", "MULTI => OK", "INCR a => QUEUED")
	inputs := buildStallingInputs()
	delete(inputs, "unread replies")
	inputs["refused request"] = fmt.Appendf(nil, "*1\r\n$%d\r\n", resp.MaxRequestSize)
	for name, input := range inputs {
		client := server.connectClient()
		client.runScript("PING => PONG")
		_, _ = client.socket.Write(input) // On a slow machine the timeout can precede the end of input.
		waitUntil(t, "the client with this input is closed: "+name, func() bool { return server.GetConnectionCount() == 1 })
	}
	idle.runScript("EXEC => [1]")
}

func TestStalledClientsGiveUpTheirDescriptors(t *testing.T) {
	testutil.SkipIfShort(t)
	options := newTestOptions()
	options.MaxConnectionCount, options.ReadTimeout = 8, time.Hour
	server := startServer(t, options)
	idle := server.connectClient()
	idle.runScript("PING => PONG")
	for range options.MaxConnectionCount - 2 {
		server.connectClient().sendBytes([]byte("*1\r\n"))
	}
	server.connectClient().runScript("PING => PONG")
	waitUntil(t, "a quarter of the connections is free", func() bool { return server.GetConnectionCount() <= 6 })
	server.connectClient().runScript("PING => PONG")
	idle.runScript("PING => PONG")
}

func TestUnusedConnectionsAreReplacedOnlyAtTheLimit(t *testing.T) {
	options := newTestOptions()
	options.MaxConnectionCount, options.ReadTimeout = 8, time.Hour
	server := startServer(t, options)
	idle := server.connectClient()
	idle.runScript("PING => PONG")
	pool := make([]*testClient, options.MaxConnectionCount-1)
	for index := range pool {
		pool[index] = server.connectClient()
	}
	waitUntil(t, "the pool can be replaced", func() bool { return len(server.listIdleCandidates()) == len(pool) })
	server.evictStalledClients()
	server.connectClient().runScript("PING => PONG")
	pool[0].expectClosed()
	for _, client := range append(pool[1:], idle) {
		client.runScript("PING => PONG")
	}
}

func TestLargeLocalReplyIsDiscardedAtFullNode(t *testing.T) {
	options := newTestOptions()
	options.MaxClientBytes = 256 << 10
	startServer(t, options).connectClient().runScript("COMMAND INFO"+strings.Repeat(" auth", 10_000)+" => OVERLOADED ...unread replies...",
		"COMMAND INFO auth => [[auth ...]]")
}

func TestHeapLimitBoundsTheConnections(t *testing.T) {
	options := newTestOptions()
	options.TLS, _ = securitytest.NewConfigPair(t)
	previousLimit := debug.SetMemoryLimit(28 << 20)
	server := startServer(t, options)
	debug.SetMemoryLimit(previousLimit)
	if actual := server.options.MaxConnectionCount; actual != 256 {
		t.Errorf("MaxConnectionCount is %d with TLS and a heap limit of 28 MiB, expected 256", actual)
	}
}

func TestConnectionIsNotStalledAfterARefusedRequest(t *testing.T) {
	server := startServer(t, newTestOptions())
	client := server.connectClient()
	client.sendBytes(fmt.Appendf(nil, "*1\r\n$%d\r\n", resp.MaxRequestSize))
	client.expectReplies("ERR request exceeds ...")
	session := server.listConnections()[0]
	waitUntil(t, "the node waits for the rest of the request", func() bool {
		return session.inputState.Load() == inputReading && session.inputWait.isWaiting()
	})
	client.sendBytes(append(make([]byte, resp.MaxRequestSize), "\r\n"...))
	waitUntil(t, "the connection is not stalled", func() bool { return !session.inputWait.isWaiting() })
	client.runScript("PING => PONG")
}
