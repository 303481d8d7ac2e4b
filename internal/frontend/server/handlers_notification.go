package server

import (
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/router"
)

// notificationParameter is the only parameter of CONFIG SET. Its value is replicated.
const notificationParameter = "notify-keyspace-events"

func (c *connection) handleConfigSet(arguments [][]byte) ([]byte, error) {
	if !c.mayChangeSharedState() {
		return nil, c.newPermissionError("config|set")
	}
	if len(arguments)%2 != 0 {
		return nil, errSyntax
	}
	for index := 2; index < len(arguments); index += 2 {
		if !isKeyword(arguments[index], notificationParameter) {
			return nil, fmt.Errorf("ERR Unknown option or number of arguments for CONFIG SET - '%.128s'", arguments[index])
		}
	}
	if len(arguments) > 4 {
		return nil, fmt.Errorf("ERR CONFIG SET failed (possibly related to argument '%s') - duplicate parameter", arguments[4])
	}
	flags, err := pubsub.ParseFlags(string(arguments[3]))
	if err != nil {
		return nil, fmt.Errorf("ERR CONFIG SET failed (possibly related to argument '%s') - %w", notificationParameter, err)
	}
	_, err = c.runNotificationOperation(command.CompileNotificationWrite(flags))
	return replyOK, err
}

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
