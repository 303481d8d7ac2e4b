package statemachine

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// AddFeedReader is feed.Feed.AddReader for the machine's executions. Any goroutine may call it.
func (m *Machine) AddFeedReader() *feed.Reader {
	return m.feed.AddReader()
}

// SetCompletePosition implements replica.PieceMachine.
func (m *Machine) SetCompletePosition(position order.Position) { m.feed.CompletePosition = position }

// GetEventBuffer implements command.EventState.
func (s state) GetEventBuffer() *feed.Buffer { return s.machine.feed.GetBuffer() }
