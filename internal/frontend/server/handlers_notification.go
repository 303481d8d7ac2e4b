package server

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/router"
)

// notificationParameter is the only parameter of CONFIG SET whose value is replicated.
const notificationParameter = "notify-keyspace-events"

// runNotificationOperation returns the value of notificationParameter. It blocks the reader, so later commands see that value.
func (c *connection) runNotificationOperation(operation command.Operation) (value string, err error) {
	defer func() { c.arrivals.startBacklog(time.Now()) }() // The wait counts against no later request.
	var reply []byte                                       // guarded by pipeline.mutex
	operation.Deadline = c.getDeadline()
	// On c.routing, an -UNKNOWN that bypasses the pipeline would refuse the retry.
	routing := &router.Connection{Session: c.routing.Session}
	c.server.options.Backend.SubmitFrom(routing, operation, func(result []byte) { c.pipeline.resumeReader(func() { reply = result }) })
	if !c.waitForBackend(func() bool { return reply != nil }) {
		return "", nil
	}
	setting, err := command.ParseNotificationReply(reply)
	if err == nil {
		c.server.options.PubSub.ApplySetting(setting)
	}
	return pubsub.FormatFlags(setting.Flags), err
}
