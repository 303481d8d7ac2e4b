package operation

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// RefusalReason says why an operation never takes effect. The component that refuses the operation assigns it.
type RefusalReason uint8

// The reasons for a refusal. refusals has their texts.
const (
	NotRefused RefusalReason = iota
	ReasonNoQuorum
	ReasonOverloaded
	ReasonRestoring
	// ReasonOvertaken: a later operation of the connection on the same key has run while the slot moved.
	ReasonOvertaken
	// ReasonBehindUnknown: an earlier write of the connection on the same key has got ReplyUnknown.
	ReasonBehindUnknown
	// ReasonChanged refuses a part of a multi-partition read. Its router repeats the read, so no client gets it.
	ReasonChanged
	// ReasonDiskBacklog refuses a read of an evicted row. Unlike ReasonOverloaded, it says nothing about other operations.
	ReasonDiskBacklog
	ReasonPaused
)

// The refusal for each reason.
var (
	ReplyNoQuorum      = newRefusal(ReasonNoQuorum, replica.OutcomeNoQuorum, "NOQUORUM no majority of sites is reachable")
	ReplyOverloaded    = newRefusal(ReasonOverloaded, replica.OutcomeOverloaded, "OVERLOADED the server is shedding load")
	ReplyRestoring     = newRefusal(ReasonRestoring, replica.OutcomeRestoring, "NOQUORUM a restore of the cluster is unfinished")
	ReplyOvertaken     = newRefusal(ReasonOvertaken, replica.OutcomeNoQuorum, "NOQUORUM the command's hash slot moved while its connection used the same key")
	ReplyBehindUnknown = newRefusal(ReasonBehindUnknown, replica.OutcomeNoQuorum, "NOQUORUM an earlier write of this connection on the same key has an unknown outcome")
	ReplyChanged       = newRefusal(ReasonChanged, replica.OutcomeNoQuorum, "NOQUORUM a transaction changed the keys of the read while its connection used them")
	ReplyDiskBacklog   = newRefusal(ReasonDiskBacklog, replica.OutcomeOverloaded, "OVERLOADED the disk is slower than the reads of uncached keys")
	ReplyPaused        = newRefusal(ReasonPaused, replica.OutcomePaused, "PAUSED an operator has paused the writes")

	refusals = []Reply{ReplyNoQuorum, ReplyOverloaded, ReplyRestoring, ReplyOvertaken, ReplyBehindUnknown, ReplyChanged, ReplyDiskBacklog, ReplyPaused} // in the order of their reasons
)

func newRefusal(reason RefusalReason, outcome replica.Outcome, message string) Reply {
	return Reply{Outcome: outcome, Reason: reason, Data: slices.Clip(resp.AppendError(nil, message+resp.RefusalSuffix))}
}

// GetReply returns the refusal for r, which must not be NotRefused.
func (r RefusalReason) GetReply() Reply { return refusals[r-1] }

// decodeRefusalReason takes a reply of another node. A part of a multi-partition read can get ReasonChanged after its
// execution. Any other refusal's text with OutcomeExecuted is the result of a script.
func decodeRefusalReason(outcome replica.Outcome, data []byte) RefusalReason {
	if outcome == replica.OutcomeExecuted && !bytes.Equal(data, ReplyChanged.Data) {
		return NotRefused
	}
	return RefusalReason(1 + slices.IndexFunc(refusals, func(refusal Reply) bool { return bytes.Equal(refusal.Data, data) }))
}

// IsRefusalReply is IsUnknownReply for the refusals that a client can get too.
func IsRefusalReply(data []byte) bool {
	isRefusal := func(refusal Reply) bool { return &data[0] == &refusal.Data[0] && refusal.Reason != ReasonChanged }
	return IsUnknownReply(data) || len(data) > 0 && slices.ContainsFunc(refusals, isRefusal)
}
