package main

// idleMutations breaks each rule that makes it safe to replace an idle client connection.
var idleMutations = []mutation{
	{"idle: no connection is replaced", "server/idle.go",
		"if !isFull {", "if !isFull || true {",
		"server.TestPooledClientsExecuteEachWriteOnceDespiteReplacement"},
	{"idle: a connection with a request in flight is replaced", "server/idle.go",
		"p.head == nil && ", "",
		"server.TestConnectionWithRequestSinceScanIsNotReplaced"},
	{"idle: a connection that was answered since the scan is replaced", "server/idle.go",
		"Load() == c.lastReplyAge", "Load() >= c.lastReplyAge",
		"server.TestConnectionWithRequestSinceScanIsNotReplaced"},
	{"idle: a transaction does not protect its connection", "server/idle.go",
		"case client.hasTransaction.Load():", "case false:",
		"server.TestNewConnectionReplacesLongestIdleOne"},
}
