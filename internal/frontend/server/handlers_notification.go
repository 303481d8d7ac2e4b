package server

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// notificationParameter is the only parameter of CONFIG SET whose value is replicated.
const notificationParameter = "notify-keyspace-events"

func (c *connection) storeNotificationFlags(flags string) error {
	applySetting := c.prepareSettingChange()
	if applySetting == nil {
		return net.ErrClosed
	}
	_, err := c.runNotificationOperation(command.CompileNotificationWrite(flags), applySetting)
	return err
}

// prepareSettingChange returns the function that takes the stored setting, or nil if the connection is aborted.
// It leaves half of the request's time for the write.
func (c *connection) prepareSettingChange() func(feed.Setting) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Until(c.getDeadline())/2)
	defer cancel()
	hub := c.server.options.PubSub
	var isDone bool // guarded by pipeline.mutex
	var isPrepared atomic.Bool
	context.AfterFunc(ctx, func() { c.pipeline.resumeReader(func() { isDone = true }) })
	go func() {
		defer cancel()
		isPrepared.Store(hub.PrepareSettingChange(ctx))
	}()
	switch {
	case !c.waitForBackend(func() bool { return isDone }):
		return nil
	case isPrepared.Load():
		return hub.FinishSettingChange
	}
	return hub.ApplySetting
}

// runNotificationOperation returns the value of notificationParameter. It blocks the reader, so later commands see that value.
func (c *connection) runNotificationOperation(operation command.Operation, applySetting func(feed.Setting)) (value string, err error) {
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
		applySetting(setting)
	}
	return pubsub.FormatFlags(setting.Flags), err
}
