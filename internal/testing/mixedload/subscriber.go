package mixedload

import (
	"context"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

// subscription is what one connection received.
type subscription struct {
	address string
	// startTimes has the time at which each channel's subscription was acknowledged.
	startTimes map[string]time.Duration
	// messages has the operation IDs that each channel delivered, in order.
	messages map[string][]string
	// isComplete means that the connection was still open at the end.
	isComplete bool
}

// runSubscriber subscribes to half of the channels, from that of the tag firstIndex on, so that the nodes have different receiver counts.
func (l *Load) runSubscriber(ctx context.Context, address string, firstIndex int) {
	command := request{"SUBSCRIBE"}
	for index := range tagCount / 2 {
		command = append(command, l.objects[(firstIndex+index)%tagCount][0].key)
	}
	for timer.SleepFor(ctx, retryInterval) == nil {
		if c, err := l.openConnection(address); err == nil {
			s := l.receiveMessages(ctx, c, command)
			s.address = address
			l.mutex.Lock()
			l.history.subscriptions = append(l.history.subscriptions, s)
			l.mutex.Unlock()
		}
	}
}

// receiveMessages returns once c has failed, or has answered a PING that was sent after the end of ctx.
func (l *Load) receiveMessages(ctx context.Context, c *connection, command request) *subscription {
	defer func() { _ = c.Close() }()
	defer context.AfterFunc(ctx, func() {
		_ = c.SetReadDeadline(time.Now().Add(replyTimeout))
		_ = c.writeRequests(request{"PING"})
	})()
	s := &subscription{startTimes: map[string]time.Duration{}, messages: map[string][]string{}}
	if c.writeRequests(command) != nil {
		return s
	}
	for {
		reply, err := c.readReply()
		if err != nil || len(reply.Elements) < 2 {
			return s
		}
		switch channel := string(reply.Elements[1].Text); string(reply.Elements[0].Text) {
		case "subscribe":
			s.startTimes[channel] = l.GetTime()
		case "message":
			s.messages[channel] = append(s.messages[channel], string(reply.Elements[2].Text))
		default:
			s.isComplete = true
			return s
		}
	}
}

// CheckMessages checks that a subscriber gets only messages of writes that took effect, each once and in the order of those
// writes, and misses none of a write that started after its subscription.
func (h *History) CheckMessages() error {
	var violations violationList
	publishers := map[string][]*operation{}
	for _, o := range h.operations {
		if o.channel != "" {
			publishers[o.channel] = append(publishers[o.channel], o)
		}
	}
	for _, s := range h.subscriptions {
		for channel := range s.startTimes {
			s.checkChannel(channel, publishers[channel], &violations)
		}
	}
	if !slices.ContainsFunc(h.subscriptions, func(s *subscription) bool { return s.isComplete }) {
		violations.addViolation("none of %d subscriptions was open at the end", len(h.subscriptions))
	}
	return violations.joinViolations()
}

func (s *subscription) checkChannel(channel string, publishers []*operation, violations *violationList) {
	isReceived, lastVersion := map[string]bool{}, 0
	for _, id := range s.messages[channel] {
		index := slices.IndexFunc(publishers, func(o *operation) bool { return o.id == id })
		if index < 0 || isReceived[id] {
			violations.addViolation("a subscriber of %s at %s got the unknown or repeated message %s", channel, s.address, id)
			continue
		}
		isReceived[id] = true
		if o := publishers[index]; !o.getOutcome().isIndeterminate {
			version := o.getPublishedVersion()
			if version <= lastVersion {
				violations.addViolation("a subscriber of %s at %s got, after the message of version %d, that of %v", channel, s.address, lastVersion, o)
			}
			lastVersion = max(lastVersion, version)
		}
	}
	for _, o := range publishers {
		if version := o.getPublishedVersion(); version > 0 && !isReceived[o.id] && o.attempts[0].start > s.startTimes[channel] && (s.isComplete || version < lastVersion) {
			violations.addViolation("a subscriber of %s at %s since %v missed the message of %v", channel, s.address, s.startTimes[channel], o)
		}
	}
}

// getPublishedVersion returns the version that o wrote to the counter which is also its channel, or 0 if it is not known to have committed.
func (o *operation) getPublishedVersion() int {
	for _, a := range o.accesses {
		if result := o.getOutcome(); a.object.key == o.channel && result.isCommitted() {
			version, _ := o.getVersion(*result.reply, a) // CheckOrder reports the error.
			return version
		}
	}
	return 0
}
