package server

import (
	"bytes"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/resp"
)

// RefusalCodes are the error codes with which the cluster, not the command, fails.
var RefusalCodes = [...]string{"NOQUORUM", "OVERLOADED", "UNKNOWN"}

// RefusalCounts counts the replies with each of RefusalCodes. It is safe for concurrent use.
type RefusalCounts [len(RefusalCodes)]atomic.Uint64

// countReply counts reply, which is in RESP2, if it is a refusal.
func (r *RefusalCounts) countReply(reply []byte) {
	if len(reply) > 0 && resp.Type(reply[0]) == resp.TypeError {
		r.countError(reply[1:])
	}
}

func (r *RefusalCounts) countError(message []byte) {
	code, _, _ := bytes.Cut(message, []byte(" "))
	for index, refusalCode := range RefusalCodes {
		if string(code) == refusalCode {
			r[index].Add(1)
		}
	}
}

// GetConnectionLimit returns the number of client connections from which further ones are refused.
func (s *Server) GetConnectionLimit() int { return s.options.MaxConnectionCount }
