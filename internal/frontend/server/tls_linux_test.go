package server

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReadTimeoutAppliesInsideATLSRecord(t *testing.T) {
	options := newTestOptions()
	options.ReadTimeout = 50 * time.Millisecond
	var clientConfig *tls.Config
	options.TLS, clientConfig = securitytest.NewConfigPair(t)
	client := startServer(t, options).connectClient()
	secured := tls.Client(client.socket, clientConfig)
	testutil.RequireNoError(t, secured.HandshakeContext(t.Context()))
	client.sendBytes([]byte{23, 3, 3, 0, 100}) // the header of a record with 100 bytes of application data
	client.replies = resp.NewReplyReader(secured)
	client.expectClosed()
}
