package statemachine

import "github.com/vurelia/onetrip/internal/storage/feed"

// AddFeedReader is feed.Feed.AddReader for the machine's executions. Any goroutine may call it.
func (m *Machine) AddFeedReader() *feed.Reader {
	return m.feed.AddReader()
}

// GetEventBuffer implements command.EventState.
func (s state) GetEventBuffer() *feed.Buffer { return s.machine.feed.GetBuffer() }
