package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Replay is one transaction of 'import --follow'. Repeating it has no further effect.
type Replay struct {
	Offsets []command.OffsetChange
	// Requests are commands in the Redis protocol.
	Requests []byte
	// FollowsPrevious means that Offsets refuse the replay until the one before it in the request has taken effect.
	FollowsPrevious bool
}

// ReplayResult answers a Replay.
type ReplayResult struct {
	// Offset and NameSum are the result of the first offset change.
	Offset  int64  `json:"offset"`
	NameSum int64  `json:"name_sum"`
	Error   string `json:"error,omitempty"`
	// IsInvalid is set if a repetition would fail too.
	IsInvalid bool `json:"is_invalid,omitempty"`
	// IsSkipped means that the outcome is unknown, because a replay that this one follows has an Error.
	IsSkipped bool `json:"is_skipped,omitempty"`
}

func serializeReplays(c *codec.Coder, replays *[]Replay) {
	codec.Slice(c, replays, func(c *codec.Coder, replay *Replay) {
		codec.Slice(c, &replay.Offsets, func(c *codec.Coder, change *command.OffsetChange) {
			codec.Bytes(c, &change.Key)
			codec.Unsigned(c, &change.Generation)
			codec.Signed(c, &change.Previous, 0)
			codec.Signed(c, &change.Next, 0)
			codec.Signed(c, &change.DeadlineMilliseconds, 0)
		})
		codec.Bytes(c, &replay.Requests)
		codec.Flags(c, &replay.FollowsPrevious)
	})
}

// newReplayHandler takes no JSON, which the audit log would record.
func newReplayHandler(server DataServer) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(newAcknowledgingReader(request.Body, writer))
		if err != nil {
			writeResponse(writer, nil, err)
			return
		}
		var replays []Replay
		decoder := codec.NewDecoder(body)
		if serializeReplays(decoder, &replays); decoder.Finish() != nil {
			writeResponse(writer, nil, fmt.Errorf("%w: %w", ErrInvalid, decoder.Finish()))
			return
		}
		results, err := RunWithKeepAlive(flushingWriter{writer}, func() []ReplayResult { return server.RunReplays(request.Context(), replays) })
		if err == nil {
			_ = json.NewEncoder(writer).Encode(results) // The client finds no result.
		}
	}
}

// RunReplays calls DataServer.RunReplays. activity gets a write each second while the node receives or runs them.
func (c Client) RunReplays(ctx context.Context, replays []Replay, activity io.Writer) (results []ReplayResult, _ error) {
	encoder := codec.NewEncoder(nil)
	serializeReplays(encoder, &replays)
	var response bytes.Buffer
	if err := c.Call(traceAcknowledgements(ctx, activity), http.MethodPost, "/data/replay", bytes.NewReader(encoder.GetBytes()), io.MultiWriter(&response, activity)); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(response.Bytes(), &results); err != nil || len(results) != len(replays) {
		return nil, fmt.Errorf("%w: the response to %d replays ended without their results", ErrUnavailable, len(replays))
	}
	return results, nil
}
