package main

// idleMutations breaks each rule that makes it safe to replace an idle client connection.
var idleMutations = []mutation{
	{"idle: no connection is replaced", "evictIdleClientIfFull",
		"if !isFull {", "if !isFull || true {",
		"frontend/server.TestPooledClientsExecuteEachWriteOnceDespiteReplacement"},
	{"idle: a connection with a request in flight is replaced", "stopInputIfIdle",
		"p.head == nil && ", "",
		"frontend/server.TestConnectionWithRequestSinceScanIsNotReplaced"},
	{"idle: a connection that was answered since the scan is replaced", "stopInputIfIdle",
		"Load() == c.lastReplyAge", "Load() >= c.lastReplyAge",
		"frontend/server.TestConnectionWithRequestSinceScanIsNotReplaced"},
	{"idle: a transaction does not protect its connection", "listIdleCandidates",
		"case client.hasTransaction.Load() ||", "case false ||",
		"frontend/server.TestNewConnectionReplacesLongestIdleOne"},
}
