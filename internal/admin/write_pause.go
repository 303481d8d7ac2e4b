package admin

import (
	"context"
	"net/http"
)

// WritePausePath takes a WritePause.
const WritePausePath = "/writes/pause"

// WritePause pauses or resumes the writes of clients. Repeating it has no further effect.
type WritePause struct {
	IsPaused bool `json:"is_paused"`
}

// SetWritesPaused returns once every site refuses, or accepts, the writes of clients. After an error, some partitions may do so.
func (c Client) SetWritesPaused(ctx context.Context, isPaused bool) error {
	return c.callWithTimeout(ctx, http.MethodPost, WritePausePath, WritePause{isPaused}, nil)
}
