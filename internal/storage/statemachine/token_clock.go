package statemachine

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxTokenTimeJump is the forward jump of the lower end that tokenClock follows at once. It exceeds the width of a closed interval.
const maxTokenTimeJump = time.Second

// tokenClock gives the time by which the sweep judges tokens. That follows a forward jump of the lower end, and the lower end
// at the start of the process, only one retention later by the monotonic clock. So clocks that are ahead after a reboot, which
// look like an outage, drop no token early. Each offset is a time minus the monotonic clock.
type tokenClock struct {
	// trustedOffset is zero until a time is known, which is before every deadline.
	trustedOffset time.Duration
	// pendingOffset, unless zero, was that of the lower end at pendingSince, and is not trusted yet.
	pendingOffset, pendingSince time.Duration
}

// computeDelay returns how far the clock is behind lowerEnd. reachedTime is a time that the clock of any site has reached, or zero.
func (c *tokenClock) computeDelay(lowerEnd, reachedTime order.Timestamp, uptime, retention time.Duration) time.Duration {
	offset := time.Duration(lowerEnd) - uptime
	if c.pendingOffset == 0 {
		c.pendingOffset, c.pendingSince = offset, uptime
	}
	if uptime-c.pendingSince >= retention {
		c.trustedOffset, c.pendingOffset = max(c.trustedOffset, c.pendingOffset), 0
	}
	// reachedTime may include maxTokenTimeJump, which would otherwise accumulate.
	c.trustedOffset = min(max(c.trustedOffset, time.Duration(reachedTime)-maxTokenTimeJump-uptime), offset)
	delay := max(offset-c.trustedOffset-maxTokenTimeJump, 0)
	if delay == 0 && c.pendingOffset != 0 && c.pendingSince == uptime {
		c.pendingOffset = 0 // A later jump then starts its own period.
	}
	return delay
}

// UpdateTokenClock sets the time by which CollectExpired judges tokens, and has the restrictions of that method. lowerEnd was
// read at uptime, by the process's monotonic clock. The first call should come as early as lowerEnd is known.
func (m *Machine) UpdateTokenClock(lowerEnd order.Timestamp, uptime, retention time.Duration) {
	m.sweep.tokenDelay = m.sweep.tokenClock.computeDelay(lowerEnd, m.sweep.readReachedTokenTime(retention), uptime, retention)
}

// readReachedTokenTime returns a lower bound of the token clock that last raised the stored bound, or zero. The bound's
// deadline alone is not one, since it is the lower end of that proposal.
func (s *sweepState) readReachedTokenTime(retention time.Duration) order.Timestamp {
	encoded, isStored := s.Get([]byte(rowformat.TokenBoundKey))
	var record rowformat.BoundRecord
	decoder := codec.NewDecoder(encoded)
	if rowformat.SerializeBoundRecord(decoder, &record); !isStored || decoder.Finish() != nil {
		return 0
	}
	return order.Timestamp(time.Duration(min(record.Next.CreatedAt+retention.Milliseconds(), record.Next.Deadline)) * time.Millisecond)
}
