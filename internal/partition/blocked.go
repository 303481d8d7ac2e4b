package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

// A loop that waits for a disk, or executes its log at start, publishes nothing, so a timer observes it from outside. None of this affects safety.

// blockedTimeout is the silence after which the peers count a replica as failed, whatever the cause.
const blockedTimeout = 1250 * time.Millisecond

var replyBlocked = operation.NewReturnedReply(operation.ReplyOverloaded)

// IsBlocked reports whether the loop has not run for blockedTimeout.
func (p *Partition) IsBlocked() bool { return p.inbox.isBlocked.Load() }

// markBlocked runs once the loop has had no maintenance for blockedTimeout. It returns the operations that the loop has not taken.
func (p *Partition) markBlocked() {
	submissions := p.inbox.blockSubmissions()
	for index := range submissions {
		submissions[index].done(replyBlocked)
	}
	p.options.Logger.Warn("the replica's loop is blocked, and does not serve until it runs again", "timeout", blockedTimeout)
}
