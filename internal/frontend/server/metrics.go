package server

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/operation"
)

// RefusalCodes are the error codes with which the cluster, not the command, fails.
var RefusalCodes = [...]string{"NOQUORUM", "OVERLOADED", "UNKNOWN"}

// RefusalCounts counts the replies with each of RefusalCodes. It is safe for concurrent use.
type RefusalCounts [len(RefusalCodes)]atomic.Uint64

// countReply counts reply, which is in RESP2, if it is a refusal. A script may reply with any error of its own.
func (r *RefusalCounts) countReply(reply []byte, hasScript bool) {
	if index := findRefusalCode(reply); index >= 0 && (!hasScript || isRefusalOfCluster(reply)) {
		r[index].Add(1)
	}
}

func isRefusalOfCluster(reply []byte) bool {
	return operation.IsRefusalReply(reply) || &reply[0] == &replyReadDiscarded[0] || &reply[0] == &replyWriteDiscarded[0] || command.IsUnknownTimeReply(reply)
}

// findRefusalCode returns an index of RefusalCodes, or -1.
func findRefusalCode(reply []byte) int {
	if len(reply) == 0 || resp.Type(reply[0]) != resp.TypeError {
		return -1
	}
	code, _, _ := bytes.Cut(reply[1:], []byte(" "))
	return slices.Index(RefusalCodes[:], string(code))
}

// isDefiniteRefusal reports whether reply has the code of an attempt that never takes effect.
func isDefiniteRefusal(reply []byte) bool {
	index := findRefusalCode(reply)
	return index >= 0 && RefusalCodes[index] != "UNKNOWN"
}

// GetConnectionLimit returns the number of client connections from which further ones are refused.
func (s *Server) GetConnectionLimit() int { return s.options.MaxConnectionCount }
