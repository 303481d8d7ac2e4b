package partition

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
)

// unsyncedReply answers a write that a salvage could lack until requiredInput is synced (rule X25).
type unsyncedReply struct {
	requiredInput replica.InputNumber
	done          func(operation.Reply)
	reply         operation.Reply
}

// deliverAfterSync calls deliverReply, now or once requiredInput is synced.
func (p *Partition) deliverAfterSync(requiredInput replica.InputNumber, done func(operation.Reply), reply operation.Reply) {
	if p.replica.IsInputSynced(requiredInput) {
		p.deliverReply(done, reply)
		return
	}
	reply.Data = bytes.Clone(reply.Data)
	p.unsyncedReplies = append(p.unsyncedReplies, unsyncedReply{requiredInput, done, reply})
}

func (p *Partition) deliverSyncedReplies() {
	p.unsyncedReplies = slices.DeleteFunc(p.unsyncedReplies, func(waiting unsyncedReply) bool {
		isSynced := p.replica.IsInputSynced(waiting.requiredInput)
		if isSynced {
			p.deliverReply(waiting.done, waiting.reply)
		}
		return isSynced
	})
}

// deliverUnsyncedReplies ends the loop, whose replica syncs nothing more. The writes have committed.
func (p *Partition) deliverUnsyncedReplies() {
	for _, waiting := range p.unsyncedReplies {
		waiting.done(waiting.reply)
	}
	p.unsyncedReplies = nil
}
