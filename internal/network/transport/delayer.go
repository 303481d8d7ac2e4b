package transport

import (
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// delayFrame enforces the injected condition of the inbound link: it suspends the reader until received
// is due, and returns false if the frame is dropped. Later frames wait in the socket, so they survive
// the sender's crash, as they do in a network. That does not limit throughput, because a frame is due
// relative to its send time wherever it waits.
func (p *peer) delayFrame(reader *fiber.Fiber, received frame) bool {
	t := p.transport
	link := t.options.Injector.GetInboundLink(p.id)
	if link.IsCut {
		return false
	}
	now := time.Now()
	age := time.Duration(max(now.UnixNano()-received.sendTime, 0))
	dueTime := now.Add(link.SampleDelay(received.getSize()) - age)
	for time.Until(dueTime) > 0 {
		if t.ctx.Err() != nil {
			return false
		}
		reader.SuspendUntilCoalesced(dueTime)
	}
	return !t.options.Injector.GetInboundLink(p.id).IsCut
}
