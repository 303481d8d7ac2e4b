package server

import "testing"

func TestScriptCacheInTransaction(t *testing.T) {
	const digest = "930269f31393d0be681588b6ab08dccee7d6bb67" // of return(1)
	startServer(t, newTestOptions()).connectClient().runScript(
		"MULTI => OK", "TOKEN a t => QUEUED", "INCR a => QUEUED", "EVALSHA "+digest+" 0 => QUEUED", "EXEC => NOSCRIPT...",
		"MULTI => OK", "INCR a => QUEUED", "EVALSHA "+digest+" 0 => QUEUED", "EXEC => [1 NOSCRIPT...]",
		"MULTI => OK", "SCRIPT LOAD return(1) => QUEUED", "EVALSHA "+digest+" 0 => QUEUED", "SCRIPT FLUSH => QUEUED",
		"SCRIPT EXISTS "+digest+" => QUEUED", "SCRIPT LOAD ( => QUEUED", "EXEC => ["+digest+" 1 OK [0] ERR Error compiling...]",
		"MULTI => OK", "TOKEN a t => QUEUED", "SCRIPT EXISTS "+digest+" => QUEUED", "EXEC => ERR a transaction with TOKEN...",
		"MULTI => OK", "SCRIPT LOAD => ERR wrong number...", "SCRIPT KILL => QUEUED", "EXEC => EXECABORT...",
	)
}
