package server

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

func TestWritesBehindAnUnqueuedGuardAreRefused(t *testing.T) {
	for name, guard := range map[string]string{
		"check": "CHECK seat ABSENT", "token": "TOKEN seat t", "wrong arity": "CHECK seat",
		"too large": "CHECK seat EQ " + strings.Repeat("v", resp.MaxRequestSize),
	} {
		script := []string{
			"SET seat sold => OK", guard + " => ERR ...",
			"SET seat held => ERR write refused...", "SET other 1 => ERR write refused...", "ONCE t DEL seat => ERR write refused...",
			"MULTI => OK", "DEL seat => QUEUED", "EXEC => EXECABORT ...write refused...",
			"MULTI => OK", "DISCARD => OK", "UNWATCH => OK", "EXEC => ERR EXEC without MULTI", "DEL seat => ERR write refused...",
			"MULTI => OK", "GET seat => QUEUED", "EXEC => [sold]", "MGET seat other => [sold nil]",
		}
		t.Run(name+"/one segment", func(t *testing.T) { startServer(t, newTestOptions()).connectClient().runScript(script...) })
		t.Run(name+"/a segment for each command", func(t *testing.T) {
			client := startServer(t, newTestOptions()).connectClient()
			for _, line := range script {
				client.runScript(line)
			}
		})
	}
}

func TestConnectionRecoversFromAnUnqueuedGuard(t *testing.T) {
	server := startServer(t, newTestOptions())
	server.connectClient().runScript(
		"CHECK a ABSENT => ERR CHECK without MULTI",
		"MULTI => OK", "CHECK a ABSENT => QUEUED", "INCR a => QUEUED", "EXEC => [OK 1]", "INCR a => ERR write refused...",
		"DISCARD => OK", "INCR a => 2", "DISCARD => ERR DISCARD without MULTI",
		"TOKEN a t => ERR TOKEN without MULTI",
		"MULTI => OK", "CHECK a EXISTS => QUEUED", "INCR a => QUEUED", "EXEC => EXECABORT ...TOKEN without MULTI...",
		"RESET => RESET", "INCR a => 3", "CHECK a ABSENT => ERR CHECK without MULTI",
	)
	server.connectClient().runScript("INCR a => 4")
}
