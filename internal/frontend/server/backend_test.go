package server

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// backendFunc adapts a function to Backend.
type backendFunc func(operation command.Operation, done func(reply []byte))

func (f backendFunc) SubmitFrom(_ *router.Connection, operation command.Operation, done func(reply []byte)) {
	f(operation, done)
}

func (backendFunc) ShouldRefuse(uint64, uint16) bool { return false }

// memoryBackend executes operations at once, on an in-memory state.
type memoryBackend struct {
	mutex sync.Mutex
	state *commandtest.State
	now   order.Timestamp
	feed  feed.Feed
	// isRefused, if set, answers ShouldRefuse.
	isRefused func(slot uint16) bool
}

func newMemoryBackend() *memoryBackend { return &memoryBackend{state: commandtest.NewState()} }

func (b *memoryBackend) SubmitFrom(_ *router.Connection, operation command.Operation, done func(reply []byte)) {
	done(b.executeOperation(operation))
}

func (b *memoryBackend) ShouldRefuse(_ uint64, slot uint16) bool {
	return b.isRefused != nil && b.isRefused(slot)
}

func (b *memoryBackend) executeOperation(operation command.Operation) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.now = max(b.now+1, order.Timestamp(time.Now().UnixNano()))
	state := b.state
	if operation.Kind != command.KindWrite {
		if reply, ok := command.Read(state, formats.MaxCluster, order.NewInstant(b.now), operation.Payload); string(reply) == command.ReplyLongScan {
			return command.ReadSnapshot(state, order.NewInstant(b.now), operation.Payload)
		} else if ok {
			return reply
		}
	}
	keys := slices.Concat(operation.Keys, command.DryRunWrite(state, b.now, operation.Payload).UndeclaredKeys)
	position := order.Position{Epoch: 1, Timestamp: b.now}
	b.feed.StartExecution(position)
	defer b.feed.FinishExecution(position)
	reply, undeclared, _ := command.Execute(eventState{state, &b.feed}, position, keys, operation.Payload, true)
	if undeclared != nil {
		panic(fmt.Sprintf("FindHiddenKeys missed the keys %v", undeclared))
	}
	return reply
}

// manualBackend passes each operation's done function to the test.
type manualBackend chan func(reply []byte)

func newManualBackend() manualBackend { return make(manualBackend, 2*maxInFlightCount) }

func (b manualBackend) SubmitFrom(_ *router.Connection, _ command.Operation, done func(reply []byte)) {
	b <- done
}

func (manualBackend) ShouldRefuse(uint64, uint16) bool { return false }
