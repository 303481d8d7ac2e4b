package main

// idleMutations breaks each rule that makes it safe to replace an idle client connection.
var idleMutations = []mutation{
	{"idle: no connection is replaced", "frontend/server/idle.go",
		"if !isFull {", "if !isFull || true {",
		"frontend/server.TestPooledClientsExecuteEachWriteOnceDespiteReplacement"},
	{"idle: a connection with a request in flight is replaced", "frontend/server/idle.go",
		"p.head == nil && ", "",
		"frontend/server.TestConnectionWithRequestSinceScanIsNotReplaced"},
	{"idle: a connection that was answered since the scan is replaced", "frontend/server/idle.go",
		"Load() == c.lastReplyAge", "Load() >= c.lastReplyAge",
		"frontend/server.TestConnectionWithRequestSinceScanIsNotReplaced"},
	{"idle: a transaction does not protect its connection", "frontend/server/idle.go",
		"case client.hasTransaction.Load() ||", "case false ||",
		"frontend/server.TestNewConnectionReplacesLongestIdleOne"},
}
