package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// redis-cli --pipe ends without a message when its connection is closed, so only the log can name the cause.
func TestReadTimeoutIsLogged(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	options := newTestOptions()
	options.ReadTimeout, options.Logger = 50*time.Millisecond, slog.New(slog.NewTextHandler(logFile, nil))
	server := startServer(t, options)
	client := server.connectClient()
	client.runScript("PING => PONG")
	_, err = client.socket.Write([]byte("SET"))
	testutil.RequireNoError(t, err)
	waitUntil(t, "the client is closed", func() bool { return server.GetConnectionCount() == 0 })
	records, err := os.ReadFile(logFile.Name())
	testutil.RequireNoError(t, err)
	if expected := `stalled inside a request or transaction" client=` + client.socket.LocalAddr().String(); !strings.Contains(string(records), expected) {
		t.Errorf("the log is %q; expected it to contain %q", records, expected)
	}
}
