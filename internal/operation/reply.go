package operation

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Reply is the answer to an operation. No decision depends on the text in its Data.
type Reply struct {
	Outcome replica.Outcome
	// Reason is NotRefused unless Data is the text of a refusal.
	Reason RefusalReason
	// Cost is what the replica measured for an executed operation with a CostClass, in the units of Operation.GetCost, and otherwise 0.
	Cost uint16
	// Data is the RESP for the client, or for OutcomeMoved an encoded slot table. It must not be modified.
	Data []byte
}

// ReplyUnknown answers a write that takes effect at most once.
var ReplyUnknown = Reply{Outcome: replica.OutcomeUnknown, Data: []byte("-UNKNOWN the write may or may not take effect\r\n")}

// IsUnknownReply reports whether data is that of ReplyUnknown. It compares the address, since a script can return that text.
func IsUnknownReply(data []byte) bool { return len(data) > 0 && &data[0] == &ReplyUnknown.Data[0] }

// NewExecutedReply returns the reply to an operation whose result is the RESP in data.
func NewExecutedReply(data []byte) Reply { return Reply{Outcome: replica.OutcomeExecuted, Data: data} }

// NewMovedReply returns the reply of a replica to an operation that had no effect, because table
// supersedes one of its claims. The router that the operation started at consumes it.
func NewMovedReply(table slotmap.Table) Reply {
	return Reply{Outcome: replica.OutcomeMoved, Data: table.AppendEncoding(nil)}
}

// NewReturnedReply returns the reply of a replica to an operation that had no effect, and that another replica may run.
// The client gets refusal if none does.
func NewReturnedReply(refusal Reply) Reply {
	return Reply{Outcome: replica.OutcomeReturned, Reason: refusal.Reason, Data: refusal.Data}
}

// SerializeReply encodes or decodes a reply between two nodes. The text of a refusal is the encoding of its Reason.
// A decoded refusal or ReplyUnknown has its Data at the address that IsRefusalReply expects.
func SerializeReply(c *codec.Coder, reply *Reply) {
	codec.Unsigned(c, &reply.Outcome)
	codec.Unsigned(c, &reply.Cost)
	codec.Bytes(c, &reply.Data)
	if !c.IsDecoding() {
		return
	}
	if reply.Outcome == replica.OutcomeUnknown {
		reply.Data = ReplyUnknown.Data
	} else if reply.Reason = decodeRefusalReason(reply.Outcome, reply.Data); reply.Reason != NotRefused {
		reply.Data = reply.Reason.GetReply().Data
	} else if reply.Outcome == replica.OutcomeReturned {
		c.Fail("a returned operation has the unknown refusal %q", reply.Data)
	}
}
