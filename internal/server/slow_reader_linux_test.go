package server

import (
	"crypto/tls"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/security/securitytest"
	"github.com/vurelia/onetrip/internal/testutil"
)

// Within WriteTimeout, the client reads less than a third of a send buffer of 4 MiB.
func TestSteadySlowReaderGetsEveryReply(t *testing.T) {
	t.Parallel()
	const replyCount, chunkBytes, readInterval, writeTimeout = 16, 16 << 10, 100 * time.Millisecond, 6 * time.Second
	for _, name := range []string{"plain", "TLS"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions()
			options.WriteTimeout = writeTimeout
			options.Backend = backendFunc(func(_ command.Operation, done func([]byte)) { done(largeReply) })
			var clientConfig *tls.Config
			if name == "TLS" {
				options.TLS, clientConfig = securitytest.NewConfigPair(t)
			}
			socket := startServer(t, options).connectClient().socket
			testutil.RequireNoError(t, socket.SetReadBuffer(4*chunkBytes))
			var client io.ReadWriter = socket
			if clientConfig != nil {
				client = tls.Client(socket, clientConfig)
			}
			_, err := client.Write(encodeCommands(slices.Repeat([]string{"GET a"}, replyCount)...))
			testutil.RequireNoError(t, err)
			for unreadBytes, startTime := replyCount*len(largeReply), time.Now(); unreadBytes > 0; unreadBytes -= chunkBytes {
				_, err := io.CopyN(io.Discard, client, int64(min(unreadBytes, chunkBytes)))
				if testutil.RequireNoError(t, err); time.Since(startTime) < writeTimeout+time.Second {
					time.Sleep(readInterval)
				}
			}
		})
	}
}
