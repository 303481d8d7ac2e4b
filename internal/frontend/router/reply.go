package router

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Reply is the answer to an operation. Routing depends only on its Outcome.
type Reply struct {
	Outcome replica.Outcome
	// Cost is what the replica measured for an executed operation with a CostClass, in the units of Operation.GetCost, and otherwise 0.
	Cost uint16
	// Data is the RESP for the client, or for OutcomeMoved an encoded slot table. It must not be modified.
	Data []byte
}

// The error replies of the router and the replicas.
var (
	ReplyNoQuorum   = newRefusal(replica.OutcomeNoQuorum, "NOQUORUM no majority of sites is reachable")
	ReplyUnknown    = Reply{Outcome: replica.OutcomeUnknown, Data: []byte("-UNKNOWN the write may or may not take effect\r\n")}
	ReplyOverloaded = newRefusal(replica.OutcomeOverloaded, "OVERLOADED the server is shedding load")
	ReplyRestoring  = newRefusal(replica.OutcomeRestoring, "NOQUORUM a restore of the cluster is unfinished")
)

// IsUnknownReply reports whether a Router has answered with ReplyUnknown. It compares the address, since a script can return that text.
func IsUnknownReply(data []byte) bool { return len(data) > 0 && &data[0] == &ReplyUnknown.Data[0] }

// canonicalRefusals has the Data of each Reply that refuses a client's operation.
var canonicalRefusals = [][]byte{ReplyOverloaded.Data, ReplyNoQuorum.Data, ReplyRestoring.Data, replyOvertaken.Data, replyBehindUnknown.Data}

// IsRefusalReply is IsUnknownReply for -NOQUORUM and -OVERLOADED too.
func IsRefusalReply(data []byte) bool {
	return IsUnknownReply(data) || len(data) > 0 && slices.ContainsFunc(canonicalRefusals, func(refusal []byte) bool { return &data[0] == &refusal[0] })
}

// getCanonicalData returns Data at the address that IsRefusalReply expects, which a forwarded reply has lost.
func (r *Reply) getCanonicalData() []byte {
	if r.Outcome == replica.OutcomeUnknown {
		return ReplyUnknown.Data
	}
	if r.Outcome != replica.OutcomeExecuted {
		if index := slices.IndexFunc(canonicalRefusals, func(refusal []byte) bool { return bytes.Equal(refusal, r.Data) }); index >= 0 {
			return canonicalRefusals[index]
		}
	}
	return r.Data
}

func newRefusal(outcome replica.Outcome, message string) Reply {
	return Reply{Outcome: outcome, Data: slices.Clip(resp.AppendError(nil, message+resp.RefusalSuffix))}
}

// NewExecutedReply returns the reply to an operation whose result is the RESP in data.
func NewExecutedReply(data []byte) Reply { return Reply{Outcome: replica.OutcomeExecuted, Data: data} }

// NewMovedReply returns the reply of a Local to an operation that had no effect, because table
// supersedes one of its claims. The router that the operation started at consumes it.
func NewMovedReply(table slotmap.Table) Reply {
	return Reply{Outcome: replica.OutcomeMoved, Data: table.AppendEncoding(nil)}
}

func serializeReply(c *codec.Coder, reply *Reply) {
	codec.Unsigned(c, &reply.Outcome)
	codec.Unsigned(c, &reply.Cost)
	codec.Bytes(c, &reply.Data)
}
